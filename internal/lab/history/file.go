package history

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"time"
)

// A file is the magic line and then blocks: a kind, a length, the bytes, and a
// checksum of all three. The last block says when the history began and how
// many blocks came before, so a file that lost any is never taken for whole.
const magic = "homeward history 4\n"

// magicBeforeStops begins a file that is laid out the same, by a load that knew no Record.BeginsStop or Record.EndsStop.
const magicBeforeStops = "homeward history 3\n"

const (
	blockEntries = iota + 1
	blockFault
	blockEnd
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	// ErrDamaged is also what a file gives while it is still being copied.
	ErrDamaged = errors.New("the history is damaged or cut short: copy it again from the machine that ran the load")
)

// Save writes the history to a file.
func (h *History) Save(path string) error {
	f, err := os.Create(path)
	if err != nil {
		return fmt.Errorf("save the history: %w", err)
	}
	if err := errors.Join(h.write(f), f.Close()); err != nil {
		return fmt.Errorf("save the history: %w", err)
	}
	return nil
}

func (h *History) write(to io.Writer) error {
	w := bufio.NewWriter(to) // It keeps its first error for Flush.
	if h.BeforeStops {
		w.WriteString(magicBeforeStops)
	} else {
		w.WriteString(magic)
	}
	chunks, faults := h.Chunks(), h.Faults()
	for _, c := range chunks {
		writeBlock(w, blockEntries, c.packed)
	}
	for _, f := range faults {
		b := appendString(appendString(nil, f.Action), f.Target)
		writeBlock(w, blockFault, appendNumbers(b, uint64(f.Began), uint64(f.InForce)))
	}
	writeBlock(w, blockEnd, appendNumbers(nil, uint64(h.start.UnixNano()), uint64(len(chunks)+len(faults))))
	return w.Flush()
}

func writeBlock(w *bufio.Writer, kind byte, body []byte) {
	head := binary.LittleEndian.AppendUint32([]byte{kind}, uint32(len(body)))
	w.Write(head)
	w.Write(body)
	w.Write(binary.LittleEndian.AppendUint32(nil, checksum(head, body)))
}

func checksum(head, body []byte) uint32 {
	return crc32.Update(crc32.Checksum(head, castagnoli), castagnoli, body)
}

// Load reads a history that Save wrote.
func Load(path string) (*History, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("load the history: %w", err)
	}
	defer f.Close()
	h, err := read(bufio.NewReader(f))
	if err != nil {
		return nil, fmt.Errorf("load %s: %w", path, err)
	}
	return h, nil
}

func read(from io.Reader) (*History, error) {
	var first [len(magic)]byte
	n, _ := io.ReadFull(from, first[:])
	h := &History{BeforeStops: string(first[:]) == magicBeforeStops}
	if !h.BeforeStops && string(first[:n]) != magic[:n] { // If it ends here, the first block is found missing.
		return nil, errors.New("this is not a history in a format that this version knows: write one with homeward load")
	}
	for blocks := uint64(0); ; blocks++ {
		kind, body, err := readBlock(from)
		if err != nil {
			return nil, err
		}
		r := reader{b: body}
		switch kind {
		case blockEntries:
			for e := new(Entry); len(r.b) > 0; {
				r.entry(e)
			}
			h.full = append(h.full, Chunk{body})
		case blockFault:
			h.faults = append(h.faults, Fault{r.string(), r.string(), time.Duration(r.number()), time.Duration(r.number())})
		case blockEnd:
			h.start = time.Unix(0, int64(r.number()))
			if r.number() != blocks || r.broken {
				return nil, ErrDamaged
			}
			return h, nil
		default:
			r.fail()
		}
		if r.broken {
			return nil, ErrDamaged
		}
	}
}

func readBlock(from io.Reader) (kind byte, body []byte, err error) {
	var head [5]byte
	if _, err := io.ReadFull(from, head[:]); err != nil {
		return 0, nil, fmt.Errorf("%w (%w)", ErrDamaged, err)
	}
	size := binary.LittleEndian.Uint32(head[1:])
	if size > chunkBytes {
		return 0, nil, ErrDamaged
	}
	rest := make([]byte, size+crc32.Size)
	if _, err := io.ReadFull(from, rest); err != nil {
		return 0, nil, fmt.Errorf("%w (%w)", ErrDamaged, err)
	}
	if checksum(head[:], rest[:size]) != binary.LittleEndian.Uint32(rest[size:]) {
		return 0, nil, ErrDamaged
	}
	return head[0], rest[:size], nil
}
