package host

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
	"github.com/kestrel-odds/homeward/internal/storage/index"
)

// Each test here has writes wait by the thousand for what will not come, beside others of their token that need none of it.

// Writes that enter at the witness are relayed, since it has no ledger.
var entrances = map[string]int{"at the owner": 0, "forwarded": 1, "relayed": 2}

func fundedBetBy(account, market string) func(string) schema.Request {
	return func(id string) schema.Request {
		req := betOn(market, id)
		req.Account = account
		return req
	}
}

const poor = 4

// poorBetsOn has those accounts bet in turn.
func poorBetsOn(market string) func(string) schema.Request {
	bets := 0
	return func(id string) schema.Request {
		bets++
		return fundedBetBy(fmt.Sprint("north.poor", bets%poor), market)(id)
	}
}

func payoutTo(account string) func(string) schema.Request {
	return func(id string) schema.Request {
		return schema.Request{Op: schema.PayOut, Key: schema.Key{Market: "north.oaks", Account: account, RequestID: id, Tagged: schema.KindPayout}, Amount: 1}
	}
}

func resolving(req schema.Request) func(string) schema.Request {
	return func(string) schema.Request { return schema.Request{Op: schema.Resolve, Key: req.Key} }
}

// withSouthStopped returns a cluster whose South shard has lost its owner, while every node is up.
// north.oaks is closed with money to pay out, and each of the poor has all of its money held for a bet in South.
func withSouthStopped(t *testing.T, version protocol.Version) *diskCluster {
	c := newDiskClusterAt(t, 1, index.Tuning{}, version)
	n, stake := c.nodes[0], betOn("north.oaks", "").Bet.Stake
	amounts := map[string]int64{"north.ana": 1 << 40, "south.bo": 1 << 40}
	for i := range poor {
		amounts[fmt.Sprint("north.poor", i)] = stake
	}
	for account, amount := range amounts {
		n.accept(schema.Request{Op: schema.Deposit, Key: schema.Key{Account: account, RequestID: "d", Tagged: schema.KindCashier}, Amount: amount})
	}
	for _, market := range []string{"north.derby", "north.oaks", "south.cup"} {
		n.accept(creationOf(market))
	}
	large := fundedBetBy("north.ana", "north.oaks")("large")
	large.Bet.Stake = 1 << 20
	n.accept(large)
	n.accept(fundedBetBy("north.ana", "south.cup")("early"))
	closing := suspensionOf("north.oaks", "close")
	closing.Status = schema.Closed
	n.accept(closing)

	c.loses = func(from node.Sender, to *diskNode, payload []byte) bool {
		var kept []byte
		for _, item := range node.SplitPacket(payload) {
			p, err := node.DecodePacket(from, to.id, item)
			c.must(err)
			forSouth := func(m shard.Message) bool { return m.Shard.Home() == topology.South }
			if len(p.Frames) == 0 || !slices.ContainsFunc(p.Frames[0].Messages, forSouth) {
				kept = node.JoinPackets(kept, item)
			}
			if len(p.Frames) > 0 && version < shard.AsideSince && hasNotice(p.Frames[0]) {
				t.Errorf("%v sent a notice that protocol %d lacks", from.Node, version)
			}
		}
		if kept != nil {
			to.Receive(from, kept)
		}
		return true
	}
	(&sender{now: &c.now}).send(n.Host, poor, poorBetsOn("south.cup"))
	c.run(time.Second)
	return c
}

func hasNotice(f *node.Frame) bool {
	return slices.ContainsFunc(f.Answers, func(r call.Reply) bool { return r.Answer.Subcode == call.SetAside }) ||
		slices.ContainsFunc(f.Messages, func(m shard.Message) bool {
			refusal, ok := m.Body.(*shard.Refusal)
			return ok && refusal.Subcode == call.SetAside
		})
}

// beside sends 10,000 stuck writes a second, and 50 sound ones, until all are answered.
func (n *diskNode) beside(stuckWrite, soundWrite func(string) schema.Request) (stuck, sound *sender) {
	c := n.c
	stuck, sound = &sender{token: 1, now: &c.now}, &sender{token: 1, now: &c.now}
	for range 150 {
		stuck.send(n.Host, 200, stuckWrite)
		sound.send(n.Host, 1, soundWrite)
		c.run(20 * time.Millisecond)
	}
	for stuck.open()+sound.open() > 0 {
		c.run(clusterTick)
	}
	if u := n.Line(); u.Waiting != 0 || u.Sent != 0 {
		c.Errorf("all is answered, and the line has %+v", u)
	}
	return stuck, sound
}

func TestWritesThatWaitForAStoppedShardHoldUpNoOthers(t *testing.T) {
	uncredited, early := payoutTo("south.bo")("uncredited"), fundedBetBy("north.ana", "south.cup")("early")
	doubt := func(id string) schema.Request { return resolving(betOn("south.cup", id))(id) }
	for name, writes := range map[string]struct{ stuck, sound func(string) schema.Request }{
		"bets of its accounts":      {fundedBetBy("south.bo", "north.derby"), fundedBetBy("north.ana", "north.derby")},
		"bets that need its refund": {poorBetsOn("north.derby"), fundedBetBy("north.ana", "north.derby")},
		"payouts to its accounts":   {func(string) schema.Request { return uncredited }, payoutTo("north.ana")},
		"resolves of those":         {resolving(uncredited), func(id string) schema.Request { return resolving(payoutTo("north.ana")(id))(id) }},
		"resolves of its own keys":  {doubt, resolving(early)},
	} {
		for way, entrance := range entrances {
			t.Run(fmt.Sprint(name, "/", way), func(t *testing.T) {
				t.Parallel()
				c := withSouthStopped(t, protocol.Newest)
				c.nodes[0].ask(uncredited)
				stuck, sound := c.nodes[entrance].beside(writes.stuck, writes.sound)
				if sound.decided != sound.sent || sound.longest > 100*time.Millisecond {
					t.Errorf("the sound writes have %+v", *sound)
				}
				if stuck.decided > 0 || stuck.longestInDoubt > 2500*time.Millisecond {
					t.Errorf("the stuck writes have %+v", *stuck)
				}
			})
		}
	}
}

// With no stand-ins and South dead, North's shard keeps its owner, which can release nothing.
func TestAResolveFindsItsRecordAtAnOwnerThatCannotRelease(t *testing.T) {
	t.Parallel()
	c := newDiskCluster(t, 1, index.Tuning{})
	known := knownissue.Open(t, "a-resolve-waits-at-an-owner-that-cannot-release")
	c.standInAfter = 0
	for _, n := range c.nodes {
		n.kill()
		n.start()
	}
	c.run(5 * time.Second)
	north, early := c.nodes[0], betOn("north.derby", "early")
	north.accept(creationOf("north.derby"))
	north.accept(early)
	c.nodes[1].kill()
	c.run(time.Second)
	if a := north.ask(resolving(early)(""))[0]; a.Code != call.OK {
		t.Fatalf("even with no key in doubt, it got %+v", a)
	}

	doubt := func(id string) schema.Request { return resolving(betOn("north.derby", id))(id) }
	stuck, sound := north.beside(doubt, resolving(early))
	if stuck.decided > 0 {
		t.Errorf("the keys in doubt have %+v", *stuck)
	}
	if sound.decided != sound.sent || sound.longest > 100*time.Millisecond {
		known.Miss(sound.decided > 0 && max(sound.longest, sound.longestInDoubt) < 3500*time.Millisecond, "the resolves that have a record have %+v", *sound)
	}
}

func TestNoNoticeCrossesALinkBeforeItsProtocol(t *testing.T) {
	for way, entrance := range entrances {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			c := withSouthStopped(t, shard.AsideSince-1)
			c.nodes[entrance].beside(fundedBetBy("south.bo", "north.derby"), poorBetsOn("north.derby"))
		})
	}
}
