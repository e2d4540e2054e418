//go:build unix

package client

import (
	"os/exec"
	"testing"
	"time"
)

func TestAReaderThatWasPausedDoesNotCallItsNodeSilent(t *testing.T) {
	if testing.Short() {
		t.Skip("it stops this process for longer than a node may be silent")
	}
	pages := make(chan *int, 1)
	go func() {
		time.Sleep(feedPause)
		if err := exec.Command("sh", "-c", "kill -STOP $PPID; sleep 4; kill -CONT $PPID").Run(); err != nil {
			t.Error(err)
		}
		time.Sleep(feedPause) // The connection's reader needs a moment too.
		pages <- new(int)
	}()
	reader := tour[int]{client: new(Client), current: &visit[int]{pages: pages}}
	if _, err := reader.await(); err != nil {
		t.Error(err)
	}
}
