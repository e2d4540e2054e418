// Package archivetest is a store in memory that hangs, forgets and lies, for tests and the simulator.
package archivetest

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/kestrel-odds/homeward/internal/storage/archive"
)

// Store implements archive.Store for one goroutine. The same seed and calls give the same faults.
type Store struct {
	Files   map[string][]byte
	Written map[string]int // How often each name has been.

	// Each of these is the share of calls that meet a fault.
	Hangs   float64 // The caller gives up. A write may still land, during any later call.
	Forgets float64 // A write is reported as done, and leaves nothing.
	Spoils  float64 // A write leaves one wrong bit.
	Lies    float64 // A listing leaves a file out, or a read has two wrong bits. One could undo a spoiled write.
	// SparesFiles keeps a spoiled write from replacing a file. The store then never loses what it has held.
	SparesFiles bool
	// SparesSuffix, unless it is empty, keeps writes of the names that end in it from being spoiled.
	SparesSuffix string

	// Gone fails every call, as a bucket does that has been deleted.
	Gone bool
	// BreaksOff has the files that are listed, but whose reads fail until they are written again. So does rot that the server finds.
	BreaksOff map[string]bool

	rand *rand.Rand
	late []func()
}

var errGone = errors.New("there is no such bucket")

// New returns an empty store with no faults.
func New(seed uint64) *Store {
	return &Store{Files: map[string][]byte{}, Written: map[string]int{}, BreaksOff: map[string]bool{}, rand: rand.New(rand.NewPCG(seed, 0))}
}

func (s *Store) meets(share float64) bool { return share > 0 && s.rand.Float64() < share }

func (s *Store) hangs() bool {
	if len(s.late) > 0 && s.meets(0.1) {
		s.late[0]()
		s.late = s.late[1:]
	}
	return s.meets(s.Hangs)
}

// Calm ends the faults, and drops the writes that have yet to land.
func (s *Store) Calm() { s.Hangs, s.Forgets, s.Spoils, s.Lies, s.late = 0, 0, 0, 0, nil }

// Names lists, in order, the files whose names hold a text.
func (s *Store) Names(with string) (names []string) {
	for name := range s.Files {
		if strings.Contains(name, with) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// Rot changes one bit of a file.
func (s *Store) Rot(name string) { s.flip(s.Files[name], 1) }

func (s *Store) flip(content []byte, pattern byte) {
	if len(content) > 0 {
		content[s.rand.IntN(len(content))] ^= bits.RotateLeft8(pattern, s.rand.IntN(8))
	}
}

// List implements archive.Store.
func (s *Store) List(_ context.Context, folder, after string) (list []archive.Object, _ error) {
	if s.Gone {
		return nil, errGone
	} else if s.hangs() {
		return nil, context.DeadlineExceeded
	}
	prefix := strings.TrimPrefix(folder+"/", "/")
	for path, content := range s.Files {
		rest, within := strings.CutPrefix(path, prefix)
		if name, _, deeper := strings.Cut(rest, "/"); within && deeper {
			list = append(list, archive.Object{Name: name, IsFolder: true})
		} else if within && name > after {
			list = append(list, archive.Object{Name: name, Size: int64(len(content))})
		}
	}
	slices.SortFunc(list, func(a, b archive.Object) int { return strings.Compare(a.Name, b.Name) })
	if list = slices.Compact(list); len(list) > 0 && s.meets(s.Lies) {
		i := s.rand.IntN(len(list))
		list = slices.Delete(list, i, i+1)
	}
	return list, nil
}

// Read implements archive.Store.
func (s *Store) Read(_ context.Context, name string, offset, size int64) ([]byte, error) {
	if s.Gone {
		return nil, errGone
	} else if s.BreaksOff[name] {
		return nil, io.ErrUnexpectedEOF
	} else if s.hangs() {
		return nil, context.DeadlineExceeded
	}
	content, ok := s.Files[name]
	if !ok {
		return nil, fs.ErrNotExist
	}
	end := int64(len(content))
	if content = bytes.Clone(content[min(offset, end):min(offset+size, end)]); s.meets(s.Lies) {
		s.flip(content, 0b11)
	}
	return content, nil
}

// Write implements archive.Store.
func (s *Store) Write(_ context.Context, name string, from archive.Content) error {
	if s.Gone {
		return errGone
	}
	content, err := io.ReadAll(from)
	if err != nil {
		return err
	}
	spoiled := s.meets(s.Spoils) && (s.SparesSuffix == "" || !strings.HasSuffix(name, s.SparesSuffix))
	if s.Written[name]++; spoiled {
		s.flip(content, 1)
	}
	land := func() {
		if spared := spoiled && s.SparesFiles && s.Files[name] != nil; !spared {
			s.Files[name] = content
			delete(s.BreaksOff, name)
		}
	}
	if s.hangs() {
		s.late = append(s.late, land)
		return context.DeadlineExceeded
	}
	if !s.meets(s.Forgets) {
		land()
	}
	return nil
}
