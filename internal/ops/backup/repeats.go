package backup

import (
	"context"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

const (
	// defaultKeysPerPass bounds the memory of the search for repeated keys, at 512 MiB of hashes.
	defaultKeysPerPass = 1 << 26
	// maxSuspects bounds how many repeated hashes one pass looks into.
	maxSuspects = 100
)

// checkKeys fails if some key has two records, which means that a bet may have been charged twice. Each
// pass reads the whole backup, and takes one share of the keys by their hashes.
func (f Folder) checkKeys(ctx context.Context, m *Manifest, records uint64) error {
	seed := maphash.MakeSeed()
	passes := records/f.keysPerPass + 1
	share := records / passes
	hashes := make([]uint64, 0, share+share/64) // The shares are not quite even.
	for pass := range passes {
		hashes = hashes[:0]
		err := f.eachRecord(ctx, m, func(r *ledger.Record) {
			if hash := maphash.Comparable(seed, r.Key); hash%passes == pass {
				hashes = append(hashes, hash)
			}
		})
		if err != nil {
			return err
		}
		if suspects := repeated(hashes); len(suspects) > 0 {
			if err := f.checkSuspects(ctx, m, seed, suspects); err != nil {
				return err
			}
		}
	}
	return nil
}

// repeated sorts some hashes, and returns those that occur more than once.
func repeated(hashes []uint64) map[uint64]bool {
	slices.Sort(hashes)
	found := map[uint64]bool{}
	for i := 1; i < len(hashes) && len(found) < maxSuspects; i++ {
		if hashes[i] == hashes[i-1] {
			found[hashes[i]] = true
		}
	}
	return found
}

// checkSuspects compares the keys themselves, since two may share a hash by chance.
func (f Folder) checkSuspects(ctx context.Context, m *Manifest, seed maphash.Seed, suspects map[uint64]bool) error {
	firstAt := map[string]uint64{}
	var repeats []string
	err := f.eachRecord(ctx, m, func(r *ledger.Record) {
		if !suspects[maphash.Comparable(seed, r.Key)] {
			return
		}
		key := r.Market + "/" + r.Account + "/" + r.RequestID
		if first, seen := firstAt[key]; seen {
			repeats = append(repeats, fmt.Sprintf("%s at positions %d and %d", key, first, r.Position))
		} else {
			firstAt[key] = r.Position
		}
	})
	if err != nil || len(repeats) == 0 {
		return err
	}
	return fmt.Errorf("the backup is a true copy and can be restored, but its ledger has decided at least these keys twice: %s; "+
		"homeward market read shows whether an account was charged twice", strings.Join(repeats, ", "))
}

// eachRecord visits every record but the registry's, which holds those of each cluster that the ledger was restored from.
func (f Folder) eachRecord(ctx context.Context, m *Manifest, visit func(*ledger.Record)) error {
	return f.eachEntry(ctx, m, func(_ int, e shard.Entry) error {
		return scan(e, func(r *ledger.Record) {
			if r.Market != registry.Market {
				visit(r)
			}
		})
	})
}
