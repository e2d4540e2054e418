package gateway

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyASocketThatIsNeverEmptiedHasAStandingBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b backlog
		for i, read := range []struct{ filled, want bool }{{true, false}, {false, false}, {true, false}, {true, true}, {false, false}} {
			time.Sleep(2 * staleAfter)
			if b.noteRead(read.filled); b.standing != read.want {
				t.Errorf("after read %d, standing is %v", i, b.standing)
			}
		}
	})
}
