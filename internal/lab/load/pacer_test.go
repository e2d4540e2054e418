package load

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/history"
)

func TestALateRowIsBlamedOnTheLoadUnlessItsClientWasFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := pacer{history: history.New()}
		for ms := range 300 {
			p.await(t.Context(), time.Duration(ms)*time.Millisecond)
			switch ms {
			case 50:
				p.blocked.Store(true)
				time.Sleep(LateAfter + 31*time.Millisecond)
			case 200:
				time.Sleep(LateAfter + 11*time.Millisecond)
			}
		}
		if want := (Punctuality{Rows: 300, Late: 10, Held: 30}); p.Punctuality != want {
			t.Errorf("got %+v, want %+v", p.Punctuality, want)
		}
	})
}
