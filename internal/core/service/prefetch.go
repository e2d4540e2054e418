package service

import (
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/keyed"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// prefetch loads what take will need for the hashes of up to ledger.GroupSize keys.
func (w *waiting) prefetch(p *keyed.Prefetcher, hashes []uint64) {
	w.calls.PrefetchItems(hashes)
	refs := make([]call.Ref, 0, ledger.GroupSize)
	for _, hash := range hashes {
		if n := w.calls.Find(hash); n != 0 && w.calls.At(n).Slab != nil {
			refs = append(refs, w.calls.At(n).Ref)
		}
	}
	call.Prefetch(p, refs)
}
