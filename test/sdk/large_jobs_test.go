package sdk

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

func TestASuspensionByPrefixSendsItsCallsSideBySide(t *testing.T) {
	if knownissue.StillFails(t, "a-prefix-is-suspended-call-by-call", "one call after another") {
		return
	}
	const calls = 10
	withMarkets(t, calls*1000, func(t *testing.T, x *exchange, c *client.Client) {
		var arrivals []time.Time
		x.refuse(func(_ topology.ShardID, r *ledger.Request) bool {
			if r.Op == ledger.SetStatus {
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

// A void and a payout both begin so. Here each record costs a request to a store.
func TestASparseMarketIsReadFromADistantStore(t *testing.T) {
	if knownissue.StillFails(t, "a-season-long-market-cannot-be-paid-out", "gave up after 0 records") {
		return
	}
	const records, perRecord = 2000, 20 * time.Millisecond
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		c := f.connect(o)
		f.meddle("", func(r *ledger.Request) (*shard.Answer, time.Duration) {
			takes := time.Duration(r.Limit) * perRecord
			if takes > shard.MaxWait {
				return &shard.Answer{Code: shard.Unavailable}, shard.MaxWait
			}
			page := &shard.Reading{View: ledger.View{Position: records}}
			for i := range uint64(r.Limit) {
				page.Records = append(page.Records, ledger.Record{Key: r.Key, Position: r.After + 1 + i, Outcome: ledger.Accepted})
			}
			return &shard.Answer{Reading: page}, takes
		})
		read := 0
		for _, err := range c.RecordsBackward(t.Context(), "north.league", records) {
			if err != nil {
				t.Fatalf("it gave up after %d records: %v", read, err)
			}
			read++
		}
	})
}
