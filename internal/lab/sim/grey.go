package sim

import (
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

const (
	// greyTime is the least that a lasting failure lasts: long enough for a shard
	// to fail over, settle, be handed back and fail over again.
	greyTime = 10 * time.Second
	// greySettle is the server's, since how often a shard may move depends on it.
	greySettle = 3 * time.Second
	// greyElections allows for a failover by way of the witness, a move to a better
	// replica, and one failed return home.
	greyElections = 5
	forever       = time.Hour
)

var evens = schema.Bet{Selection: 1, Side: schema.Back, Price: 200, Stake: 10}

// endure inflicts one failure that does not end, and that leaves a safe majority
// able to talk. Bets must resume all the same, and the shard must come to rest.
func (s *storm) endure(w *workload) {
	before := make([]int, len(s.referees))
	for i, ref := range s.referees {
		before[i] = ref.elections
	}
	s.runFor(s.upTo(time.Second))
	began := s.now
	s.lastingFailure()

	s.runFor(2 * s.lease) // A bet that slips in before the failure bites proves nothing.
	s.requireBet(w, began+patience)
	s.runFor(max(0, began+greyTime-s.now))
	s.requireBet(w, s.now+patience)
	for i, ref := range s.referees {
		if n := ref.elections - before[i]; n > greyElections {
			s.fail("epochs do not churn", "%v had %d elections in %v", ref.shard, n, s.now-began)
		}
	}
	s.reach(GreyFailure)
	s.calm()
}

// requireBet offers every region's nodes a new bet for each shard, until one takes it.
func (s *storm) requireBet(w *workload, deadline time.Duration) {
	var bets []schema.Request
	for _, ref := range s.referees {
		key := schema.Key{Market: ref.marketNamed("probe"), Account: "probe", RequestID: w.newID()}
		bets = append(bets, schema.Request{Op: schema.Place, Key: key, Bet: evens})
	}
	market := s.await(deadline-s.now, func() string {
		if len(bets) == 0 {
			return ""
		}
		for _, bet := range bets {
			s.client.call(s.client.entrance(), bet, func(a *call.Answer) {
				bets = slices.DeleteFunc(bets, func(b schema.Request) bool { return a.Code == call.OK && b == bet })
			})
		}
		return bets[0].Market
	})
	if market != "" {
		s.fail("bets resume under a lasting failure", "none was decided on %s in %v", market, patience)
	}
}

// lastingFailure draws from those that the cluster's shape can survive. With
// stand-in switched off, both regions must stay within the owner's reach.
func (s *storm) lastingFailure() {
	home := s.referees[0].founders[0]
	north, south, witness := s.site(topology.North), s.site(topology.South), s.site(topology.Witness)
	region, other := north, south
	if s.oneIn(3) {
		region, other = south, north
	}
	failures := []func(){
		func() { s.afflict(witness) },
		func() { s.estrange(region, witness) },
	}
	if s.copies > 1 || s.standInAfter > 0 {
		failures = append(failures,
			func() { s.afflict([]*machine{s.node(home)}) },
			func() { s.afflict([]*machine{pick(s.dice, s.installed...)}) })
	}
	if s.copies > 1 {
		failures = append(failures, func() { s.afflict([]*machine{pick(s.dice, north...), pick(s.dice, south...)}) })
	}
	if s.standInAfter > 0 {
		failures = append(failures, func() { s.afflict(region) }, func() { s.estrange(region, other) })
	}
	if s.standInAfter > 0 && s.copies > 1 {
		failures = append(failures, func() {
			s.estrange(region, other)
			s.afflict(region[1:])
		})
	}
	if s.standInAfter > 0 && s.seats > 1 {
		failures = append(failures, func() { s.afflict(append(region, pick(s.dice, slices.Concat(other, witness)...))) })
	}
	pick(s.dice, failures...)()
}

// estrange spoils the links between two groups, and no others.
func (s *storm) estrange(a, b []*machine) {
	switch s.IntN(4) {
	case 0:
		s.sever(a, b, false, forever)
	case 1:
		s.sever(a, b, true, forever)
	case 2:
		s.sever(b, a, true, forever)
	case 3:
		s.flap(a, b, s.between(20*ms, 2*time.Second), forever)
	}
}

// afflict makes some nodes useless, or nearly so, all in the same way.
func (s *storm) afflict(nodes []*machine) {
	if s.oneIn(3) {
		s.estrange(nodes, s.allBut(nodes))
		return
	}
	slowBy, rate := s.between(50*ms, 2*time.Second), pick[int64](s.dice, 0, 10, 50, 200, 1000)
	kind := pick(s.dice, "dead", "paused", "stalled", "slow to sync", "slow to send", "wrong about time")
	s.logf("%v are %s from now on (by %v, or at %d%%)", ids(nodes), kind, slowBy, rate)
	for _, n := range nodes {
		switch kind {
		case "dead":
			s.kill(n)
		case "paused":
			n.pause()
		case "stalled":
			n.stallDisk(true)
		case "slow to sync":
			n.disk.slowBy = slowBy
		case "slow to send":
			s.network.each([]*machine{n}, s.nodes, func(l *link) { l.slowBy = slowBy })
		case "wrong about time":
			n.setClock(0, rate)
		}
		s.until(forever, n.heal)
	}
}
