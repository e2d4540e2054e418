package index

import (
	"cmp"
	"errors"
	"slices"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// checkpoint is the content of a run of tier 0.
type checkpoint struct {
	ledger.Checkpoint
	index *shardIndex
	span  span
	links []packedLink // Those not yet written. Until begin, they are the table's own.
	value []byte       // Scratch space.
}

func (c *checkpoint) shard() *shardIndex { return c.index }

func (c *checkpoint) begin() (footer, error) {
	x := c.index
	c.links = x.store.sorter.sort(c.links)
	slices.SortFunc(c.Rows, func(a, b ledger.Row) int { return cmp.Or(cmp.Compare(a.Hash, b.Hash), cmp.Compare(a.ID, b.ID)) })
	fingerprint, err := x.source.fingerprint(c.span.last)
	if shardlog.Rotted(err) || errors.Is(err, shardlog.ErrArchived) || errors.Is(err, shardlog.ErrForgotten) { // The run is good all the same.
		fingerprint, err = noFingerprint, nil
	}
	return footer{shard: x.id, salt: x.salt, span: c.span, fingerprint: fingerprint, epoch: c.Epoch, anchor: x.source.anchor(c.span.last, c.Epoch)}, err
}

func (c *checkpoint) fill(w *writer) (done bool, err error) {
	for !w.full() {
		switch {
		case len(c.links) > 0:
			c.value = appendLink(c.value[:0], c.links[0].unpack(c.span.after))
			w.add(uint64(c.links[0].tag), c.value)
			c.links = c.links[1:]
		case !w.inRows:
			w.endLinks()
		case len(c.Rows) > 0:
			c.value = appendRow(c.value[:0], c.Rows[0].ID, c.Rows[0].Value)
			w.add(c.Rows[0].Hash, c.value)
			c.Rows = c.Rows[1:]
		default:
			return true, nil
		}
	}
	return false, nil
}

func (c *checkpoint) writeState(write func([]byte) error) error { return write(c.State) }

func (c *checkpoint) install(r *run) { c.index.install(r, nil) }

func (c *checkpoint) fail(err error) { c.index.fail(err) }
