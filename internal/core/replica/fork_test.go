package replica

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// stops reports whether do stops the node for a second ledger.
func stops(do func()) (stopped bool) {
	defer func() {
		if p := recover(); p != nil {
			err, _ := p.(error)
			if stopped = errors.Is(err, ErrTwoLedgers); !stopped {
				panic(p)
			}
		}
	}()
	do()
	return false
}

// chain returns a log that goes on from another, in one epoch, up to an index. Its entries differ from those of any other name.
func chain(from []shardlog.Entry, name string, epoch topology.Epoch, last uint64) []shardlog.Entry {
	log := slices.Clone(from)
	for uint64(len(log)) < last {
		parent := endOf(log)
		log = append(log, shardlog.Entry{Point: shardlog.Point{Index: parent.Index + 1, Epoch: epoch}, Data: shardlog.AppendLink(nil, parent, epoch, shardlog.EntryVouch, []byte(name))})
	}
	return log
}

func endOf(log []shardlog.Entry) shardlog.Place {
	if len(log) == 0 {
		return shardlog.Root
	}
	return log[len(log)-1].Place()
}

// newChainedRig follows north-1, and holds a log of which four entries are committed.
func newChainedRig(t *testing.T, self topology.NodeID, log []shardlog.Entry) *replicaRig {
	r := newReplicaRig(t, self)
	r.hearIn(log[len(log)-1].Epoch, north, &message.Append{Entries: log, Cursors: message.Cursors{Committed: 4}})
	r.sync()
	r.effects = Effects{}
	return r
}

func TestAnEntryFollowsOnlyItsOwnParentAndOnlyUnchanged(t *testing.T) {
	parent := at(4, 1)
	e := shardlog.Link(parent, 2, []byte("records"))
	if !e.Follows(parent.Hash) || e.Follows(at(4, 2).Hash) || string(e.Batch()) != "records" {
		t.Fatalf("%+v does not follow %v alone", e, parent)
	}
	for i := 1; i < len(e.Data); i++ {
		changed := shardlog.Entry{Point: e.Point, Data: slices.Clone(e.Data)}
		if changed.Data[i] ^= 1; changed.Follows(parent.Hash) {
			t.Errorf("it still follows with byte %d changed", i)
		}
	}
	for _, elsewhere := range []shardlog.Point{{Index: 6, Epoch: 2}, {Index: 5, Epoch: 3}} {
		if (shardlog.Entry{Point: elsewhere, Data: e.Data}).Follows(parent.Hash) {
			t.Errorf("it still follows at %v", elsewhere)
		}
	}
}

// Disks and cursors hold these, so they may never change.
func TestTheHashesAreThoseOfTheStoredFormat(t *testing.T) {
	got := fmt.Sprint(shardlog.UnchainedHash(shardlog.Point{Index: 4, Epoch: 1}), " ", shardlog.Link(at(4, 1), 2, []byte("records")).Place().Hash)
	if want := "aa266d3969edc098ebc7e5072e0a4f8f8b5041b0df0661316c8c24272441c371 0499c56d0f71f2dba4c4f13e74a11c38de54c4c243c61284f2413188b025b9a7"; got != want {
		t.Errorf("got %s", got)
	}
}

func TestAReplicaTakesNothingFromAnotherLedgerOfTheSameEpochs(t *testing.T) {
	for _, partedAfter := range []uint64{0, 2, 5} { // The last is among entries that are not committed here.
		shared := chain(nil, "both", 1, partedAfter)
		ours, theirs := chain(shared, "ours", 1, 6), chain(shared, "theirs", 1, 2000)
		for name, m := range map[string]*message.Append{
			"the next entry":      {Prev: shardlog.Point{Index: 6, Epoch: 1}, Entries: theirs[6:7]},
			"entries that it has": {Prev: shardlog.Point{Index: 1, Epoch: 1}, Entries: theirs[1:6]},
			"a probe":             {Prev: shardlog.Point{Index: 6, Epoch: 1}, PrevHash: theirs[5].Place().Hash, Cursors: message.Cursors{Committed: 6}},
		} {
			r := newChainedRig(t, south, ours)
			r.want(fmt.Sprint("it stops for ", name, ", parted after ", partedAfter), stops(func() { r.hear(north, m) }), true)
			r.want("its log, and its commit index", []any{r.log.place(r.log.last), r.raft.committed}, []any{endOf(ours), 4})
		}
	}
}

func TestANewOwnerMayReplaceATailOfItsOwnLedger(t *testing.T) {
	ours := chain(nil, "first", 1, 6)
	theirs := chain(ours[:4], "second", 2, 8)
	r := newChainedRig(t, south, ours)
	r.hearIn(2, north2, &message.Append{Prev: shardlog.Point{Index: 3, Epoch: 1}, Entries: theirs[3:]})
	r.want("its log", r.log.place(r.log.last), endOf(theirs))
}

func TestWhatAReplicaChecksBeforeItRejoins(t *testing.T) {
	ours := chain(nil, "ours", 1, 6)
	for name, c := range map[string]struct {
		self  topology.NodeID
		vouch message.Vouch
		stops bool
	}{
		"an entry after its log":                    {south, message.Vouch{Index: 7}, false},
		"one at an index that it has committed":     {south, message.Vouch{Index: 4}, true},
		"one that it seems to hold":                 {south, message.Vouch{Index: 6}, true},
		"at the witness, the owner's same hash":     {witness, message.Vouch{Index: 900, Shared: ours[3].Place()}, false},
		"at the witness, the owner's other hash":    {witness, message.Vouch{Index: 900, Shared: endOf(chain(nil, "theirs", 1, 4))}, true},
		"at the witness, an owner that cannot tell": {witness, message.Vouch{Index: 900}, false},
	} {
		r := newChainedRig(t, c.self, ours)
		r.trust.level = lease.Suspect
		c.vouch.Boot = r.cfg.Boot
		r.want(name, stops(func() { r.hear(north, &message.Renewal{Vouch: c.vouch}) }), c.stops)
		r.want(name+": it has rejoined", r.trust.level == lease.Rejoining, !c.stops)
	}
}

// newLongOwnerRig has a log whose first entries have left its memory.
func newLongOwnerRig(t *testing.T) (r *replicaRig, log []shardlog.Entry) {
	r = newLeaderRig(t, north)
	for range 2 * tailEntries {
		r.tenure.followers.proposeVouch(r.group.self)
	}
	for i := uint64(1); i <= r.log.last; i++ {
		log = append(log, fromRaft(r.log.cached(i)))
	}
	r.log.disk.(*fakeLog).entries = log
	r.acks(north2, south)
	r.sync()
	r.want("the hash of entry 4 is in memory", r.log.place(4).Hash.Known(), false)
	return r, log
}

func TestAnOwnerShowsARestartedWitnessItsHashAtWhatThatHasCommitted(t *testing.T) {
	r, log := newLongOwnerRig(t)
	r.hear(witness, &message.Report{Committed: shardlog.Point{Index: 4, Epoch: 1}})
	r.acks(north2, south)
	r.want("it may rejoin before that is read", r.progress(witness).mayRejoin, false)
	finishReads(&r.effects)
	r.sync()
	r.want("it is shown", r.progress(witness).shared, log[3].Place())
}

func TestATrimPointAlwaysHasItsHash(t *testing.T) {
	r, log := newLongOwnerRig(t)
	r.hear(south2, &message.Ack{Index: 4})
	r.hear(south, &message.Ack{Index: 4})
	r.progress(south).match = 4
	r.want("before it is read", r.tenure.followers.trimPlace().Index < 4, true)
	finishReads(&r.effects)
	r.want("after", r.tenure.followers.trimPlace(), log[3].Place())
}

func TestAReplicaTakesNothingFromTwoOwnersOfOneEpoch(t *testing.T) {
	for name, m := range map[string]message.Body{
		"entries": &message.Append{Prev: shardlog.Point{Index: 5, Epoch: 1}, Entries: emptyEntries(1, 6, 6)},
		"cursors": &message.Renewal{Cursors: message.Cursors{Committed: 5, Released: 5}},
	} {
		r := newSouthRig(t)
		func() {
			defer func() { r.want(name+" stop the node", recover() != nil, true) }()
			r.hearIn(1, north2, m)
		}()
		r.want("its last entry, and its commit index", []uint64{r.log.last, r.raft.committed}, "[5 2]")
	}
}

// Every site is put back to an old disk, and the same node wins the same epoch again.
func TestTwoBootsOpenOneEpochWithDifferentEntries(t *testing.T) {
	opening := func(boot topology.Boot) shardlog.Place {
		r := newReplicaRig(t, north)
		r.cfg.Boot = boot
		r.raft.campaign()
		r.raft.win(r.group.members.Voters)
		for range r.raft.ready() {
		}
		return r.log.place(1)
	}
	if a, b := opening(1), opening(2); a.Point != b.Point || a.Hash == b.Hash || a != opening(1) {
		t.Errorf("they open it with %v and %v", a, b)
	}
}

func TestLedgersThatPartedBeforeTheChainDiffer(t *testing.T) {
	known := knownissue.Limit(t, "a-second-ledger-can-pass-for-the-first")
	ours, theirs := shardlog.Unchained(shardlog.Point{Index: 4, Epoch: 1}, []byte("ours")), shardlog.Unchained(shardlog.Point{Index: 4, Epoch: 1}, []byte("theirs"))
	if shardlog.Link(theirs.Place(), 2, []byte("records")).Follows(ours.Place().Hash) {
		known.Miss(true, "the other ledger's next entry follows this one's last")
	}
}
