package index

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// Restore implements ledger.Index. It builds the chain of runs from the start of
// the log, always by the longest sound run that fits, and deletes every other file.
func (x *shardIndex) Restore() (ledger.Restored, error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	names, err := x.store.fs.List(x.dir)
	if err != nil {
		return ledger.Restored{}, err
	}
	slices.SortFunc(names, func(a, b string) int {
		first, _ := parseFileName(a)
		second, _ := parseFileName(b)
		return cmp.Or(cmp.Compare(first.after, second.after), cmp.Compare(second.last, first.last))
	})

	var states [][]byte
	for _, name := range names {
		path := filepath.Join(x.dir, name)
		if s, ok := parseFileName(name); ok && s.after == x.last {
			state, err := x.extend(path, s)
			if err == nil {
				states = append(states, state)
				continue
			} else if !errors.Is(err, errUnsound) {
				return ledger.Restored{}, fmt.Errorf("restoring the index: %w", err)
			}
			x.store.log.Warn("dropping an index run, to rebuild it from the log", "file", path, "reason", err)
		}
		if err := x.store.fs.RemoveAll(path); err != nil {
			return ledger.Restored{}, err
		}
	}
	if len(x.runs) == 0 {
		x.seed = newSeed()
	}
	x.publish()
	x.startMerges()
	return ledger.Restored{Seed: x.seed, Applied: x.last, States: states}, nil
}

// errUnsound blames a run itself. Any other failure, such as a lack of file
// descriptors, is no reason to throw away what may take minutes to rebuild.
var errUnsound = errors.New("the run is unsound")

// extend adds a run to the end of the chain, and returns its state.
func (x *shardIndex) extend(path string, s span) ([]byte, error) {
	r, state, err := openRun(x.store.fs, path)
	if errno, ok := errors.AsType[syscall.Errno](err); ok && errno != syscall.EIO && errno != syscall.EISDIR {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", errUnsound, err)
	}
	if err := x.admit(r, s); err != nil {
		return nil, errors.Join(err, r.file.Close())
	}
	x.runs, x.seed, x.last = append(x.runs, r), r.seed, r.last
	return state, nil
}

// admit checks that a run, whose name gives the span s, can be the next in the chain.
func (x *shardIndex) admit(r *run, s span) error {
	n := len(x.runs)
	if r.shard != x.id || r.span != s || (n > 0 && (r.seed != x.seed || r.tier > x.runs[n-1].tier)) {
		return fmt.Errorf("%w: it does not follow the runs before it", errUnsound)
	}
	if made, err := x.source.made(&r.footer); errors.Is(err, ledger.ErrMending) {
		return fmt.Errorf("%w: it cannot be held against the log: %v", errUnsound, err) // Replaying waits for the log to be mended.
	} else if made || err != nil {
		return err
	}
	return fmt.Errorf("%w: it is ahead of the log, or was made from another", errUnsound)
}

func newSeed() uint64 {
	var b [8]byte
	rand.Read(b[:])
	return binary.LittleEndian.Uint64(b[:])
}
