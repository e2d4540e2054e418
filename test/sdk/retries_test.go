package sdk

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// One market's shard refuses every bet, as for a full disk, and the client goes on sending it 1,000 a
// second. Other markets are well, and get as many. A suspension, resolve or bet for one of those
// meets a single undecided answer, as from a node that is restarting.
func TestAStoppedShardsRetriesHoldUpNoOtherCall(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes seconds to spend the shared budget")
	}
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		c := f.connect(o)
		refusedOnce := map[schema.Key]bool{}
		f.meddle("", func(r *schema.Request) (*call.Answer, time.Duration) {
			unlucky := r.Market == "south.unlucky"
			if r.Market == "north.stopped" || unlucky && !refusedOnce[r.Key] {
				refusedOnce[r.Key] = unlucky
				return &call.Answer{Code: call.Unavailable, RetryAfter: 50 * time.Millisecond}, time.Millisecond
			}
			return nil, commit
		})
		betFor := func(length time.Duration) {
			for range length / (50 * time.Millisecond) {
				for range 50 {
					must(t, c.Send(client.Call{Request: bet("north.stopped"), Done: func(client.Result) {}}))
					must(t, c.Send(client.Call{Request: bet("south.well"), Done: func(client.Result) {}}))
				}
				time.Sleep(50 * time.Millisecond)
			}
		}
		betFor(20 * time.Second)

		var results []<-chan client.Result
		for i := range 500 {
			requests := []client.Request{bet("south.unlucky"), client.Resolve{Market: "south.unlucky", Account: "ana", RequestID: fmt.Sprint("r", i)}}
			if i < 20 {
				requests = append(requests, client.StatusChange{Market: "south.unlucky", Status: client.Suspended})
			}
			for _, request := range requests {
				results = append(results, send(t, c, client.Call{Request: request, Deadline: time.Now().Add(3 * time.Second)}))
			}
		}
		betFor(3 * time.Second)
		starved := 0
		for _, result := range results {
			if (<-result).Err != nil {
				starved++
			}
		}
		if starved > 0 {
			t.Errorf("%d of %d calls to a shard that was well had not been sent again after 3 s", starved, len(results))
		}
	})
}

// As TestAnAttemptThatIsNeverAnsweredIsRepeated, but South is cut off, and so refuses meanwhile.
func TestALostAttemptIsRepeatedWhileTheOtherRegionRefuses(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		c := f.connect(o)
		f.meddle("south", func(*schema.Request) (*call.Answer, time.Duration) {
			return &call.Answer{Code: call.Unavailable}, 2 * time.Second
		})
		f.meddle("north", func(*schema.Request) (*call.Answer, time.Duration) { return nil, 50 * time.Second })
		time.AfterFunc(time.Second, func() { f.meddle("north", nil) })
		if _, err := c.PlaceBet(t.Context(), bet("north.m")); err != nil {
			t.Errorf("North would have answered from the first second on, but got %d attempt in 30 s: %v", len(f.arrivals("north")), err)
		}
	})
}

// As when no majority agrees on the time, so that only bets without a notAfter are decided.
func TestBetsThatAreRefusedAgainAndAgainHoldNoOthersBack(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		c := f.connect(o)
		undecidable := bet("north.m")
		undecidable.Stake++
		f.meddle("", func(r *schema.Request) (*call.Answer, time.Duration) {
			if int64(r.Bet.Stake) == int64(undecidable.Stake) {
				return refuse(time.Second)(r)
			}
			return nil, commit
		})
		for range 100 {
			for range 4 {
				send(t, c, client.Call{Request: undecidable})
			}
			wantLatency(t, c, bet("north.m"), commit)
		}
	})
}
