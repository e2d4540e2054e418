package backup

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/bits"
	"os"
	"slices"
)

// item is a few words, of which the first is a hash.
type item interface{ [1]uint64 | [4]uint64 }

const wordBytes = 8

// sorter is an external merge sort. Each time that its memory is full it writes a sorted run to a temporary file.
type sorter[T item] struct {
	limit int
	items []T

	spill *os.File
	runs  int64 // Each but the last has limit items.
	err   error
}

func (s *sorter[T]) add(it T) {
	if s.err != nil {
		return
	}
	if s.items = append(s.items, it); len(s.items) == s.limit {
		s.err = s.writeRun()
	}
}

func (s *sorter[T]) sort() {
	slices.SortFunc(s.items, func(a, b T) (order int) {
		for i := 0; i < len(a) && order == 0; i++ {
			order = cmp.Compare(a[i], b[i])
		}
		return order
	})
}

func (s *sorter[T]) writeRun() (err error) {
	if s.spill == nil {
		if s.spill, err = os.CreateTemp("", "homeward-sort-"); err != nil {
			return err
		}
		if err := os.Remove(s.spill.Name()); err != nil { // So that it goes with the process, however that ends.
			return err
		}
	}
	s.sort()
	out := bufio.NewWriterSize(s.spill, bufferBytes)
	for _, it := range s.items {
		for i := range len(it) {
			_, _ = out.Write(binary.LittleEndian.AppendUint64(out.AvailableBuffer(), it[i])) // Flush reports any error.
		}
	}
	s.items, s.runs = s.items[:0], s.runs+1
	return out.Flush()
}

func (s *sorter[T]) close() {
	if s.spill != nil {
		_ = s.spill.Close() // Nothing in it is needed.
	}
}

// each visits every item in order, once. Hashes are spread evenly, so if their range is cut into
// as many parts as there are runs, what all the runs have of one part fits in memory again.
func (s *sorter[T]) each(ctx context.Context, visit func(T)) error {
	var one T
	runBytes := int64(s.limit) * int64(len(one)) * wordBytes
	if s.runs > 0 && s.err == nil {
		s.err = s.writeRun()
	}
	var runs []*bufio.Reader
	for i := range s.runs {
		runs = append(runs, bufio.NewReader(io.NewSectionReader(s.spill, i*runBytes, runBytes)))
	}
	parts := uint64(max(s.runs, 1))
	for part := uint64(0); part < parts && s.err == nil; part++ {
		for _, run := range runs {
			s.err = cmp.Or(s.err, ctx.Err(), s.readPart(run, part, parts))
		}
		s.sort()
		for _, it := range s.items {
			visit(it)
		}
		s.items = s.items[:0]
	}
	if s.err != nil && ctx.Err() == nil {
		return fmt.Errorf("cannot sort the ledger's keys and markets: %w; that takes 8 bytes a record and 32 a market, so set TMPDIR to a folder with room", s.err)
	}
	return ctx.Err()
}

// readPart takes the items of one part off the front of a run.
func (s *sorter[T]) readPart(run *bufio.Reader, part, parts uint64) error {
	for {
		var it T
		next, err := run.Peek(len(it) * wordBytes)
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		for i := range len(it) {
			it[i] = binary.LittleEndian.Uint64(next[i*wordBytes:])
		}
		if its, _ := bits.Mul64(it[0], parts); its != part {
			return nil
		}
		s.items = append(s.items, it)
		_, _ = run.Discard(len(next)) // They are in its buffer.
	}
}
