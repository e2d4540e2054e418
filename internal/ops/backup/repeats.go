package backup

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"io"
	"math/bits"
	"os"
	"slices"
	"strings"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

const (
	// defaultKeysInMemory bounds the memory of the search for repeated keys, at 128 MiB of hashes.
	defaultKeysInMemory = 1 << 24
	// maxSuspects bounds how many repeated hashes are looked into. A trillion keys have 27,000 by chance.
	maxSuspects = 1 << 20
	// maxNamed bounds how many repeated keys an error names.
	maxNamed  = 100
	hashBytes = 8
)

// keySorter finds the hashes that more than one record's key has. It is an external merge sort: each
// time that its memory is full it writes a sorted run to a temporary file, which takes 8 bytes a record.
type keySorter struct {
	seed   maphash.Seed
	limit  int
	hashes []uint64

	spill *os.File
	runs  int64 // Each has limit hashes.
	err   error
}

func newKeySorter(inMemory int) *keySorter {
	return &keySorter{seed: maphash.MakeSeed(), limit: inMemory}
}

// hash returns false for the registry's records, which are of each cluster that the ledger was restored from.
// It does so for debits and credits too, whose keys may repeat after a salvage. Package books holds those against the markets.
func (s *keySorter) hash(r *ledger.Record) (uint64, bool) {
	return maphash.Comparable(s.seed, r.Key), r.Market != registry.Market && r.Kind() <= ledger.KindCashier
}

func (s *keySorter) add(r *ledger.Record) {
	if hash, ok := s.hash(r); ok && s.err == nil {
		if s.hashes = append(s.hashes, hash); len(s.hashes) == s.limit {
			s.err = s.writeRun()
		}
	}
}

func (s *keySorter) writeRun() (err error) {
	if s.spill == nil {
		if s.spill, err = os.CreateTemp("", "homeward-keys-"); err != nil {
			return err
		}
		if err := os.Remove(s.spill.Name()); err != nil { // So that it goes with the process, however that ends.
			return err
		}
	}
	slices.Sort(s.hashes)
	out := bufio.NewWriterSize(s.spill, bufferBytes)
	for _, hash := range s.hashes {
		_, _ = out.Write(binary.LittleEndian.AppendUint64(out.AvailableBuffer(), hash)) // Flush reports any error.
	}
	s.hashes, s.runs = s.hashes[:0], s.runs+1
	return out.Flush()
}

func (s *keySorter) close() {
	if s.spill != nil {
		_ = s.spill.Close() // Nothing in it is needed.
	}
}

// repeated merges the runs. Hashes are spread evenly, so if their range is cut into as
// many parts as there are runs, what all the runs have of one part fits in memory again.
func (s *keySorter) repeated(ctx context.Context) (map[uint64]bool, error) {
	runBytes := int64(s.limit) * hashBytes
	if s.runs > 0 && s.err == nil {
		s.err = s.writeRun()
	}
	var runs []*bufio.Reader
	for i := range s.runs {
		runs = append(runs, bufio.NewReader(io.NewSectionReader(s.spill, i*runBytes, runBytes)))
	}
	found, parts := map[uint64]bool{}, uint64(max(s.runs, 1))
	for part := uint64(0); part < parts && s.err == nil; part++ {
		for _, run := range runs {
			s.err = cmp.Or(s.err, ctx.Err(), s.readPart(run, part, parts))
		}
		slices.Sort(s.hashes)
		for i := 1; i < len(s.hashes) && len(found) < maxSuspects; i++ {
			if s.hashes[i] == s.hashes[i-1] {
				found[s.hashes[i]] = true
			}
		}
		s.hashes = s.hashes[:0]
	}
	if s.err != nil && ctx.Err() == nil {
		return nil, fmt.Errorf("cannot look for keys that were decided twice: %w; that takes %d bytes a record, so set TMPDIR to a folder with room", s.err, hashBytes)
	}
	return found, ctx.Err()
}

// readPart takes the hashes of one part off the front of a run.
func (s *keySorter) readPart(run *bufio.Reader, part, parts uint64) error {
	for {
		next, err := run.Peek(hashBytes)
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		hash := binary.LittleEndian.Uint64(next)
		if its, _ := bits.Mul64(hash, parts); its != part {
			return nil
		}
		s.hashes = append(s.hashes, hash)
		_, _ = run.Discard(hashBytes) // They are in its buffer.
	}
}

// checkKeys fails if some key has two records, which means that a bet may have been charged twice.
// Only if two hashes are the same does it read the backup again, to compare the keys themselves.
func (c *ledgerCopy) checkKeys(ctx context.Context, keys *keySorter) error {
	suspects, err := keys.repeated(ctx)
	if err != nil || len(suspects) == 0 {
		return err
	}
	firstAt := map[string]uint64{}
	var repeats []string
	err = c.eachEntry(ctx, func(_ int, e shard.Entry) error {
		return scan(e, func(r *ledger.Record) {
			if hash, ok := keys.hash(r); !ok || !suspects[hash] {
				return
			}
			key := string(ledger.AppendKey(nil, &r.Key))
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
