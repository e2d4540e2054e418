package node

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestAConfirmationServesAllWhoAskedBeforeItBeganAndNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &Node{ctx: t.Context(), registrar: registrar{doubts: make(chan chan<- error)}}
		reads, answers, early := make(chan error), make(chan error), errors.New("the early read")
		go n.settleDoubts(func() error { return <-reads })
		ask := func() { answers <- n.ConfirmRegistry(t.Context()) }
		go ask()
		time.Sleep(confirmRest)
		synctest.Wait()
		const late = 100
		for range late {
			go ask()
		}
		synctest.Wait()
		reads <- early
		if err := <-answers; err != early {
			t.Errorf("the first got %v", err)
		}
		reads <- nil
		for range late {
			if err := <-answers; err != nil {
				t.Errorf("one who asked during a read got %v", err)
			}
		}
	})
}
