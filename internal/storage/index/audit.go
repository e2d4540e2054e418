package index

import (
	"errors"
	"fmt"
	"sort"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// audit returns ledger.ErrBadIndex unless the untrusted runs are well formed, and lead to every record that can still be read.
// It returns volume.ErrAway if it cannot tell which those are.
func (f *foundIndex) audit() error {
	for _, r := range f.runs {
		if err := r.checkRange(0, r.stateAt()); err != nil && isUntrusted(r) {
			return fmt.Errorf("%w: %w", ledger.ErrBadIndex, err)
		}
	}
	states, err := f.statesThrough(f.saved)
	if err != nil {
		return err
	}
	f.moveHorizon()
	audit, err := ledger.NewAudit(f, f.salt, f.store.Tuning.IgnoredHashBits, states)
	for _, r := range f.runs {
		if err == nil && isUntrusted(r) {
			_, err = eachReadable(shard.WithStores(f.source.log), r.after, r.last, func(e shard.Entry) error { return audit.Check(e.Index, e.Epoch, e.Batch()) })
		}
	}
	return err
}

func (s source) try(entry uint64) error {
	_, err := shard.WithStores(s.log).Entries(entry, entry+1, 0)
	return err
}

func (s source) canRead(entry uint64) bool { return s.try(entry) == nil }

// storesLack reports whether a read has failed for more than that the stores are away.
func storesLack(err error) bool {
	return errors.Is(err, shard.ErrNoStore) && !errors.Is(err, volume.ErrAway)
}

// eachReadable visits the entries of a span that a log can give, and returns the last that it cannot, or zero.
func eachReadable(log shard.Log, after, last uint64, visit func(shard.Entry) error) (unreadable uint64, _ error) {
	for after < last {
		entries, err := log.Entries(after+1, last+1, replayStepBytes)
		switch {
		case errors.Is(err, shard.ErrArchived): // It was evicted a moment ago, and this log reads no store.
			after++
		case storesLack(err):
			after = source{log: log}.endOfGap(after+1, last)
			unreadable = after
		case shard.Rotted(err):
			after++
			unreadable = after
		case err != nil:
			return 0, err
		}
		for _, e := range entries {
			if err := visit(e); err != nil {
				return 0, err
			}
			after++
		}
	}
	return unreadable, nil
}

// endOfGap takes an entry that the stores lack, and returns the last of those that follow it. Each failure lists both stores, so it takes strides.
func (s source) endOfGap(entry, last uint64) uint64 {
	stride := uint64(1)
	for ; entry+stride <= last && storesLack(s.try(entry+stride)); stride *= 2 {
		entry += stride
	}
	return entry + uint64(sort.Search(int(min(stride, last-entry)), func(i int) bool { return !storesLack(s.try(entry + 1 + uint64(i))) }))
}
