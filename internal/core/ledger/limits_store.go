package ledger

import (
	"unsafe"

	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/keyed"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// limitStore holds the limits of all of a shard's accounts, with no pointer. Each account's are side by side, so a debit that
// meets three has one or two more cache misses. An account without limits has no place here, and none is ever looked up for it.
//
// Each chunk has runs of one length. When an account gains a limit its run moves, and the next run of the old length takes its place.
type limitStore struct {
	chunks  []limitChunk
	filling [maxLimitRun + 1]int      // By length: one more than the newest chunk.
	free    [maxLimitRun + 1]limitRun // By length. Each free run's first amount is the next one.
}

type limitChunk struct {
	runs   []limit
	length int // Of each.
}

// limitRun is one more than a run's chunk, and then its place there. Zero is none.
type limitRun uint32

const (
	maxLimitRun    = 2 * schema.MaxLimits // Each may have a rise.
	limitChunkBits = 10
)

func (s *limitStore) at(run limitRun) limits {
	c := &s.chunks[run>>limitChunkBits-1]
	return c.runs[run%(1<<limitChunkBits):][:c.length:c.length]
}

// of returns an account's limits, which may be changed in place.
func (s *limitStore) of(a *account) limits {
	if a.limitRun == 0 {
		return nil
	}
	return s.at(a.limitRun)
}

// put makes ls an account's limits. They are what of returned, or else share no memory with the store.
func (s *limitStore) put(a *account, ls limits) {
	if old := s.of(a); len(ls) != len(old) {
		if len(old) > 0 {
			old[0].amount, s.free[len(old)] = int64(s.free[len(old)]), a.limitRun
		}
		a.limitRun = s.take(len(ls))
	}
	copy(s.of(a), ls)
}

func (s *limitStore) take(length int) limitRun {
	if length == 0 {
		return 0
	}
	if run := s.free[length]; run != 0 {
		s.free[length] = limitRun(s.at(run)[0].amount)
		return run
	}
	if n := s.filling[length]; n == 0 || len(s.chunks[n-1].runs)+length > 1<<limitChunkBits {
		s.chunks = append(s.chunks, limitChunk{make([]limit, 0, 1<<limitChunkBits), length})
		s.filling[length] = len(s.chunks)
	}
	c := &s.chunks[s.filling[length]-1]
	place := len(c.runs)
	c.runs = c.runs[:place+length]
	return limitRun(s.filling[length]<<limitChunkBits | place)
}

func (ls limits) prefetch(p *keyed.Prefetcher) {
	for i := range ls {
		p.Add((*byte)(unsafe.Pointer(&ls[i].used)))
	}
}

// A checkpoint has them as they are in memory.
//
//	limits = count (bits amount used)+

func (ls limits) append(b []byte) []byte {
	b = wire.Uint(b, len(ls))
	for _, l := range ls {
		b = wire.Uint(wire.Uint(wire.Uint(b, l.bits), l.amount), zigzag(l.used))
	}
	return b
}

// readLimits appends to ls, which is empty.
func readLimits(r *wire.Reader, ls limits) limits {
	var last uint64
	for range r.UintUpTo(uint64(maxLimitRun)) {
		l := limit{bits: r.Uint(), amount: schema.ReadAmount(r), used: int64(unzigzag(r.Uint()))}
		if l.kind() == 0 || l.period() == 0 || l.name() <= last || l.isRise() && l.name() != last|riseBit {
			r.Fail()
			return nil
		}
		ls, last = append(ls, l), l.name()
	}
	return ls
}
