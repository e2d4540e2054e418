package sdk

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/server/feed"
)

// tickingLogs each release one record at every tick. An entry's epoch is its index.
type tickingLogs struct {
	began     time.Time
	batch     []byte
	endsAsked *atomic.Int32
}

const logTick = 40 * time.Millisecond

func (f *fakeCluster) tick() tickingLogs {
	logs := tickingLogs{time.Now(), oneRecord(f.t), new(atomic.Int32)}
	f.logs.Store(new(feed.Source(logs)))
	f.restate.Store(new(func(status *node.Status) { status.Routes[0].Owner = status.Node }))
	return logs
}

func oneRecord(t *testing.T) (batch []byte) {
	l, err := ledger.Load(ledgertest.NewMemIndex(), nil)
	must(t, err)
	draft := l.BeginDraft(2)
	draft.Decide(&schema.Request{Op: schema.Resolve, Key: schema.Key{Market: "north.a", Account: "ana", RequestID: "r"}}, 1)
	return draft.Seal(nil)
}

func (l tickingLogs) Fetch(_ context.Context, wants []feed.Want) (excerpts []feed.Excerpt) {
	if wants[0].End {
		l.endsAsked.Add(1)
		time.Sleep(300 * time.Millisecond) // As when several readers begin at once.
	}
	for _, w := range wants {
		x := feed.Excerpt{Horizon: shardlog.Point{Index: uint64(time.Since(l.began) / logTick)}}
		for next := (shardlog.Point{Index: w.After.Index, Epoch: w.After.Epoch}); next.Index < x.Horizon.Index; {
			next.Index, next.Epoch = next.Index+1, next.Epoch+1
			x.Entries = append(x.Entries, shardlog.Unchained(next, l.batch))
		}
		excerpts = append(excerpts, x)
	}
	return excerpts
}

// follow reads for a while, checks that each shard has no gap or repeat, and returns how late the latest record was.
func (l tickingLogs) follow(t *testing.T, c *client.Client, lasts, perPage time.Duration) (worst time.Duration, left []string) {
	seen := map[string]uint64{}
	noteNode := func(err error) { left = append(left, strings.Split(err.Error(), ": ")[0]) }
	for page, err := range c.ReadFeed(t.Context(), client.Feed{Follow: true, Interrupted: noteNode}) {
		must(t, err)
		for i, r := range page.Records {
			if seen[page.Shards[i]]++; r.Epoch != seen[page.Shards[i]] {
				t.Fatalf("record %d of %s is from entry %d", seen[page.Shards[i]], page.Shards[i], r.Epoch)
			}
			worst = max(worst, time.Since(l.began)-time.Duration(r.Epoch)*logTick)
		}
		if time.Sleep(perPage); time.Since(l.began) > lasts {
			break
		}
	}
	if len(seen) != 2*shards {
		t.Errorf("it read %d shards", len(seen))
	}
	return worst, left
}

func TestAFollowerLeavesADeadRegionWithinHalfASecondAndLaterComesHome(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, options client.Options) {
		c, logs := f.connect(options), f.tick()
		time.AfterFunc(time.Second, func() { f.each("north", (*fakeNode).pause) })
		time.AfterFunc(3*time.Second, func() { f.each("north", (*fakeNode).resume) })
		time.AfterFunc(9*time.Second, func() { f.each("south", (*fakeNode).pause) }) // It must have left by then.
		worst, left := logs.follow(t, c, 10*time.Second, 0)
		if worst > 500*time.Millisecond || strings.Join(left, " ") != "http://north-1" {
			t.Errorf("a record was %v late, and the reader had to leave %v", worst, left)
		}
	})
}

func TestASlowFollowerGetsAllThatWaitsAsOnePage(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, options client.Options) {
		c, logs := f.connect(options), f.tick()
		if worst, left := logs.follow(t, c, 10*time.Second, time.Second); worst > 1200*time.Millisecond || len(left) > 0 {
			t.Errorf("a record was %v late, and the reader left %v", worst, left)
		}
	})
}

func TestAFollowerFromNowAsksOneNodeForItsStart(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, options client.Options) {
		c, logs := f.connect(options), f.tick()
		for _, err := range c.ReadFeed(t.Context(), client.Feed{Follow: true, FromNow: true}) {
			must(t, err)
			break
		}
		if asked := logs.endsAsked.Load(); asked != 1 {
			t.Errorf("it asked %d nodes", asked)
		}
	})
}
