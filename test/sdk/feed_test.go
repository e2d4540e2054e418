package sdk

import (
	"context"
	"fmt"
	"iter"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/server/feed"
)

// oneShardStopped is a cluster in which north/0 has no owner, and every other log grows.
type oneShardStopped struct{}

func (oneShardStopped) Fetch(_ context.Context, wants []feed.Want) (excerpts []feed.Excerpt) {
	for _, w := range wants {
		next := shardlog.Point{Index: w.After.Index + 1, Epoch: 1}
		switch {
		case w.Shard == topology.Shard(topology.North, 0):
			excerpts = append(excerpts, feed.Excerpt{Problem: "waiting for an owner"})
		case w.End:
			excerpts = append(excerpts, feed.Excerpt{Horizon: next})
		default:
			excerpts = append(excerpts, feed.Excerpt{Horizon: next, Entries: []shardlog.Entry{shardlog.Unchained(next, []byte("some records"))}})
		}
	}
	return excerpts
}

func TestABackupGivesUpOnAStoppedShardAndNamesIt(t *testing.T) {
	for _, silent := range []string{"north", "south"} { // In one of the two, the last to be tried is silent.
		synctest.Test(t, func(t *testing.T) {
			f := newFakeCluster(t)
			c := f.connect(client.Options{})
			f.each(silent, (*fakeNode).pause)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			var last error
			for _, last = range c.ReadLog(ctx, "", nil) {
			}
			if !strings.Contains(fmt.Sprint(last), "north/0: waiting for an owner") {
				t.Errorf("with %s silent: %v", silent, last)
			}
		})
	}
}

func (n *fakeNode) Fetch(ctx context.Context, wants []feed.Want) []feed.Excerpt {
	if logs := n.cluster.logs.Load(); logs != nil {
		return (*logs).Fetch(ctx, wants)
	}
	return oneShardStopped{}.Fetch(ctx, wants)
}

// racingLogs grow twice as fast as they can be read, and break every stream once in ten seconds.
type racingLogs struct {
	began time.Time
	batch []byte // Every entry holds it.
}

func (l racingLogs) end() uint64 { return 200 + uint64(time.Since(l.began)/(50*time.Millisecond)) }

func (l racingLogs) Fetch(_ context.Context, wants []feed.Want) (excerpts []feed.Excerpt) {
	time.Sleep(100 * time.Millisecond)
	for _, w := range wants {
		x := feed.Excerpt{Horizon: shardlog.Point{Index: l.end(), Epoch: 1}}
		if time.Since(l.began)%(10*time.Second) > 6*time.Second {
			x = feed.Excerpt{Problem: "waiting for an owner"}
		} else if !w.End {
			x.Entries = []shardlog.Entry{shardlog.Unchained(shardlog.Point{Index: w.After.Index + 1, Epoch: 1}, l.batch)}
		}
		excerpts = append(excerpts, x)
	}
	return excerpts
}

func TestAReaderThatIsSlowerThanTheBetsEndsWithAllThatCameBeforeIt(t *testing.T) {
	t.Run("feed", func(t *testing.T) {
		raceLogs(t, func(ctx context.Context, c *client.Client) iter.Seq2[*client.FeedPage, error] {
			return c.ReadFeed(ctx, client.Feed{})
		})
	})
	t.Run("backup", func(t *testing.T) {
		raceLogs(t, func(ctx context.Context, c *client.Client) iter.Seq2[*client.LogPage, error] {
			return c.ReadLog(ctx, "", nil)
		})
	})
}

func raceLogs[P interface{ GetCursor() string }](t *testing.T, read func(context.Context, *client.Client) iter.Seq2[P, error]) {
	synctest.Test(t, func(t *testing.T) {
		f := newFakeCluster(t)
		c := f.connect(client.Options{})
		logs := racingLogs{time.Now(), oneRecord(t)}
		f.logs.Store(new(feed.Source(logs)))
		want := logs.end()
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		var last P
		for page, err := range read(ctx, c) {
			must(t, err)
			last = page
		}
		cursor, err := feed.ParseCursor(last.GetCursor())
		must(t, err)
		for slot, p := range cursor.Places {
			if p.Index < want {
				t.Errorf("it left shard %d at entry %d of %d", slot, p.Index, want)
			}
		}
	})
}
