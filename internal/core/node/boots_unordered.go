package node

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// maxUnorderedBoots bounds those of one peer. Any that was forgotten might still run, so
// beyond this many a node refuses new ones instead, and the peer must be upgraded.
const maxUnorderedBoots = 4096

// unorderedBoots gives a peer's boots of protocol 12, whose numbers are random, a place in the order of boots.go. Each comes just
// after all that this node knew of when it first met it. So a replaced machine is refused only by nodes that met it before its replacement.
type unorderedBoots struct {
	met   []topology.Boot // The earliest is first.
	place topology.Boot   // That of the last.
}

// isNewest reports whether a boot is the latest that this node has given a place.
func (nb *neighbor) isNewest(boot topology.Boot) bool {
	if boot.Ordered() {
		return boot == nb.newest
	}
	u := &nb.unordered
	return len(u.met) > 0 && boot == u.met[len(u.met)-1] && u.place == nb.newest
}

func (u *unorderedBoots) canPlace(boot topology.Boot) bool {
	return !boot.Ordered() && len(u.met) < maxUnorderedBoots && !slices.Contains(u.met, boot)
}

// placeBoot makes a boot with no order the newest, unless it has had its place.
func (ns *neighbors) placeBoot(nb *neighbor, boot topology.Boot) {
	if u := &nb.unordered; u.canPlace(boot) {
		ns.noteBoot(nb.id, nb.newest.JustAfter())
		u.met, u.place = append(u.met, boot), nb.newest
	}
}
