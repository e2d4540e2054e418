package shard

import (
	"errors"
	"fmt"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// newFounderRig is north-1, which has won epoch 1 of a new ledger and has taken some bets.
func newFounderRig(t *testing.T, boot topology.Boot, bets int) *replicaRig {
	r := newReplicaRig(t, north)
	r.cfg.Boot, r.group.self.boot = boot, boot
	r.cfg.Landmarks = func() bool { return true }
	r.reports(nil, r.others()...)
	r.stand(lease.Unanimous)
	r.sync()
	for _, n := range r.others() {
		r.hear(n, &Vote{For: boot, Trust: lease.Suspect})
	}
	r.sync()
	r.reports(nil, r.others()...)
	r.acks(r.others()...)
	r.run(RenewEvery)
	for i := range bets {
		r.place(fmt.Sprint("b", boot, "-", i))
		r.acks(r.others()...)
	}
	return r
}

// meet has an owner find that a replica has restarted, and send it the log. It returns the error with which that stops.
func meet(owner, follower *replicaRig) (stopped error) {
	defer func() { stopped, _ = recover().(error) }()
	pass := func(from, to *replicaRig, boot topology.Boot) {
		from.sync()
		sends := from.effects.Sends
		from.effects.Sends = nil
		for _, m := range sends {
			if m.To == to.cfg.Self {
				r := wire.NewReader(AppendMessage(nil, &m))
				m = ReadMessage(&r)
				m.From, m.Boot = from.cfg.Self, boot
				to.node(m.From).HeardAt = to.now.Awake
				to.Receive(to.now, m)
			}
		}
	}
	owner.Receive(owner.now, Message{From: follower.cfg.Self, Boot: 2, Epoch: 1, Body: &Report{Trust: lease.Vouched}})
	owner.effects.Sends = nil
	owner.place("last")
	for range 20 {
		owner.pass(RenewEvery)
		owner.reports(nil, north2, south2)
		owner.acks(north2, south2)
		owner.Tick(owner.now)
		pass(owner, follower, owner.cfg.Boot)
		pass(follower, owner, 2)
	}
	return nil
}

// reboot keeps what a replica has saved, and what it has in its log.
func (r *replicaRig) reboot() {
	saved := r.state()
	log := newReplicaLog(Stored{Base: r.log.base, Last: r.log.last, Epochs: r.log.epochs}, new(fakeLog))
	if _, _, err := load(&r.cfg, Stored{State: saved.encode()}, &log, ledger.NewMemIndex()); err != nil {
		r.Fatal(err)
	}
	r.log.landmarks = log.landmarks
}

func TestAReplicaTakesNothingFromAnotherLedgerOfTheSameEpochs(t *testing.T) {
	for _, self := range []topology.NodeID{south, witness} {
		for _, otherBets := range []int{1, 9} {
			follower, owner := newReplicaRig(t, self), newFounderRig(t, 7, 3)
			follower.want("from its own owner", meet(owner, follower), nil)
			follower.want("its log ends at", follower.log.end(), owner.log.end())
			follower.reboot()

			err := meet(newFounderRig(t, 8, otherBets), follower)
			if !errors.Is(err, ErrTwoLedgers) || follower.log.end() != owner.log.end() {
				t.Errorf("%v, beside a ledger of %d bets: its log went from %v to %v, with error %v", self, otherBets, owner.log.end(), follower.log.end(), err)
			}
		}
	}
}

func TestWhenLandmarksDiffer(t *testing.T) {
	first, second := Landmark{3, 7}, Landmark{50, 8}
	ours := Landmarks{Known: []Landmark{first, second}, Through: 100}
	for name, c := range map[string]struct {
		theirs Landmarks
		differ bool
	}{
		"the same":                  {ours, false},
		"behind":                    {ours.upTo(49), false},
		"ahead":                     {Landmarks{[]Landmark{first, second, {101, 9}}, 0, 200}, false},
		"a witness that skipped":    {Landmarks{nil, 60, 100}, false},
		"went on without it":        {Landmarks{[]Landmark{first}, 0, 50}, true},
		"held another election":     {Landmarks{[]Landmark{first, second, {100, 9}}, 0, 100}, true},
		"another first, long since": {Landmarks{[]Landmark{{3, 9}}, 500, 900}, true},
	} {
		if ours.differ(c.theirs) != c.differ || c.theirs.differ(ours) != c.differ {
			t.Errorf("%s: they should differ: %v", name, c.differ)
		}
	}
}

func TestALogRemembersItsFirstLandmarkAndItsNewest(t *testing.T) {
	var all []Landmarks
	var ls Landmarks
	for i := range uint64(3 * maxLandmarks) {
		ls = ls.with(10*(i+1), wire.Word([]byte{entryLandmark}, i))
		all = append(all, ls.upTo(ls.newest()))
	}
	if len(ls.Known) != maxLandmarks || ls.Known[0].Index != 10 || ls.newest() != 30*maxLandmarks {
		t.Errorf("it has %v", ls)
	}
	for _, earlier := range all {
		if earlier.differ(all[len(all)-1]) {
			t.Errorf("%v seems to differ from %v", earlier, ls)
		}
	}
}

func TestAnOwnerLeavesALandmarkOnceTheProtocolAllowsIt(t *testing.T) {
	r := newOwnerRig(t)
	before := r.log.last
	r.want("under an older protocol, the state has", r.state().landmarks, (*Landmarks)(nil))
	r.cfg.Landmarks = func() bool { return true }
	r.run(3 * RenewEvery)
	r.acks(r.others()...)
	r.want("afterwards", r.state().landmarks, &Landmarks{[]Landmark{{before + 1, r.cfg.Boot}}, 0, before + 1})
}
