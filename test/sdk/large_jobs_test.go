package sdk

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

func TestASuspensionByPrefixSendsItsCallsSideBySide(t *testing.T) {
	const calls = 10
	withMarkets(t, calls*1000, func(t *testing.T, x *exchange, c *client.Client) {
		var arrivals []time.Time
		x.refuse(func(_ topology.ShardID, r *schema.Request) bool {
			if r.Op == schema.SetStatus {
				arrivals = append(arrivals, time.Now())
			}
			return false
		})
		sweep(t, c, "north.", client.Suspended)
		x.mu.Lock()
		defer x.mu.Unlock()
		if spread := arrivals[len(arrivals)-1].Sub(arrivals[0]); spread >= (calls-1)*commit {
			t.Errorf("it sent one call after another, over %v", spread)
		}
	})
}

// serveHistory gives every market and account a history in which each record up to stored costs a request to a store.
func serveHistory(f *fakeCluster, records, stored uint64) {
	const perRequest = 20 * time.Millisecond
	f.meddle("", func(r *schema.Request) (*call.Answer, time.Duration) {
		page, takes := &call.Reading{View: schema.View{Position: records}}, time.Millisecond
		for position := r.After + 1; position <= min(r.After+uint64(r.Limit), records); position++ {
			page.Records = append(page.Records, schema.Record{Key: r.Key, Position: position, Outcome: schema.Accepted})
			if position <= stored {
				takes += perRequest
			}
		}
		if takes > shard.MaxWait {
			return &call.Answer{Code: call.Unavailable}, shard.MaxWait
		}
		return &call.Answer{Reading: page}, takes
	})
}

// A void and a payout both begin so.
func TestASparseMarketIsReadFromADistantStore(t *testing.T) {
	for _, records := range []uint64{2000, 5321} {
		simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
			serveHistory(f, records, 2000)
			next := records
			for r, err := range f.connect(o).RecordsBackward(t.Context(), "north.league", records) {
				if err != nil || r.Position != next {
					t.Fatalf("in place of record %d it gave %v, %v", next, r, err)
				}
				next--
			}
			if next != 0 {
				t.Errorf("it left %d records out", next)
			}
		})
	}
}

func TestAStatementIsReadFromADistantStoreAndThenAtFullSpeed(t *testing.T) {
	const entries = 20_000
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		serveHistory(f, entries, 500)
		read := uint64(0)
		for e, err := range f.connect(o).Statement(t.Context(), "north.ana", 0) {
			if read++; err != nil || e.Position != read {
				t.Fatalf("in place of entry %d it gave %v, %v", read, e, err)
			}
		}
		if pages := len(f.arrivals("")); read != entries || pages > 100 {
			t.Errorf("it read %d entries, and asked for %d pages", read, pages)
		}
	})
}

// The shard takes a release every 100 ms, as if each had to search a store, and refuses the rest.
func TestSendAllOutlastsASlowShardButNotASilentOne(t *testing.T) {
	const releases, patience = 150, 3 * time.Second
	for _, answers := range []int{releases, releases / 2} {
		simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
			var tookAt time.Time
			taken := map[schema.Key]bool{}
			f.meddle("", func(r *schema.Request) (*call.Answer, time.Duration) {
				if !taken[r.Key] && (len(taken) == answers || time.Since(tookAt) < 100*time.Millisecond) {
					return &call.Answer{Code: call.Unavailable}, time.Second
				}
				taken[r.Key], tookAt = true, time.Now()
				return nil, commit
			})
			o.Patience = patience
			answered := 0
			must(t, f.connect(o).SendAll(t.Context(), func(yield func(client.Request) bool) {
				for i := 0; i < releases && yield(client.Release{Market: "north.m", Account: "ana", RequestID: fmt.Sprint("r", i), BetRequestID: fmt.Sprint(i), Cause: client.Void, All: true}); i++ {
				}
			}, func(_ client.Request, r client.Result) error {
				if _, doubtful := errors.AsType[*client.InDoubtError](r.Err); doubtful {
					return nil
				}
				answered++
				return r.Err
			}))
			f.mu.Lock()
			defer f.mu.Unlock()
			if silence := time.Since(tookAt); answered != answers || silence > patience+time.Second {
				t.Errorf("%d releases were answered, not %d, and it ended %v after the last", answered, answers, silence)
			}
		})
	}
}
