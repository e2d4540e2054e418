package index

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// States implements ledger.Index.
func (x *shardIndex) States(use func([]ledger.State) error) error {
	return x.statesThrough(math.MaxUint64, use)
}

// statesThrough lends the states from the log's start to the end of one of the runs.
func (x *shardIndex) statesThrough(entry uint64, use func([]ledger.State) error) error {
	runs, err := x.pinThrough(entry)
	if err != nil {
		return err
	}
	defer releaseAll(runs)
	return use(statesOf(slices.Concat(x.before, runs)))
}

// pinThrough returns the runs that end no later than an entry. They stay open until releaseAll.
func (x *shardIndex) pinThrough(entry uint64) ([]*run, error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	runs := slices.DeleteFunc(slices.Clone(x.runs), func(r *run) bool { return r.last > entry })
	if err := x.pin(runs, ledger.Span{First: 1, Last: entry}); err != nil {
		return nil, err
	}
	return runs, nil
}

func releaseAll(runs []*run) {
	for _, r := range runs {
		r.release()
	}
}

// statesOf is for runs that are in use. One that cannot be read will be rebuilt.
func statesOf(runs []*run) (states []ledger.State) {
	for _, r := range runs {
		states = append(states, r.state(r.markDamaged))
	}
	return states
}

// state returns the run's. Any failure to read it goes through blame.
func (r *run) state(blame func(error) error) ledger.State {
	open := func() func([]byte) error {
		return (&stateReader{run: r, blame: blame, at: r.stateAt(), hash: xxh3.New()}).read
	}
	return ledger.State{Size: int(r.stateSize), Open: open}
}

// uncheckedState is for a run that is not yet in use.
func (r *run) uncheckedState() ledger.State { return r.state(func(err error) error { return err }) }

func (r *run) verifyState() error {
	read, buf := r.uncheckedState().Open(), make([]byte, min(r.stateSize, uint64(r.store.Tuning.ChunkBytes)))
	for left := r.stateSize; ; left -= uint64(len(buf)) {
		buf = buf[:min(left, uint64(len(buf)))]
		if err := read(buf); err != nil || left == uint64(len(buf)) {
			return err
		}
	}
}

// stateReader withholds a state's last bytes unless its checksum is right.
type stateReader struct {
	run   *run
	blame func(error) error
	at    uint64
	hash  *xxh3.Hasher
}

func (s *stateReader) read(p []byte) error {
	r := s.run
	end := r.stateAt() + r.stateSize
	_, err := r.file.ReadAt(p, int64(s.at))
	_, _ = s.hash.Write(p)
	if s.at += uint64(len(p)); err == nil && s.at == end {
		var sum [wordSize]byte
		if _, err = r.file.ReadAt(sum[:], int64(end)); err == nil && binary.LittleEndian.Uint64(sum[:]) != r.stateChecksum(s.hash) {
			err = fmt.Errorf("%w at byte %d", errChecksum, r.stateAt())
		}
	}
	if err != nil {
		return s.blame(err)
	}
	return nil
}

// stateChecksum is checksum for a state that has been written to hash.
func (f *footer) stateChecksum(hash *xxh3.Hasher) uint64 { return hash.Sum64() ^ f.place(f.stateAt()) }

// stateWriter adds a state to a run whose trees are complete.
type stateWriter struct {
	*writer
	hash *xxh3.Hasher
}

func (w stateWriter) add(p []byte) error {
	_, _ = w.hash.Write(p)
	w.stateSize += uint64(len(p))
	size := w.store.Tuning.ChunkBytes
	if len(w.chunk)+len(p) < size {
		w.chunk = append(w.chunk, p...)
		return nil
	}
	// A checkpoint's state is megabytes, so only as much is copied as completes a chunk.
	copied := min(size-len(w.chunk)%size, len(p))
	w.write(append(w.chunk, p[:copied]...))
	w.write(p[copied:])
	w.chunk = w.chunk[:0]
	return w.flush()
}
