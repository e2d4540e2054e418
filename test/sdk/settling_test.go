package sdk

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// A settlement always has a queue at its market's owner. A hedge joins the same queue, and so makes it longer.
func TestPayoutsInAQueueAreNotHedgedAndPutOffNoBetsHedge(t *testing.T) {
	const queue, lost = 2 * hedge, 10 * hedge
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		sdk := f.connect(o)
		var silent atomic.Bool
		var hedged atomic.Int64
		f.meddle("north", func(r *schema.Request) (*call.Answer, time.Duration) {
			if r.Op == schema.Place || silent.Load() {
				return &call.Answer{Code: call.Unavailable}, lost
			}
			return nil, queue
		})
		f.meddle("south", func(r *schema.Request) (*call.Answer, time.Duration) {
			if r.Op == schema.Place {
				return nil, commit
			}
			hedged.Add(1)
			return nil, queue
		})
		paid := 0
		pay := func(count int) (last <-chan client.Result) {
			for range count {
				time.Sleep(10 * time.Millisecond)
				paid++
				last = send(t, sdk, client.Call{Request: client.Payout{Market: "north.m", Account: "ana", RequestID: fmt.Sprint(paid), Amount: 1}})
			}
			return last
		}
		answeredWithin := func(limit time.Duration, what string, result <-chan client.Result) {
			began := time.Now()
			must(t, (<-result).Err)
			if took := time.Since(began); took > limit+5*promptly {
				t.Errorf("%s was answered after %v, want %v", what, took, limit)
			}
		}

		pay(50) // The first have no answers to go by.
		hedged.Store(0)
		pay(100)
		if n := hedged.Load(); n != 0 {
			t.Errorf("%d of 100 payouts were hedged, while their region was answering", n)
		}
		answeredWithin(hedge+commit, "a lost bet", send(t, sdk, client.Call{Request: bet("north.m")}))

		pay(50)
		silent.Store(true)
		answeredWithin(3*hedge+queue, "a payout to a silent region", pay(1))
	})
}
