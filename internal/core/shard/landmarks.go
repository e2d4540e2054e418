package shard

import (
	"cmp"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
)

// Raft takes two logs to be the same up to any entry whose index and epoch they share. Nodes that wrongly
// elect an owner among themselves, as on the disks that init made, count their epochs as the true cluster does, so
// their log could pass for its own, and be continued with its entries.
//
// Every boot is suspect, so such a ledger can only begin with an election by everyone or a recovery. The winner
// of one therefore makes its grant a landmark, by adding a random number. An owner shows its landmarks to
// each replica before that takes anything from it, and a replica whose own differ stops.

// maxLandmarks bounds those that a log remembers. It keeps the first, and the newest.
const maxLandmarks = 16

// Landmark is an entry that no other ledger has.
type Landmark struct {
	Index uint64
	Boot  topology.Boot // Of the owner that wrote it.
}

// Landmarks are those of one log. They never change: each method returns others.
type Landmarks struct {
	Known []Landmark // In order.
	// Known has all that lie after From and up to Through, and may have earlier ones.
	From, Through uint64
}

// Landmark returns the one that the entry is, if any.
func (e Entry) Landmark() (_ Landmark, ok bool) {
	if len(e.Data) == 0 || e.Data[0] != entryGrant && e.Data[0] != entryLandmark {
		return Landmark{}, false
	}
	body := wire.NewReader(e.Data[1:])
	if e.Data[0] == entryGrant {
		readGrant(&body)
	}
	if body.Len() == 0 {
		return Landmark{}, false
	}
	return Landmark{e.Index, topology.Boot(body.Word())}, true
}

// with adds the landmark that an entry holds, if it is one.
func (ls Landmarks) with(index uint64, data []byte) Landmarks {
	l, ok := Entry{Point{Index: index}, data}.Landmark()
	if !ok {
		return ls
	}
	ls.Known = append(slices.Clone(ls.Known), l)
	return ls.bounded()
}

// NewestAt returns the last one up to an index, or the zero Landmark if there is none. It is false if the log cannot tell.
func (ls Landmarks) NewestAt(index uint64) (l Landmark, ok bool) {
	if known := ls.upTo(index).Known; len(known) > 0 {
		l = known[len(known)-1]
	}
	return l, ls.From <= l.Index && index <= ls.Through
}

func (ls Landmarks) bounded() Landmarks {
	if extra := len(ls.Known) - maxLandmarks; extra > 0 {
		ls.From = max(ls.From, ls.Known[extra].Index)
		ls.Known = slices.Concat(ls.Known[:1], ls.Known[1+extra:])
	}
	return ls
}

// upTo leaves out those after an index.
func (ls Landmarks) upTo(index uint64) Landmarks {
	ls.Through = index
	for len(ls.Known) > 0 && ls.newest() > index {
		ls.Known = ls.Known[:len(ls.Known)-1]
	}
	return ls
}

// skipTo is for a witness, which takes the owner's word for the entries that it skips. From never passes
// the new base, which is all that a restart assumes of a state that has no landmarks.
func (ls Landmarks) skipTo(index uint64, owners *Landmarks) Landmarks {
	if owners == nil || owners.Through < index {
		return Landmarks{Known: ls.Known, From: index}
	}
	joined := owners.upTo(index)
	joined.From = min(joined.From, index)
	if joined.From <= ls.Through {
		joined.From = min(joined.From, ls.From)
	}
	joined.Known = slices.Concat(ls.Known, joined.Known)
	slices.SortFunc(joined.Known, func(a, b Landmark) int { return cmp.Compare(a.Index, b.Index) })
	joined.Known = slices.Compact(joined.Known)
	return joined.bounded()
}

// newest returns the index of the last, or zero.
func (ls Landmarks) newest() uint64 {
	if len(ls.Known) == 0 {
		return 0
	}
	return ls.Known[len(ls.Known)-1].Index
}

// lacks reports whether the log is known not to have a landmark.
func (ls Landmarks) lacks(l Landmark) bool {
	if i := slices.IndexFunc(ls.Known, func(own Landmark) bool { return own.Index == l.Index }); i >= 0 {
		return ls.Known[i] != l
	}
	return ls.From < l.Index && l.Index <= ls.Through
}

// differ reports whether two logs are known to be different, in the part that both describe.
func (ls Landmarks) differ(other Landmarks) bool {
	return slices.ContainsFunc(ls.Known, other.lacks) || slices.ContainsFunc(other.Known, ls.lacks)
}

// takeLandmark returns the bytes that make an entry a landmark, once, if one is due: because the epoch
// was won without a majority that is vouched for, or because the log has none.
func (t *tenure) takeLandmark() []byte {
	due := t.owesLandmark || len(t.log.landmarks.Known) == 0 && !t.cfg.atWitness()
	if !due || t.heir != 0 || t.cfg.Landmarks == nil || !t.cfg.Landmarks() {
		return nil
	}
	t.owesLandmark = false
	return wire.Word(nil, t.cfg.Boot)
}

// leaveLandmark is for an epoch whose grant could not be one, since it came before the protocol that allows that.
func (t *tenure) leaveLandmark() {
	if landmark := t.takeLandmark(); landmark != nil {
		t.followers.propose(append([]byte{entryLandmark}, landmark...))
	}
}

// landmarksFor returns what must go with any entry or trim point for a replica. Once that has compared them all,
// only a witness that may skip needs to hear that there are no more. Or it could not deny another ledger's.
//
// The comparison must also reach this epoch's grant. Until then the replica may hold a landmark of another ledger
// further on, in an entry that Raft would take for the owner's.
func (f *followers) landmarksFor(p *progress, trim *TrimPoint) *Landmarks {
	grantAt := f.openedAfter + 2 // It follows Raft's empty entry.
	switch own := f.log.landmarks; {
	case len(own.Known) == 0:
	case p.compared < max(own.newest(), grantAt):
		return new(own.upTo(f.log.last))
	case trim != nil && trim.Index > p.match:
		return &Landmarks{From: max(own.From, own.newest()), Through: trim.Index}
	}
	return nil
}

// noteCompared follows onAck, for one that the replica really sent. A vote shows no comparison.
func (f *followers) noteCompared(from topology.NodeID, m *Ack) {
	if p := f.of(from); !m.Rejected {
		p.compared = p.match
	}
}

// foreign reports whether an owner's landmarks show that its log differs from what is committed here, or
// from what Raft would take to be the same, because this log holds prev.
func (f *following) foreign(owners *Landmarks, prev Point) bool {
	if owners == nil {
		return false
	}
	same := f.raft.committed
	if !f.cfg.atWitness() {
		same = max(same, f.release.applied()) // A crash may have lost the commit index.
	}
	if f.log.holds(prev) {
		same = max(same, prev.Index)
	}
	return f.log.landmarks.upTo(same).differ(*owners)
}

// lastHeld returns the last point of an append that this log seems to have already. Raft keeps its own entries up to there.
func (f *following) lastHeld(m *Append) Point {
	last := m.Prev
	for _, e := range m.Entries {
		if !f.log.holds(e.Point) {
			break
		}
		last = e.Point
	}
	return last
}

// mustHaveOneSource crashes the node if a second owner speaks in one epoch. Its entries could replace what the first
// has compared, who would not show its landmarks again until the replica's next boot. Its cursors would commit the first's entries.
func (f *following) mustHaveOneSource(owner topology.NodeID) {
	if f.source != 0 && f.source != owner {
		invariant.Fail("%v has two owners in epoch %d: %v and %v", f.cfg.Shard, f.raft.epoch, f.source, owner)
	}
	f.source = owner
}

// mustRecognise stops the node if the owner's log is foreign. See replicator.mustAgree.
func (f *following) mustRecognise(owners *Landmarks, prev Point) {
	if f.foreign(owners, prev) {
		invariant.Must(f.raft.contradicted(f.log.point(f.raft.committed)))
	}
}

// AppendLandmarks encodes nil as nothing.
func AppendLandmarks(b []byte, ls *Landmarks) []byte {
	if ls == nil {
		return b
	}
	b = wire.Uint(wire.Uint(wire.Uint(b, ls.From), ls.Through), len(ls.Known))
	for _, l := range ls.Known {
		b = wire.Word(wire.Uint(b, l.Index), l.Boot)
	}
	return b
}

// ReadLandmarks decodes what AppendLandmarks wrote.
func ReadLandmarks(r *wire.Reader) *Landmarks {
	if protocol.Newest < protocol.Landmarks {
		r.Fail()
	}
	ls := &Landmarks{From: r.Uint(), Through: r.Uint()}
	for range r.UintUpTo(maxLandmarks) {
		ls.Known = append(ls.Known, Landmark{r.Uint(), topology.Boot(r.Word())})
	}
	return ls
}
