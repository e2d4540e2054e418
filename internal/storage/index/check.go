package index

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"
)

// check reads a whole run, a chunk at a time, in search of damage. A read that fails counts as damage.
type check struct {
	shard *shardIndex
	run   *run
	at    uint64       // What comes before this offset has been read.
	state *xxh3.Hasher // Of the state so far, which may be too large for one step.
}

func newCheck(x *shardIndex, r *run) *check { return &check{shard: x, run: r} }

func (c *check) done() bool { return c.at == c.run.size() }

// step reads up to len(buf) bytes, and returns false if they are damaged.
func (c *check) step(buf []byte) (sound bool) {
	r, at := c.run, c.at
	read := func(end, unit uint64) bool {
		buf = buf[:min(uint64(len(buf))/unit*unit, end-at)]
		c.at += uint64(len(buf))
		_, err := r.file.ReadAt(buf, int64(at))
		return err == nil
	}
	if at >= r.stateAt() && c.state == nil {
		c.state = xxh3.New()
	}
	switch sumAt := r.footerAt() - wordSize; {
	case at < r.stateAt():
		sound = read(r.stateAt(), r.pageSize)
		for ; sound && len(buf) > 0; buf, at = buf[r.pageSize:], at+r.pageSize {
			_, _, err := r.openPage(buf[:r.pageSize], at/r.pageSize, new(items), noKeys)
			sound = err == nil
		}
		return sound
	case at < sumAt:
		sound = read(sumAt, 1)
		_, _ = c.state.Write(buf)
		return sound
	}
	return read(r.size(), 1) && binary.LittleEndian.Uint64(buf) == r.stateChecksum(c.state) && bytes.Equal(buf[wordSize:], r.encode())
}

// checkRange checks, in one go, the parts of a run that begin from one offset up to another. One begins at the first.
func (r *run) checkRange(from, to uint64) error {
	if from >= to {
		return nil
	}
	c := check{run: r, at: from}
	for buf := make([]byte, min(to-from, uint64(r.store.Tuning.ChunkBytes))+r.pageSize-1); c.at < to; {
		if at := c.at; !c.step(buf) {
			return fmt.Errorf("%s is damaged between bytes %d and %d", r.fileName(), at, c.at)
		}
	}
	return nil
}
