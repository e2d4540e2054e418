package node

import "github.com/kestrel-odds/homeward/internal/base/topology"

// guests holds the ids of the calls that other nodes have relayed here, until they are answered.
//
// A relay cannot tell a call that waits from one that was lost, and behind a backlog a funded bet is meant to
// wait for longer than relayAgainAfter. If its copies were started too, they would lengthen the wait that made them.
//
// A node's ids are consecutive, so each entry has a bit for 64 of them.
type guests map[guestGroup]uint64

type guestGroup struct {
	from  topology.NodeID
	first uint64
}

func placeOfGuest(from topology.NodeID, id uint64) (_ guestGroup, bit uint64) {
	return guestGroup{from, id &^ 63}, 1 << (id & 63)
}

// admit reports false for a copy of a call that is still here. The one answer will do for both.
func (g guests) admit(from topology.NodeID, id uint64) bool {
	group, bit := placeOfGuest(from, id)
	here := g[group]
	g[group] = here | bit
	return here&bit == 0
}

// dismiss takes a call that is being answered. The answer may be lost, so a later copy is admitted.
func (g guests) dismiss(from topology.NodeID, id uint64) {
	group, bit := placeOfGuest(from, id)
	if g[group] &^= bit; g[group] == 0 {
		delete(g, group)
	}
}
