package shard

import "github.com/kestrel-odds/homeward/internal/base/topology"

// An entry's hash follows from its parent's and its own content. So a volume stores only the content.

// Content returns an entry's data, less any hash.
func (e Entry) Content() (kind byte, body []byte) { return e.content() }

// AppendChained is the inverse of Content, for a chained entry that comes after parent.
func AppendChained(b []byte, parent Place, epoch topology.Epoch, kind byte, body []byte) []byte {
	return appendLink(b, parent, epoch, kind, body)
}
