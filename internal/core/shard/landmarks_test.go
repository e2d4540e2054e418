package shard

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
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

// pass delivers what one replica has sent another.
func pass(from, to *replicaRig, boot topology.Boot) {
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

// meet has an owner find that a replica has restarted, and send it the log. It returns the error with which that stops.
func meet(owner, follower *replicaRig) (stopped error) {
	defer func() { stopped, _ = recover().(error) }()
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

// landmarkAt is an entry of epoch 1.
func landmarkAt(index uint64) Entry {
	return Entry{Point{index, 1}, wire.Word([]byte{entryLandmark}, index)}
}

// takes has a replica take an append from north-1, and returns the error with which that stops it.
func (r *replicaRig) takes(epoch topology.Epoch, m *Append) (stopped error) {
	defer func() { stopped, _ = recover().(error) }()
	r.hearIn(epoch, north, m)
	r.sync()
	return nil
}

func (r *replicaRig) trimAt(index uint64, epoch topology.Epoch) *TrimPoint {
	return &TrimPoint{Point: Point{index, epoch}, Members: r.group.members}
}

// Another seat led for a while, and had skipped the landmark.
func TestASeatForgetsNoLandmarkForAnOwnerThatKnowsLess(t *testing.T) {
	r := newFollowerRig(t, witness)
	end, whole := Point{6, 1}, Landmarks{Known: []Landmark{{6, 6}}, Through: 10}
	r.takes(1, &Append{Prev: Point{5, 1}, Entries: []Entry{landmarkAt(6)}, Cursors: Cursors{Committed: 6}})
	r.takes(2, &Append{Prev: Point{8, 1}, Landmarks: &Landmarks{Known: []Landmark{{10, 9}}, From: 8, Through: 10}})
	r.reboot()
	r.want("from the next owner", r.takes(3, &Append{Prev: end, Landmarks: &whole}), nil)
}

// Elections by everyone failed over and over, and the next owner has only the first few of their grants.
func TestASeatThatDroppedUncommittedLandmarksDoesNotDenyThem(t *testing.T) {
	r := newFollowerRig(t, witness)
	var entries []Entry
	for i := range uint64(2 * maxLandmarks) {
		entries = append(entries, landmarkAt(6+i))
	}
	r.takes(1, &Append{Prev: Point{5, 1}, Entries: entries})
	owners := &Landmarks{Known: []Landmark{{6, 6}, {7, 7}, {8, 8}}, Through: 10}
	r.want("the first append", r.takes(2, &Append{Prev: Point{8, 1}, Entries: emptyEntries(2, 9, 9), Landmarks: owners}), nil)
	r.want("the second", r.takes(2, &Append{Prev: Point{9, 2}, Entries: emptyEntries(2, 10, 10), Landmarks: owners}), nil)
}

// The recovery kept a deposed owner's entries, so the first trim point after it is of the old era.
func TestAWitnessKeepsNoLandmarkThatARecoveryMayHaveGivenUp(t *testing.T) {
	r := newFollowerRig(t, witness)
	lossy := drawEra(0, 1, true).Start() + 1
	r.takes(1, &Append{Prev: Point{5, 1}, Entries: []Entry{landmarkAt(6)}, Cursors: Cursors{Committed: 6}})
	trim := r.trimAt(8, 1)
	r.want("from a seat that leads", r.takes(lossy, &Append{Prev: trim.Point, Trim: trim, Entries: emptyEntries(lossy, 9, 10), Cursors: Cursors{Committed: 10}}), nil)
	r.want("from the next owner", r.takes(lossy+1, &Append{Prev: Point{10, lossy}, Landmarks: &Landmarks{Known: []Landmark{{3, 9}}, Through: 12}}), nil)
}

// A healthy witness skips every entry. The ledgers share their first landmark, and only the false one has another.
func TestAWitnessThatHasSkippedStillKnowsItsLedger(t *testing.T) {
	owner, seat := newFounderRig(t, 7, 3), newReplicaRig(t, witness)
	seat.want("from its own owner", meet(owner, seat), nil)
	forkAt := owner.log.last + 1
	for i := range 5 {
		owner.place(fmt.Sprint("later-", i))
		owner.acks(north2, south, south2)
		owner.pass(RenewEvery)
		owner.reports(nil, north2, south, south2)
		owner.Tick(owner.now)
		pass(owner, seat, owner.cfg.Boot)
		pass(seat, owner, 2)
	}
	seat.want("it has skipped to", seat.log.base, owner.log.end())
	seat.reboot()

	trim := seat.trimAt(100, 2)
	fork := &Landmarks{Known: append(slices.Clone(owner.log.landmarks.Known), Landmark{forkAt, 8}), Through: 100}
	if err := seat.takes(2, &Append{Prev: trim.Point, Trim: trim, Landmarks: fork}); !errors.Is(err, ErrTwoLedgers) {
		t.Errorf("it went on to %v, with error %v", seat.log.base, err)
	}
}

// Replicas of one log take entries, lose uncommitted ones, restart, and skip on each other's word.
func TestReplicasOfOneLedgerNeverSeemToDiffer(t *testing.T) {
	for seed := range uint64(200) {
		dice := rand.New(rand.NewPCG(seed, 0))
		truth, every := Landmarks{Through: 400}, 2+dice.Uint64N(60)
		for i := uint64(1); i <= truth.Through; i++ {
			if dice.Uint64N(every) == 0 {
				truth.Known = append(truth.Known, Landmark{i, topology.Boot(i)})
			}
		}
		var replicas [4]struct {
			Landmarks
			base, last uint64
		}
		for range 200 {
			r, owner := &replicas[dice.IntN(4)], replicas[dice.IntN(4)]
			switch dice.IntN(4) {
			case 0:
				for end := min(r.last+dice.Uint64N(20), truth.Through); r.last < end; {
					if r.last++; !truth.lacks(Landmark{r.last, topology.Boot(r.last)}) {
						r.Landmarks = r.with(r.last, landmarkAt(r.last).Data)
					}
				}
			case 1:
				for i := range dice.Uint64N(2 * maxLandmarks) {
					r.Landmarks = r.with(r.last+1+i, landmarkAt(999).Data)
				}
				r.Landmarks = r.upTo(r.last)
			case 2:
				if len(r.Known) == 0 {
					r.From = r.base
				}
			case 3:
				if owner.last > r.last {
					index := r.last + 1 + dice.Uint64N(owner.last-r.last)
					r.Landmarks = r.upTo(r.last).skipTo(index, new(owner.upTo(owner.last)))
					r.base, r.last = index, index
				}
			}
			if own := r.upTo(r.last); own.differ(truth) || len(own.Known) > maxLandmarks {
				t.Fatalf("seed %d: %v, in a log that has %v", seed, own, truth)
			}
		}
	}
}

// Both owners began epoch 1 after entry 5. Raft skips an entry that it seems to have, and acknowledges it.
func TestAReplicaDoesNotTakeItsOwnUncommittedEntriesForAnotherLedgers(t *testing.T) {
	ours := landmarkAt(6)
	theirs := Entry{ours.Point, wire.Word([]byte{entryLandmark}, uint64(99))}
	for _, sent := range []Entry{ours, theirs, {Point: ours.Point}} {
		r := newFollowerRig(t, south)
		r.takes(1, &Append{Prev: Point{5, 1}, Entries: []Entry{ours}})
		shown := Landmarks{}.with(sent.Index, sent.Data).upTo(sent.Index)
		err := r.takes(1, &Append{Prev: Point{5, 1}, Entries: []Entry{sent}, Landmarks: &shown})
		if errors.Is(err, ErrTwoLedgers) == slices.Equal(sent.Data, ours.Data) {
			t.Errorf("sent %x, it stops with %v", sent.Data, err)
		}
	}
}

// The replica may have another ledger's landmark just where the owner has its grant.
func TestAnOwnerShowsItsLandmarksUntilItsGrantIsAcknowledged(t *testing.T) {
	r := newOwnerRig(t)
	f := r.tenure.followers
	r.want("with none, it shows", f.landmarksFor(new(progress), nil), (*Landmarks)(nil))
	r.log.setLandmarks(Landmarks{Known: []Landmark{{r.tenure.grantAt - 1, 7}}})
	r.want("before its grant", f.landmarksFor(&progress{compared: r.tenure.grantAt - 1}, nil) != nil, true)
	r.want("after it", f.landmarksFor(&progress{compared: r.tenure.grantAt}, nil) != nil, false)
}

// The first owner would go on without showing its landmarks again, after entries of the second's.
func TestAReplicaTakesNoEntriesFromTwoOwnersOfOneEpoch(t *testing.T) {
	r := newFollowerRig(t, south)
	r.want("from the first", r.takes(1, &Append{Prev: Point{5, 1}}), nil)
	defer func() {
		if stopped := fmt.Sprint(recover()); !strings.Contains(stopped, "two owners") || r.log.last != 5 {
			t.Errorf("it has %d entries, and stops with %s", r.log.last, stopped)
		}
	}()
	r.hearIn(1, north2, &Append{Prev: Point{5, 1}, Entries: []Entry{{Point: Point{6, 1}}}})
}

// A renewal says what is committed, and Raft would take that to be of the first owner's entries.
func TestAReplicaCommitsNothingForASecondOwnerOfOneEpoch(t *testing.T) {
	r := newFollowerRig(t, south)
	r.want("from the first", r.takes(1, &Append{Prev: Point{5, 1}, Entries: []Entry{{Point: Point{6, 1}}}}), nil)
	defer func() {
		if stopped := fmt.Sprint(recover()); !strings.Contains(stopped, "two owners") || r.raft.committed == 6 {
			t.Errorf("it has committed %d entries, and stops with %s", r.raft.committed, stopped)
		}
	}()
	r.hearIn(1, north2, &Renewal{Cursors: Cursors{Committed: 6, Released: 6}})
}

func TestLedgersThatPartedManyLandmarksAgoDiffer(t *testing.T) {
	if knownissue.StillFails(t, "the-guard-has-blind-spots", `pass for one ledger`) {
		return
	}
	landmark := func(number uint64) []byte { return wire.Word([]byte{entryLandmark}, number) }
	ours := Landmarks{}.with(10, landmark(1)).with(20, landmark(2))
	theirs := Landmarks{}.with(10, landmark(1))
	for i := range uint64(maxLandmarks) {
		theirs = theirs.with(20+10*i, landmark(100+i))
	}
	if ours, theirs = ours.upTo(20), theirs.upTo(20); !ours.differ(theirs) {
		t.Errorf("%v and %v pass for one ledger", ours, theirs)
	}
}
