package generation

// Sighting is a node's answer to Seek.
type Sighting struct {
	// Unstored are the entries that it has evicted, and that no store in its reach lists now. Held is the rest of its logs.
	Unstored, Held []Hole `json:",omitempty"`
	// Unlisted means that it could not list its region's store. It has then made no hole, since the volumes may well be there.
	Unlisted bool `json:",omitzero"`
}

// Unstored returns the entries that some node has evicted, and that no node has found. They are gone if a node missed them
// in a listing, and unchecked if none of those that evicted them could list its store.
func Unstored(all []Sighting) (gone, unchecked []Hole) {
	var held []Hole
	for _, s := range all {
		if held = append(held, s.Held...); s.Unlisted {
			unchecked = append(unchecked, s.Unstored...)
		} else {
			gone = append(gone, s.Unstored...)
		}
	}
	gone = Subtract(gone, held)
	return gone, Subtract(unchecked, append(held, gone...))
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
