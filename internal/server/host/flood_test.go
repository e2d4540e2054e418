package host

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/storage/index"
)

// bulkWrites has every kind of write that a client can send, each made from a request id. All are for North's shard.
func bulkWrites() map[string]func(id string) schema.Request {
	keyed := func(market, account string, req schema.Request) func(string) schema.Request {
		return func(id string) schema.Request {
			req.Key = schema.Key{Market: market, Account: account, RequestID: id, Tagged: req.Op.Tag()}
			if market == "" {
				req.Account += id
			}
			return req
		}
	}
	ofHalt := func(op schema.Op) func(string) schema.Request {
		return func(id string) schema.Request {
			return schema.HaltRequest(op, topology.Shards(1)[0], schema.HaltID(id))
		}
	}
	return map[string]func(string) schema.Request{
		"bets":            func(id string) schema.Request { return betOn("north.derby", id) },
		"creations":       func(id string) schema.Request { return creationOf("north." + id) },
		"suspensions":     func(id string) schema.Request { return suspensionOf("north.derby", id) },
		"reopens":         keyed("north.derby", "", schema.Request{Op: schema.SetStatus, Status: schema.Open, MarketVersion: 1}),
		"amendments":      keyed("north.derby", "", schema.Request{Op: schema.Amend, MarketVersion: 1, Amends: schema.RuleSelections, Rules: schema.Rules{Selections: 2}}),
		"resolves":        keyed("north.derby", "ana", schema.Request{Op: schema.Resolve}),
		"cancels":         keyed("north.derby", "ana", schema.Request{Op: schema.Cancel, BetRequestID: "b"}),
		"releases":        keyed("north.derby", "ana", schema.Request{Op: schema.Release, BetRequestID: "b", ReleaseTerms: schema.ReleaseTerms{ReleaseCause: schema.Void}}),
		"payouts":         keyed("north.derby", "ana", schema.Request{Op: schema.PayOut, Amount: 1}),
		"reversals":       keyed("north.derby", "ana", schema.Request{Op: schema.ReversePayout, BetRequestID: "p"}),
		"limits":          keyed("", "north.", schema.Request{Op: schema.SetAccountLimit, Amount: 1, LimitTerms: schema.LimitTerms{LimitKind: schema.StakeLimit, LimitPeriod: schema.Daily}}),
		"deposits":        keyed("", "north.", schema.Request{Op: schema.Deposit, Amount: 1}),
		"withdrawals":     keyed("", "north.", schema.Request{Op: schema.Withdraw, Amount: 1}),
		"self-exclusions": keyed("", "north.", schema.Request{Op: schema.SetAccountStatus, Status: schema.Excluded}),
		"resumes":         ofHalt(schema.Resume),
	}
}

// sender is one token, and counts what it is told.
type sender struct {
	token uint16
	now   *time.Duration

	sent, refusedAtOnce, refusedLater, decided int
	longest, longestInDoubt                    time.Duration
}

func (s *sender) send(to *Host, count int, write func(id string) schema.Request) {
	calls := make([]call.Call, count)
	for i := range calls {
		s.sent++
		calls[i] = call.Call{Request: write(fmt.Sprint(s.token, "-", s.sent)), Token: s.token, Ticket: call.Ticket{Caller: s, Tag: uint64(*s.now)}}
		calls[i].Request.Bearer = uint64(s.token)
	}
	to.Submit(calls)
}

func (s *sender) Answer(sentAt uint64, a *call.Answer) {
	switch waited := *s.now - time.Duration(sentAt); {
	case !a.Code.Undecided():
		s.decided++
		s.longest = max(s.longest, waited)
	case waited == 0:
		s.refusedAtOnce++
	default:
		s.refusedLater++
		s.longestInDoubt = max(s.longestInDoubt, waited)
	}
}

func (s *sender) open() int { return s.sent - s.refusedAtOnce - s.refusedLater - s.decided }

func TestWritesThatComeInBulkAreMetered(t *testing.T) {
	t.Run("entrance", floodAnEntrance)
	t.Run("owner", func(t *testing.T) {
		if testing.Short() {
			t.Skip("it floods a whole cluster")
		}
		floodAnOwner(t)
	})
}

func floodAnEntrance(t *testing.T) {
	const flood, largestMessage = 40_000, 10_000
	writes := bulkWrites()
	for kind, write := range writes {
		if req := write("1"); req.ValidateFromNode() != nil {
			t.Errorf("%s: %v", kind, req.ValidateFromNode())
		}
		h, now := newWorld(t, north).open(), new(time.Duration)
		flooder, other := &sender{token: 1, now: now}, &sender{token: 2, now: now}
		if flooder.send(h, flood, write); flooder.open() < largestMessage || flooder.refusedAtOnce == 0 {
			t.Errorf("of %d %s, %d got in", flood, kind, flooder.open())
		}
		if other.send(h, 1, write); other.open() != 1 {
			t.Errorf("a flood of %s keeps out another token's", kind)
		}
		for _, stop := range []string{"suspensions", "self-exclusions"} {
			own := &sender{token: flooder.token, now: now}
			if own.send(h, 1, writes[stop]); own.open() != 1 && stop != kind {
				t.Errorf("a flood of %s keeps out its own token's %s", kind, stop)
			}
		}
	}
}

// One token sends eight times what the owner can decide, through both regions. Another bets on the same market, suspends and halts.
func floodAnOwner(t *testing.T) {
	const (
		turn, turns, firstHalt = 20 * time.Millisecond, 150, 120
		inTime                 = 400 * time.Millisecond
		mostOpen               = 100_000 // Each entrance has room for 32,768 before it knows the rate. The owner decides 25,600 a second.
	)
	writes := bulkWrites()
	halt := func(id string) schema.Request {
		return schema.HaltRequest(schema.Halt, topology.Shards(1)[0], schema.HaltID(id))
	}
	for kind, write := range bulkWrites() {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			c := newDiskCluster(t, 1, index.Tuning{})
			c.markets = 1 << 20
			for _, n := range c.nodes {
				n.kill()
				n.start()
				n.slowness = 2 * time.Millisecond // It starts 512 calls in a turn.
			}
			c.nodes[0].accept(creationOf("north.derby"))
			c.nodes[0].accept(creationOf("north.oaks"))
			c.run(5 * time.Second)
			epochs := c.epochs()

			flooder, other := &sender{token: 1, now: &c.now}, &sender{token: 2, now: &c.now}
			for i := 0; i < turns || other.open() > 0; i++ {
				for _, n := range c.nodes[:2] {
					flooder.send(n.Host, 2000, write)
					if i < turns {
						other.send(n.Host, 50, writes["bets"])
					}
					if i < turns && i%10 == 0 {
						other.send(n.Host, 1, func(id string) schema.Request { return suspensionOf("north.oaks", id) })
						other.send(n.Host, 1, writes["self-exclusions"])
						other.send(n.Host, 1, writes["resolves"])
						other.send(n.Host, i/firstHalt, halt)
					}
				}
				c.now += turn - clusterTick
				c.run(clusterTick)
				if flooder.open() > mostOpen {
					t.Fatalf("the nodes hold %d of the flood", flooder.open())
				}
				// The owner refuses a payout during a halt, and a resume without one.
				if i < firstHalt && kind != "resumes" && flooder.refusedLater > 0 {
					t.Fatalf("%d were let in, and then refused", flooder.refusedLater)
				}
			}
			if other.decided != other.sent || other.longest > inTime || flooder.refusedAtOnce == 0 {
				t.Errorf("the flood has %+v, and the other token %+v", *flooder, *other)
			}
			if after := c.epochs(); !slices.Equal(after, epochs) {
				t.Errorf("the epochs went from %v to %v", epochs, after)
			}
		})
	}
}

func (c *diskCluster) epochs() (epochs []topology.Epoch) {
	for _, route := range c.nodes[0].Status().Routes {
		epochs = append(epochs, route.Epoch)
	}
	return epochs
}
