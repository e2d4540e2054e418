package server

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/line"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// slowLeaver takes so long to hand over its shards, and answers its last write so long after its line has closed.
type slowLeaver struct {
	leaves, answers time.Duration
	closedAt        time.Time
}

func (l *slowLeaver) Leave()     { time.Sleep(l.leaves) }
func (l *slowLeaver) CloseLine() { l.closedAt = time.Now() }

func (l *slowLeaver) UnansweredWrites() int {
	if time.Since(l.closedAt) < l.answers {
		return 1
	}
	return 0
}

func TestAStoppingNodeAnswersEveryWriteAndIsGoneInSevenSeconds(t *testing.T) {
	const lastRelayed = line.ClosingPatience + shard.MaxWait + 500*time.Millisecond
	for name, c := range map[string]struct {
		node   slowLeaver
		within time.Duration
	}{
		"a client that does not read": {slowLeaver{leaves: 300 * time.Millisecond}, 1300 * time.Millisecond},
		"thin links":                  {slowLeaver{leaves: 5 * time.Second, answers: lastRelayed}, 6500 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			stopInOrder(&c.node, func(drain context.Context) error {
				if <-drain.Done(); c.node.closedAt.IsZero() || c.node.UnansweredWrites() > 0 {
					t.Errorf("%s: the API was cut off with writes unanswered", name)
				}
				return nil
			})
			if took := time.Since(began); took > c.within || took < c.node.leaves {
				t.Errorf("%s: it took %v", name, took)
			}
		})
	}
}
