package ledger

import (
	"cmp"
	"maps"
	"slices"
)

// bySerial finds the open transfers by their serials. Nearly all close soon, and in about the order in which
// they opened. So they are kept in a ring, where those of one batch share cache lines. One that is
// still open when the ring comes round to it again moves to a map, and so holds no more memory than its own.
type bySerial struct {
	ring       []serialSlot // Its length is zero or a power of two.
	stragglers map[uint64]*Transfer
	count      int
}

type serialSlot struct {
	serial uint64
	*Transfer
}

const (
	// slotsPerTransfer leaves room for the money records that open none.
	slotsPerTransfer = 4
	// idleSerials is the longest ring that is kept empty.
	idleSerials = 16 << 10
)

func (s *bySerial) slot(serial uint64) *serialSlot { return &s.ring[serial&uint64(len(s.ring)-1)] }

// get returns nil if no open transfer has the serial.
func (s *bySerial) get(serial uint64) *Transfer {
	if s.count > 0 && s.slot(serial).serial == serial {
		return s.slot(serial).Transfer
	}
	return s.stragglers[serial]
}

func (s *bySerial) add(t *Transfer) {
	if s.count++; slotsPerTransfer*s.count > len(s.ring) {
		old := s.ring
		s.ring = make([]serialSlot, max(slotsPerTransfer, 2*len(old)))
		for _, slot := range old {
			if slot.Transfer != nil {
				*s.slot(slot.serial) = slot
			}
		}
	}
	slot := s.slot(t.Serial)
	if slot.Transfer != nil {
		s.stragglers[slot.serial] = slot.Transfer
	}
	*slot = serialSlot{t.Serial, t}
}

// remove takes the serial of an open transfer.
func (s *bySerial) remove(serial uint64) {
	if slot := s.slot(serial); slot.serial == serial {
		*slot = serialSlot{}
	} else {
		delete(s.stragglers, serial)
	}
	if s.count--; s.count == 0 && len(s.ring) > idleSerials {
		s.ring = nil
	}
}

// all returns them oldest first.
func (s *bySerial) all() []*Transfer {
	all := slices.Collect(maps.Values(s.stragglers))
	for _, slot := range s.ring {
		if slot.Transfer != nil {
			all = append(all, slot.Transfer)
		}
	}
	slices.SortFunc(all, func(a, b *Transfer) int { return cmp.Compare(a.Serial, b.Serial) })
	return all
}

// oldest returns the lowest serial, or zero.
func (s *bySerial) oldest() (serial uint64) {
	for straggler := range s.stragglers {
		serial = min(cmp.Or(serial, straggler), straggler)
	}
	for _, slot := range s.ring {
		if slot.Transfer != nil {
			serial = min(cmp.Or(serial, slot.serial), slot.serial)
		}
	}
	return serial
}
