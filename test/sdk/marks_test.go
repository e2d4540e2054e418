package sdk

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// They are out of reach for 5 s, as in a slow failover.
func TestSlowMarksNeitherDelayAStopNorHaveItSweepTwice(t *testing.T) {
	withMarkets(t, 10, func(t *testing.T, x *exchange, c *client.Client) {
		for _, sweep := range []func(context.Context, func(client.Progress)) (client.Progress, error){c.SuspendAll, c.ReopenAll} {
			_, err := sweep(t.Context(), nil)
			must(t, err)
		}
		began := time.Now()
		x.refuse(func(_ topology.ShardID, r *ledger.Request) bool {
			return r.UsesMarks() && time.Since(began) < 5*time.Second
		})
		var stopped time.Duration
		p, err := c.SuspendAll(t.Context(), func(p client.Progress) {
			if stopped == 0 && p.Changed == len(x.ids) {
				stopped = time.Since(began)
			}
		})
		if err != nil || p.Renewed > 0 || stopped > 3*commit {
			t.Errorf("it suspended everything after %v, and returned %+v and the error %v", stopped, p, err)
		}
	})
}

// abandonReopen leaves a ReopenAll that has begun, and will never say that it has ended.
func abandonReopen(t *testing.T, c *client.Client) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if _, err := c.ReopenAll(ctx, func(client.Progress) { cancel() }); err == nil {
		t.Fatal("the reopen finished")
	}
}

// As an owner does once its ration is spent, these refuse every mark but one stop.
func TestSuspendAllSucceedsOnFullDisks(t *testing.T) {
	for _, abandoned := range []bool{false, true} {
		withMarkets(t, 10, func(t *testing.T, x *exchange, c *client.Client) {
			if abandoned {
				abandonReopen(t, c)
			}
			stops := map[string]string{}
			x.refuse(func(_ topology.ShardID, r *ledger.Request) bool {
				if !r.UsesMarks() || r.Op == ledger.Read {
					return false
				}
				if r.Status == ledger.Suspended && stops[r.Market] == "" {
					stops[r.Market] = r.RequestID
				}
				return stops[r.Market] != r.RequestID
			})
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			for range 2 {
				_, err := c.SuspendAll(ctx, nil)
				must(t, err)
			}
		})
	}
}

func TestAnAbandonedReopenCostsOnlyTheNextStopASecondSweep(t *testing.T) {
	withMarkets(t, 10, func(t *testing.T, x *exchange, c *client.Client) {
		abandonReopen(t, c)
		for _, renewed := range []int{len(x.ids), 0} {
			_, err := c.ReopenAll(t.Context(), nil) // Its end must not pass for the other's.
			must(t, err)
			if p, err := c.SuspendAll(t.Context(), nil); err != nil || p.Renewed != renewed {
				t.Errorf("got %+v and the error %v, want %d renewed", p, err, renewed)
			}
		}
	})
}

func TestOneReopensEndHidesNoOtherThatBeganMeanwhile(t *testing.T) {
	withMarkets(t, 10, func(t *testing.T, x *exchange, c *client.Client) {
		another := sync.OnceFunc(func() { abandonReopen(t, c) })
		_, err := c.ReopenAll(t.Context(), func(client.Progress) { another() })
		must(t, err)
		if p, err := c.SuspendAll(t.Context(), nil); err != nil || p.Renewed != len(x.ids) {
			t.Errorf("got %+v and the error %v, want a second sweep", p, err)
		}
	})
}

// The reopen is slow to start, and then does all its work while the stop waits.
func TestAStopSuspendsWhatAnEarlierReopenOpenedAndLeft(t *testing.T) {
	withMarkets(t, 10, func(t *testing.T, x *exchange, c *client.Client) {
		var reopening sync.WaitGroup
		var reopened client.Progress
		awake := time.Now().Add(time.Second)
		slow := x.connectThrough(func() { time.Sleep(time.Until(awake)) })
		reopening.Go(func() { reopened, _ = slow.ReopenAll(t.Context(), nil) })
		time.Sleep(time.Millisecond)
		_, err := c.SuspendAll(t.Context(), nil)
		reopening.Wait()
		if must(t, err); reopened.Changed != len(x.ids) || len(x.open()) > 0 {
			t.Errorf("the reopen opened %d markets, and %v are still open", reopened.Changed, x.open())
		}
	})
}

func TestBeforeAnUpgradeAStopSaysThatItIsUnorderedAndAReopenIsRefused(t *testing.T) {
	withMarketsAt(t, protocol.Marks-1, 10, func(t *testing.T, x *exchange, c *client.Client) {
		x.refuse(func(_ topology.ShardID, r *ledger.Request) bool {
			if r.UsesMarks() {
				t.Errorf("an older node was sent %+v", r)
			}
			return false
		})
		if p, err := c.SuspendAll(t.Context(), nil); err != nil || p.Changed != len(x.ids) || !p.Unordered {
			t.Errorf("got %+v and the error %v", p, err)
		}
		if _, err := c.ReopenAll(t.Context(), nil); !errors.Is(err, client.ErrNotUpgraded) || len(x.open()) > 0 {
			t.Errorf("it opened %v, and returned the error %v", x.open(), err)
		}
	})
}

func TestAReopenFromBeforeAnUpgradeEndsNoLaterSuspension(t *testing.T) {
	withMarketsAt(t, protocol.Marks-1, 10, func(t *testing.T, x *exchange, c *client.Client) {
		opened := x.reopenAcross(c, func() {
			_, err := c.SuspendAll(t.Context(), nil)
			must(t, err)
		})
		if opened > 0 {
			t.Errorf("the older reopen ended %d later suspensions", opened)
		}
	})
}

// South's nodes were cut off just before the upgrade came into force. That they refuse marks must not pass for there being none.
func TestAStopDoesNotBelieveANodeThatMayHaveMissedTheUpgrade(t *testing.T) {
	withMarketsAt(t, protocol.Marks-1, 10, func(t *testing.T, x *exchange, c *client.Client) {
		for name, n := range x.nodes {
			if strings.HasPrefix(name, "south") {
				n.OutOfTouch.Store(true)
			} else {
				must(t, n.Amend(t.Context(), registry.Change{Kind: registry.ProtocolRaised, Protocol: protocol.Marks}))
			}
		}
		if p, err := c.SuspendAll(t.Context(), nil); err != nil || p.Unordered {
			t.Errorf("got %+v and the error %v", p, err)
		}
	})
}

// An older program reopens whatever it lists as a blanket suspension. This one is held up before it lists.
func TestAReopenThatLeftNoMarkEndsNoLaterSuspension(t *testing.T) {
	if knownissue.StillFails(t, "a-reopen-without-marks", `ended \d+ later suspensions`) {
		return
	}
	withMarkets(t, 10, func(t *testing.T, x *exchange, c *client.Client) {
		var older sync.WaitGroup
		stopped := make(chan struct{})
		older.Go(func() {
			<-stopped
			for m, err := range c.ListMarkets(t.Context(), "") {
				if err == nil && m.Blanket {
					_, _ = c.SetMarketStatus(t.Context(), client.StatusChange{Market: m.Id, RequestID: "older", Status: client.Open, MarketVersion: m.Version})
				}
			}
		})
		_, err := c.SuspendAll(t.Context(), nil)
		close(stopped)
		older.Wait()
		if must(t, err); len(x.open()) > 0 {
			t.Errorf("the older reopen ended %d later suspensions", len(x.open()))
		}
	})
}

// It gives up at the first change that is refused, while others may still be on their way.
func TestAReopenThatFailsMarksNoEnd(t *testing.T) {
	withMarkets(t, 10, func(t *testing.T, x *exchange, c *client.Client) {
		x.suspendEach(x.ids)
		x.meddle("", func(r *ledger.Request) (*shard.Answer, time.Duration) {
			if r.Op == ledger.SetStatus && r.Status == ledger.Open && !r.UsesMarks() {
				return &shard.Answer{Code: shard.Conflict}, commit
			}
			return x.answer(r), commit
		})
		if _, err := c.ReopenAll(t.Context(), nil); err == nil {
			t.Fatal("the reopen succeeded")
		}
		if p, err := c.SuspendAll(t.Context(), nil); err != nil || p.Renewed != 2*len(x.ids) {
			t.Errorf("got %+v and the error %v, want a second sweep", p, err)
		}
	})
}

// Its marks are recorded, but answered too late. It has opened nothing, and never will.
func TestAReopenThatCouldNotBeginCostsNoStopASecondSweep(t *testing.T) {
	withMarkets(t, 10, func(t *testing.T, x *exchange, c *client.Client) {
		late := time.Now().Add(3100 * time.Millisecond)
		x.meddle("", func(r *ledger.Request) (*shard.Answer, time.Duration) {
			return x.answer(r), max(commit, time.Until(late))
		})
		if _, err := c.ReopenAll(t.Context(), nil); err == nil {
			t.Fatal("the reopen succeeded")
		}
		if p, err := c.SuspendAll(t.Context(), nil); err != nil || p.Renewed > 0 {
			t.Errorf("got %+v and the error %v, want one sweep", p, err)
		}
	})
}
