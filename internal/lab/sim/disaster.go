package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
)

// disaster goes beyond the fault model, to the case that salvage exists for. One region falls behind, the other
// dies, and the witness loses its disk. The shards wait until an operator gives up the dead region and what only it
// holds. When that region returns after all, it must not bring those records back.
func (s *storm) disaster() {
	site := pick(s.dice, topology.North, topology.South)
	lost, behind := s.site(site), s.site(site.Other())
	s.runFor(s.upTo(time.Second))
	if s.customers != nil && !s.oneIn(3) {
		s.withhold(site)
	} else {
		s.holdBack(behind)
	}

	for _, n := range lost {
		s.kill(n)
	}
	for _, n := range s.site(topology.Witness) {
		s.damage(n)
	}
	for _, n := range behind {
		if n.disk.stalled && s.oneIn(2) {
			s.kill(n)
		}
	}
	for _, n := range s.allBut(lost) {
		if n.replicas != nil {
			n.heal()
		}
	}
	s.runFor(3*s.lease + s.upTo(time.Second))

	for _, ref := range s.referees {
		ref.checkOperatorNeeded("the plot salvages")
	}
	// The operator does not wait to be told. If the witness's disk is old unnoticed, the status would advise a recovery.
	s.disturbCommands()
	for first := s.history; s.history == first && s.violation == nil; s.runFor(time.Second) {
		err := s.operator.salvageAmong(s.allBut(lost))
		if errors.Is(err, generation.ErrNoLedger) {
			break // A fault has taken the last disk, and only the dead region has a ledger.
		} else if _, mixed := errors.AsType[*generation.MixedError](err); mixed {
			break // A second operator's run has begun a generation without some of these nodes.
		} else if err != nil && s.now > time.Minute {
			s.fail("salvage can be run again", "%v", err)
		}
	}
	s.operator.obey()
	s.runFor(s.upTo(2 * time.Second))
	for _, n := range lost {
		s.until(s.upTo(time.Second), n.start)
	}
	s.runFor(time.Second)
	s.calm()
	s.operator.obey()
}

// holdBack has some nodes fall behind, for good.
func (s *storm) holdBack(behind []*machine) {
	if s.oneIn(2) {
		s.sever(s.allBut(behind), behind, s.oneIn(2), forever)
	} else {
		for _, n := range behind {
			n.stallDisk(true)
		}
	}
	s.runFor(s.upTo(3 * time.Second))
}

// withhold keeps the log of one of a region's shards from the other region during a rush of money, and then empties the witness.
// If that region is lost now, so is the shard's tail, but not the other shards' records that depend on it. A cut or a stall
// would seldom part a bet from its debit.
func (s *storm) withhold(home topology.Site) {
	from := s.site(home.Other())
	id := pick(s.dice, slices.DeleteFunc(slices.Clone(s.shards), func(id topology.ShardID) bool { return id.Home() != home })...)
	markets := s.customers.openMarkets()
	s.runFor(pick(s.dice, 0, 200*ms, 200*ms)) // Or their creation is lost too.
	s.logf("%v gets no more of the log of %v", ids(from), id)
	s.network.intercept = func(p *packet) *packet {
		return p.sift(func(item *packet) bool {
			f, to, err := item.open()
			appends := err == nil && len(f.Messages) > 0 && f.Messages[0].Shard == id && kindOf(f.Messages[0].Body) == "Append"
			return !appends || !slices.Contains(from, to)
		})
	}
	s.client.nearby = s.site(home) // The other region's replicas would never see their requests decided.
	s.customers.rush(markets)
	s.client.nearby, s.network.intercept = nil, nil
	for _, n := range s.site(topology.Witness) {
		s.restart(n)
		n.wipe()
	}
}

// missingOwner is empty once a replica has an owner that has vouched for every voter that is up.
func (ref *referee) missingOwner() string {
	for _, r := range ref.replicas {
		if r.up() && slices.Contains(ref.rank, r.id) && (!r.vouchedFor() || len(ref.leaders()) == 0) {
			return r.String() + ": " + r.core().Status().Waiting
		}
	}
	return ""
}
