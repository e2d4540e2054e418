package index

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/kestrel-odds/homeward/internal/ledger"
)

// Restore implements ledger.Index. It builds the chain of runs from the start of
// the log, always by the longest sound run that fits, and deletes every other file.
func (x *shardIndex) Restore() (ledger.Restored, error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	files, err := os.ReadDir(x.dir)
	if err != nil {
		return ledger.Restored{}, err
	}
	slices.SortFunc(files, func(a, b os.DirEntry) int {
		first, _ := parseFileName(a.Name())
		second, _ := parseFileName(b.Name())
		return cmp.Or(cmp.Compare(first.after, second.after), cmp.Compare(second.last, first.last))
	})

	var states [][]byte
	for _, file := range files {
		path := filepath.Join(x.dir, file.Name())
		if s, ok := parseFileName(file.Name()); ok && s.after == x.last {
			state, err := x.extend(path, s)
			if err == nil {
				states = append(states, state)
				continue
			}
			x.store.log.Warn("dropping a damaged index run, to rebuild it from the log", "file", path, "reason", err)
		}
		if err := os.RemoveAll(path); err != nil {
			return ledger.Restored{}, err
		}
	}
	if len(x.runs) == 0 {
		x.seed = newSeed()
	}
	x.startMerges()
	return ledger.Restored{Seed: x.seed, Applied: x.last, States: states}, nil
}

// extend adds a run to the end of the chain, and returns its state.
func (x *shardIndex) extend(path string, s span) ([]byte, error) {
	r, state, err := openRun(path)
	if err != nil {
		return nil, err
	}
	n := len(x.runs)
	if r.shard != x.id || r.span != s || (n > 0 && (r.seed != x.seed || r.tier > x.runs[n-1].tier)) {
		return nil, errors.Join(errors.New("it does not follow the runs before it"), r.file.Close())
	}
	x.runs, x.seed, x.last = append(x.runs, r), r.seed, r.last
	return state, nil
}

func newSeed() uint64 {
	var b [8]byte
	rand.Read(b[:])
	return binary.LittleEndian.Uint64(b[:])
}
