package shelf

import "github.com/kestrel-odds/homeward/internal/base/topology"

// Unjoined lists the first of a shard's files that end after an entry. It is for a replica that has skipped, and has yet to graft them.
func (s *Shelf) Unjoined(id topology.ShardID, after uint64) (list []Offered) {
	c := s.chain(id)
	for _, f := range c[len(c.through(after)):] {
		if !f.missing && len(list) < maxOffer {
			list = append(list, Offered{Name: f.Name, Size: f.size})
		}
	}
	return list
}
