package segment

import (
	"errors"
	"io"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/storage/files"
)

// Mending is for bad entries that cannot wait to be healed. It is a repair that costs only the replicas whose entries are bad. It
// needs the newest segment, every seal and the floor to be sound. Those give
// each replica's present outline and the place of each of its entries, and an
// entry's own checksum proves the rest. The mark does not go back.
//
// A damaged segment is not changed. It is named as scarred, and from then on
// only its entries are read, never its frames.
type Mending struct {
	// CutBack lists the replicas that go back to a prefix of their writes. It is
	// empty if no entry that is still held has suffered.
	CutBack []topology.ShardID

	dir     folder
	log     *replayed
	damaged []*segment
}

// PlanMending reads the whole log, and gives nothing up. It returns ErrDamaged
// if it cannot pin the damage down, and then only Repair will do.
func PlanMending(o Options) (*Mending, error) {
	m := &Mending{dir: folder{o}}
	numbers, _, err := m.dir.list()
	if err != nil {
		return nil, classify(err)
	}
	if m.log, err = m.dir.load(numbers); err != nil {
		return nil, err
	}
	for _, s := range m.log.older {
		err := m.dir.read(s.number, func(f files.File) error { return verify(f, s, m.log.replicas.holdingsIn(s), o.Stamp) })
		if errors.Is(err, ErrDamaged) {
			err = m.dir.read(s.number, func(f files.File) error { return m.scar(f, s) })
		}
		if err != nil {
			return nil, err
		}
	}
	if len(m.damaged) == 0 {
		return nil, Damaged("what was found is in no sealed segment")
	}
	return m, nil
}

// scar cuts back each replica that has a bad entry in a damaged segment.
func (m *Mending) scar(f files.File, s *segment) error {
	if err := verifySeal(f, s); err != nil {
		return err
	}
	s.scarred, m.damaged = true, append(m.damaged, s)
	im, err := m.dir.readImage(s.number)
	if err != nil {
		return err
	}
	before, err := m.dir.replayFrom(im, s.number, s.end)
	if err != nil || before.salt != s.salt {
		before = &replayed{segment: new(segment)} // Even its head is bad.
	}
	for _, h := range m.log.replicas.holdingsIn(s) {
		err := h.verify(f)
		if err == nil {
			continue
		} else if !errors.Is(classify(err), ErrDamaged) {
			return err
		}
		r := m.log.replicas[h.id]
		if r.outline, err = earlierOutline(f, r, before.replicas[h.id], s, before.segment.end); err != nil {
			return err
		}
		r.CutBack = true
		r.clip()
		m.CutBack = append(m.CutBack, h.id)
	}
	return nil
}

// earlierOutline returns a replica's outline from before the bad frame at an
// offset of s, state and all, so that its state cannot speak of entries that it
// lacks. If some of the entries of that time have since been replaced or
// forgotten, the only prefix of its writes that is left is the empty one.
func earlierOutline(f io.ReaderAt, now, then *replica, s *segment, offset int64) (outline, error) {
	if then == nil || then.Base != now.Base || then.Last > now.Last {
		return outline{}, nil
	}
	if then.Last == then.Base.Index {
		return then.outline, nil
	}
	// To replace an entry is to replace all after it, so the last one tells.
	last := now.find(then.Last).from(then.Last)
	kept := last.segment.number < s.number
	if last.segment == s {
		var b [slotBytes]byte
		if _, err := f.ReadAt(b[:], last.table); err != nil {
			return outline{}, err
		}
		kept = slot(b[:]) < offset
	}
	if !kept {
		return outline{}, nil
	}
	return then.outline, nil
}

// Apply takes effect at once, with a new head. The segments that only the replicas
// which were cut back had needed are moved to aside. The damaged ones that stay are
// copied there, if there is room.
func (m *Mending) Apply(aside string) error {
	for _, s := range m.damaged {
		if s.spans > 0 {
			if err := m.dir.copyTo(aside, s.number); err != nil {
				return err
			}
		}
	}
	needed := slices.DeleteFunc(append(m.log.older, m.log.segment), func(s *segment) bool { return s.spans == 0 })
	return m.dir.adopt(m.dir.newHead(m.log.mark, needed, m.log.replicas), aside)
}
