package generation

// Sighting is a node's answer to Seek.
type Sighting struct {
	// Unstored are the entries that it has evicted, and that no store in its reach lists now. Held is the rest of its logs.
	Unstored, Held []Hole `json:",omitempty"`
	// Unlisted means that it could not list its region's store. It has then made no hole, since the volumes may well be there.
	Unlisted bool `json:",omitzero"`
	// Away means that the other store could not be listed, or that either showed no volume of a shard. A mend need not wait for such a store.
	Away bool `json:",omitzero"`
}

// Unstored returns the entries that some node has evicted, and that no node has found. They are unchecked
// if any node that sought them could not see into a store, since each region may reach only its own.
func Unstored(all []Sighting) (gone, unchecked []Hole) {
	var held []Hole
	for _, s := range all {
		if held = append(held, s.Held...); s.Unlisted || s.Away {
			unchecked = append(unchecked, s.Unstored...)
		} else {
			gone = append(gone, s.Unstored...)
		}
	}
	unchecked = Subtract(unchecked, held)
	return Subtract(gone, append(held, unchecked...)), unchecked
}

// Subtract returns the entries of some ranges that are in none of some others.
func Subtract(some, others []Hole) []Hole {
	rest := joined(some)
	for _, o := range others {
		var parts []Hole
		for _, h := range rest {
			if h.Shard != o.Shard || h.Last < o.First || h.First > o.Last {
				parts = append(parts, h)
				continue
			}
			if h.First < o.First {
				parts = append(parts, Hole{h.Shard, h.First, o.First - 1})
			}
			if h.Last > o.Last {
				parts = append(parts, Hole{h.Shard, o.Last + 1, h.Last})
			}
		}
		rest = parts
	}
	return rest
}
