package backup

import (
	"context"
	"fmt"
	"hash/maphash"
	"strings"
	"sync"

	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

const (
	// defaultKeysInMemory bounds the memory of the search for repeated keys, at 128 MiB of hashes.
	defaultKeysInMemory = 1 << 24
	// maxSuspects bounds how many repeated hashes are looked into. A trillion keys have 27,000 by chance.
	maxSuspects = 1 << 20
	// maxNamed bounds how many repeated keys an error names.
	maxNamed = 100
)

// keySorter finds the hashes that more than one record's key has.
type keySorter struct {
	seed   maphash.Seed
	hashes []*sorter[[1]uint64] // By slot, since a key's records are all in one shard.
}

func newKeySorter(shards, inMemory int) *keySorter {
	s := &keySorter{seed: maphash.MakeSeed()}
	for range shards {
		s.hashes = append(s.hashes, &sorter[[1]uint64]{limit: max(inMemory/shards, 1)})
	}
	return s
}

func (s *keySorter) close() {
	for _, hashes := range s.hashes {
		hashes.close()
	}
}

// hash returns false for the registry's records, which are of each cluster that the ledger was restored from.
// It does so for debits and credits too, whose keys may repeat after a salvage. Package books holds those against the markets.
func (s *keySorter) hash(r *schema.Record) (uint64, bool) {
	return maphash.Comparable(s.seed, r.Key), r.Market != registry.Market && !r.FollowsMarket()
}

func (s *keySorter) add(slot int, r *schema.Record) {
	if hash, ok := s.hash(r); ok {
		s.hashes[slot].add([1]uint64{hash})
	}
}

func (s *keySorter) repeated(ctx context.Context) (map[uint64]bool, error) {
	var mu sync.Mutex
	found := map[uint64]bool{}
	return found, eachShard(len(s.hashes), func(slot int) error {
		var before [1]uint64
		return s.hashes[slot].each(ctx, func(hash [1]uint64) {
			if hash == before {
				mu.Lock()
				defer mu.Unlock()
				if len(found) < maxSuspects {
					found[hash[0]] = true
				}
			}
			before = hash
		})
	})
}

// checkKeys fails if some key has two records, which means that a bet may have been charged twice.
// Only if two hashes are the same does it read the backup again, to compare the keys themselves.
func (c *ledgerCopy) checkKeys(ctx context.Context, keys *keySorter) error {
	suspects, err := keys.repeated(ctx)
	if err != nil || len(suspects) == 0 {
		return err
	}
	var mu sync.Mutex
	firstAt := map[string]uint64{}
	var repeats []string
	err = c.eachEntry(ctx, func(_ int, e shardlog.Entry) error {
		return scan(e, func(r *schema.Record) {
			if hash, ok := keys.hash(r); !ok || !suspects[hash] {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			key := string(schema.AppendKey(nil, &r.Key))
			if first, seen := firstAt[key]; !seen {
				firstAt[key] = r.Position
			} else if len(repeats) < maxNamed {
				repeats = append(repeats, fmt.Sprintf("%s/%s/%s at positions %d and %d", r.Market, r.Account, r.RequestID, first, r.Position))
			}
		})
	})
	if err != nil || len(repeats) == 0 {
		return err
	}
	return fmt.Errorf("the backup is a true copy and can be restored, but its ledger has decided at least these keys twice: %s; "+
		"homeward market read shows whether an account was charged twice", strings.Join(repeats, ", "))
}
