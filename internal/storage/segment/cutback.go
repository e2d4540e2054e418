package segment

import (
	"errors"
	"io"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/storage/files"
)

// CutBackPlan is a repair that truncates only the replicas whose entries are bad. It is
// for damage that cannot wait to be healed. It needs the newest segment, every footer and
// the caller's MinMark to be intact: those give each replica's metadata and the location
// of each entry, and each entry's own checksum shows whether it is good. The mark does not
// go back.
//
// Only the footer of a damaged segment is written again. The new manifest flags it as having
// bad frames, and from then on it is read only entry by entry, through that footer.
type CutBackPlan struct {
	// Shards lists the replicas that go back to a prefix of their writes. It is empty if
	// the damage hit only entries that are no longer needed, or that can be healed.
	Shards []topology.ShardID

	dir     directory
	log     *replayed
	damaged []*segment
}

// PlanCutBack reads the whole log, and discards nothing. It returns ErrDamaged if it
// cannot tell which entries are bad. Then only Repair will do.
func PlanCutBack(o Options) (*CutBackPlan, error) {
	m := &CutBackPlan{dir: directory{o}}
	numbers, _, err := m.dir.list()
	if err != nil {
		return nil, Classify(err)
	}
	if m.log, err = m.dir.load(numbers); err != nil {
		return nil, err
	}
	for _, s := range m.log.older {
		err := m.dir.read(s.number, func(f files.File) error { return verify(f, s, m.log.replicas.heldIn(s), o.NodeHash) })
		if errors.Is(err, ErrDamaged) {
			err = m.dir.read(s.number, func(f files.File) error { return m.cutBackIn(f, s) })
		}
		if err != nil {
			return nil, err
		}
	}
	if len(m.damaged) == 0 {
		return nil, Damaged("what was found is in no finalized segment")
	}
	return m, nil
}

// cutBackIn cuts back each replica that has a bad entry in a damaged segment, and cannot wait for it.
func (m *CutBackPlan) cutBackIn(f files.File, s *segment) error {
	if err := verifyFooter(f, s); err != nil {
		return err
	}
	s.badFrames, m.damaged = true, append(m.damaged, s)
	im, err := m.dir.readImage(s.number)
	if err != nil {
		return err
	}
	before, err := m.dir.replayFrom(im, s.number, s.end)
	if err != nil || before.salt != s.salt {
		before = &replayed{segment: new(segment)} // Even its manifest is bad.
	}
	// The healer works on the image, in which a bad sector may have taken both footers with it.
	healable := m.dir.HasPeers && (verifyFooter(im, s) == nil || useSpareFooter(im, s))
	for _, h := range m.log.replicas.heldIn(s) {
		var source readable = f
		if healable {
			// The image lacks the whole block around a bad sector, and no entry in that is read until a peer has sent it.
			h, source = h.uncommitted(), im
		}
		err := h.verify(source)
		if err == nil {
			continue
		} else if !errors.Is(Classify(err), ErrDamaged) {
			return err
		}
		r := m.log.replicas[h.id]
		earlier, err := earlierMetadata(f, r, before.replicas[h.id], s, before.segment.end)
		if err != nil {
			return err
		}
		if committed := r.Committed(); healable && earlier.Last == 0 && committed > r.Base.Index {
			// An empty replica would fetch a second log. This one's state refers only to committed entries.
			r.cutAfter(committed)
		} else {
			r.metadata = earlier
		}
		r.CutBack = true
		r.trimSpans()
		m.Shards = append(m.Shards, h.id)
	}
	return nil
}

// uncommitted leaves out the entries that can wait to be healed. To cut a replica back for one of those would
// give up all its log after it, and fetch that again while the old copy lies among other shards' entries.
func (h heldEntries) uncommitted() heldEntries {
	if committed := h.metadata.Committed(); committed >= h.first {
		h.span = h.from(min(committed, h.last) + 1)
	}
	return h
}

// earlierMetadata returns a replica's metadata as it was before the bad frame at an offset
// of s. The state goes back too, so that it cannot refer to entries that are gone. If any
// entry of that time has since been replaced or trimmed, that moment cannot be restored,
// and the replica goes back to empty.
func earlierMetadata(f io.ReaderAt, now, then *replica, s *segment, offset int64) (metadata, error) {
	if then == nil || then.Base != now.Base || then.Last > now.Last || then.Packed > now.Packed {
		return metadata{}, nil
	}
	if now.Packed > then.Committed() {
		return then.committedOnly(), nil
	}
	if then.packThrough(now.Packed); then.Last == then.start() {
		return then.metadata, nil
	}
	// Replacing an entry also drops all later ones, so it is enough to check the last.
	last := now.find(then.Last).from(then.Last)
	kept := last.segment.number < s.number
	if last.segment == s {
		var b [slotBytes]byte
		if _, err := f.ReadAt(b[:], last.table); err != nil {
			return metadata{}, err
		}
		kept = slot(b[:]) < offset
	}
	if !kept {
		return metadata{}, nil
	}
	return then.metadata, nil
}

// Apply carries out the plan atomically, by writing a new manifest. Segments that are no
// longer needed move to the directory aside. Damaged ones that stay in the log are copied
// there, if there is room.
func (m *CutBackPlan) Apply(aside string) error {
	for _, s := range m.damaged {
		if s.spans == 0 {
			continue
		}
		if err := m.dir.copyTo(aside, s.number); err != nil {
			return err
		}
		if err := m.dir.resyncFooter(s); err != nil {
			return err
		}
	}
	needed := slices.DeleteFunc(append(m.log.older, m.log.segment), func(s *segment) bool { return s.spans == 0 })
	return m.dir.installManifest(m.dir.newManifest(m.log.mark, needed, m.log.replicas), aside)
}
