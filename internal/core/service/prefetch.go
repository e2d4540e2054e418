package service

import (
	"iter"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/keyed"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// prefetchCalls is Ledger.Prefetch for up to ledger.GroupSize calls.
func prefetchCalls(books *ledger.Ledger, calls []queued) (hashes []uint64) {
	var keys [ledger.GroupSize]*schema.Key
	var named [ledger.GroupSize]string
	for i := range calls {
		keys[i], named[i] = &calls[i].Request.Key, calls[i].Request.BetRequestID
	}
	return books.Prefetch(keys[:len(calls)], named[:len(calls)]...)
}

// prefetched yields each call with its index, once prefetchCalls has seen to its group.
func prefetched(books *ledger.Ledger, calls []queued) iter.Seq2[int, *queued] {
	return func(yield func(int, *queued) bool) {
		for i := range calls {
			if i%ledger.GroupSize == 0 {
				prefetchCalls(books, calls[i:min(i+ledger.GroupSize, len(calls))])
			}
			if !yield(i, &calls[i]) {
				return
			}
		}
	}
}

// prefetch loads what take will need for the hashes of up to ledger.GroupSize keys.
func (w *waiting) prefetch(p *keyed.Prefetcher, hashes []uint64) {
	w.calls.PrefetchItems(p, hashes)
	refs := make([]call.Ref, 0, ledger.GroupSize)
	for _, hash := range hashes {
		if n := w.calls.Find(hash); n != 0 && w.calls.At(n).Slab != nil {
			refs = append(refs, w.calls.At(n).Ref)
		}
	}
	call.Prefetch(p, refs)
}
