package sdk

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/server/feed"
)

// oneShardStopped is a cluster in which north/0 has no owner, and every other log grows.
type oneShardStopped struct{}

func (oneShardStopped) Fetch(_ context.Context, wants []feed.Want) (excerpts []feed.Excerpt) {
	for _, w := range wants {
		next := shard.Point{Index: w.After.Index + 1, Epoch: 1}
		switch {
		case w.Shard == topology.Shard(topology.North, 0):
			excerpts = append(excerpts, feed.Excerpt{Problem: "waiting for an owner"})
		case w.End:
			excerpts = append(excerpts, feed.Excerpt{Horizon: next})
		default:
			excerpts = append(excerpts, feed.Excerpt{Horizon: next, Entries: []shard.Entry{{Point: next}}})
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
