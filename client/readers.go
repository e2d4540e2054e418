package client

import "slices"

// A shard's reader in a region is the node there that should get its local reads. As a rule it has
// the copy that bets do not enter by, so a hot market's reads and its bets each have a node.

func readsLocally(request Request) bool {
	switch read := request.(type) {
	case Read:
		return read.Local
	case AccountRead:
		return read.Local
	}
	return false
}

// pickFor is pick, but sends a local read to its shard's reader, if that is known and answers.
func (r *router) pickFor(region region, request Request) *endpoint {
	book := request.key().book()
	if t := r.table.Load(); readsLocally(request) {
		if e := t.readers[region][shardOf(book, max(t.perHome, 1))]; e != nil && e.healthy() {
			return e
		}
	}
	return r.pick(region, book)
}

// updateReaders maps a shard to nil if only the other region can answer for it. It leaves out a shard whose owner the
// node does not hear, since that node may be the one which is cut off, and a shard whose reader this client was not given.
func (t *table) updateReaders(region region, status *Status) {
	here := namesIn(region, status)
	readers := make(map[shard]*endpoint, len(status.Routes))
	for _, route := range status.Routes {
		shard, ok := parseShard(route.Shard)
		if !ok || route.Owner == "" || len(route.Readers) == 0 {
			continue
		}
		if i := slices.IndexFunc(route.Readers, func(name string) bool { return here[name] }); i < 0 {
			readers[shard] = nil
		} else if e := t.named[route.Readers[i]]; e != nil {
			readers[shard] = e
		}
	}
	t.readers[region] = readers
}
