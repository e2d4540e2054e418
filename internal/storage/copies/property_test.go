package copies_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/copies"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
	"github.com/kestrel-odds/homeward/internal/storage/volume/volumetest"
)

// Only the first of the two shards has entries.
var busy, idle = topology.Shards(1)[0], topology.Shards(1)[1]

// history is one generation's log.
type history struct {
	lineage   []generation.Summary
	epoch     topology.Epoch
	inherited int
	entries   []shardlog.Entry
	since     int64 // When it came into use. Each entry takes a second.
}

func founded(length int) history {
	return history{lineage: []generation.Summary{{Generation: 1}}, epoch: 1}.grown(0, length)
}

// grown keeps some entries, and adds others in the history's epoch.
func (h history) grown(kept, added int) history {
	h.entries = slices.Clone(h.entries[:kept])
	for range added {
		h.entries = append(h.entries, shardlog.Link(h.place(len(h.entries)), h.epoch, nil))
	}
	return h
}

func (h history) salvaged(name topology.Generation, kept, added int) history {
	h.lineage, h.epoch, h.inherited = append(slices.Clone(h.lineage), generation.Summary{Generation: name}), h.epoch+1_000_000+topology.Epoch(name), kept
	h.since += 1000
	return h.grown(kept, added)
}

func (h history) rolledBack(kept, added int) history {
	h.epoch++
	return h.grown(kept, added)
}

// resumed goes on after a successor has been abandoned.
func (h history) resumed(successor history, added int) history {
	h.since = successor.since + 1000
	return h.rolledBack(len(h.entries), added)
}

func (h history) place(index int) shardlog.Place {
	if index == 0 {
		return shardlog.Root
	}
	return h.entries[index-1].Place()
}

// file implements copies.Bytes.
type file struct {
	name    string
	prev    shardlog.Place
	entries []shardlog.Entry
	content []byte

	lost, rotten bool
	refusal      error
}

func (f *file) String() string                      { return f.name }
func (f *file) Size() int64                         { return int64(len(f.content)) }
func (f *file) Open(context.Context) io.ReaderAt    { return f }
func (f *file) All(context.Context) ([]byte, error) { return f.content, f.refusal }

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	if f.refusal != nil {
		return 0, f.refusal
	}
	return bytes.NewReader(f.content).ReadAt(p, offset)
}

func (f *file) has(e shardlog.Entry) bool {
	return slices.ContainsFunc(f.entries, func(own shardlog.Entry) bool { return own.Place() == e.Place() })
}

type store struct {
	copies.Source
	files []*file
	hangs bool
}

func newStore(name string) *store {
	s := &store{Source: copies.Source{Name: name, Cluster: "c", ShardsPerHome: 1, Unread: map[string]error{}}}
	s.List = func(_ context.Context, id topology.ShardID, _ uint64) (list []copies.File, _ error) {
		if s.hangs {
			return nil, context.DeadlineExceeded
		}
		for _, f := range s.files {
			if id == busy && !f.lost {
				list = append(list, copies.Volume(id, copies.HeadOf(f.prev), copies.HeadOf(f.entries[len(f.entries)-1].Place()), f))
			}
		}
		return list, nil
	}
	return s
}

// with adds a file between each two of some indexes.
func (s *store) with(h history, cuts ...int) *store {
	for i, last := range cuts[1:] {
		f := &file{name: fmt.Sprintf("%s/%d.piece", s.Name, len(s.files)), prev: h.place(cuts[i]), entries: h.entries[cuts[i]:last]}
		var content bytes.Buffer
		w := volume.NewWriter(&content, busy, f.prev, false)
		var err error
		for _, e := range f.entries {
			err = errors.Join(err, w.Add(e))
		}
		if err := errors.Join(err, w.Close()); err != nil {
			panic(err)
		}
		f.content, s.files = content.Bytes(), append(s.files, f)
	}
	return s
}

func (s *store) claiming(h history, end int) *store {
	through := time.Unix(h.since+int64(end)+1, 0)
	var inherited shardlog.Place
	if len(h.lineage) > 1 {
		inherited = h.place(h.inherited)
	}
	s.Claims = append(s.Claims, copies.Claim{Shard: busy, End: h.place(end), Inherited: inherited, Through: through, Lineage: h.lineage},
		copies.Claim{Shard: idle, End: shardlog.Root, Through: through, Lineage: h.lineage})
	return s
}

func sourcesOf(stores []*store) (sources []*copies.Source) {
	for _, s := range stores {
		sources = append(sources, &s.Source)
	}
	return sources
}

func restore(stores []*store, givenUp ...string) (log []shardlog.Entry, _ error) {
	set, err := copies.Join(sourcesOf(stores), givenUp)
	if err != nil {
		return nil, err
	}
	for reading := 0; reading < 2 && err == nil; reading++ {
		log = nil
		err = set.EachEntry(context.Background(), func(_ int, e shardlog.Entry) error {
			log = append(log, shardlog.Entry{Point: e.Point, Data: bytes.Clone(e.Data)})
			return nil
		})
	}
	return log, err
}

// salvage adds the stores to a disk that has the first entries of a history.
func salvage(h history, onDisk int, stores []*store, givenUp ...string) ([]shardlog.Entry, error) {
	last := len(h.lineage) - 1
	current := &generation.Plan{Summary: h.lineage[last], Earlier: h.lineage[:last], Registry: &registry.Registry{Cluster: "c"}}
	if last > 0 {
		current.Epoch, current.Shards = h.epoch, []generation.ShardPlan{{Shard: busy, End: h.place(h.inherited)}}
	}
	all, err := copies.ForSalvage(context.Background(), generation.Remains{Current: current, Cluster: generation.Cluster{ShardsPerRegion: 1}}, sourcesOf(stores), givenUp, nil)
	if err != nil {
		return nil, err
	}
	kept := history{entries: slices.Clone(h.entries[:onDisk])}
	has := func(index uint64, hash []byte) bool { return copies.HeadOf(h.place(int(index))).Hash == [16]byte(hash) }
	tail, err := all.Follow(busy, generation.Base{End: h.place(onDisk), Has: has}, func(e shardlog.Entry) error {
		kept.entries = append(kept.entries, shardlog.Entry{Point: e.Point, Data: bytes.Clone(e.Data)})
		return nil
	})
	// A salvage reads them again, to copy them.
	end := uint64(len(kept.entries))
	for kept.entries = kept.entries[:onDisk]; err == nil && uint64(len(kept.entries)) < end; {
		var entries []shardlog.Entry
		entries, err = tail.Entries(uint64(len(kept.entries))+1, end)
		kept.entries = append(kept.entries, entries...)
	}
	if err != nil {
		return nil, err
	}
	return kept.entries, all.Check(&generation.Plan{Shards: []generation.ShardPlan{{Shard: busy, End: kept.place(len(kept.entries))}}})
}

// world is three stores that lag, rot, hang, refuse, lack files and differ in generation.
type world struct {
	*rand.Rand
	newest history
	stores []*store
}

func newWorld(seed uint64) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0))}
	first := founded(5 + w.IntN(20))
	if w.newest = first; w.IntN(2) == 0 {
		w.newest = first.salvaged(2, w.IntN(len(first.entries)+1), 1+w.IntN(12))
	}
	for i := range 3 {
		s := newStore(fmt.Sprint("store", i))
		w.fill(s, first)
		if len(w.newest.lineage) > 1 && (i == 0 || w.IntN(3) > 0) {
			w.fill(s, w.newest)
		}
		w.stores = append(w.stores, s)
	}
	for range w.IntN(12) {
		w.harm()
	}
	return w
}

// fill gives a store some of a history, in files of its own, with a receipt that may be older than the last of them.
func (w *world) fill(s *store, h history) {
	end := h.inherited + 1 + w.IntN(len(h.entries)-h.inherited)
	cuts := []int{0}
	for at := 0; at < end; cuts = append(cuts, at) {
		at = min(at+1+w.IntN(8), end)
	}
	s.with(h, cuts...).claiming(h, max(h.inherited+1, cuts[len(cuts)-1-w.IntN(2)]))
}

func (w *world) harm() {
	which := w.IntN(len(w.stores))
	s := w.stores[which]
	switch f, roll := s.files[w.IntN(len(s.files))], w.IntN(20); {
	case roll < 6:
		f.lost = true
	case roll < 12 && !f.rotten:
		f.content[w.IntN(len(f.content))] ^= 1 << w.IntN(8)
		f.rotten = true
	case roll < 17:
		f.refusal = &fs.PathError{Op: "read", Path: f.name, Err: fs.ErrPermission}
	case roll < 18:
		s.hangs = true
	case which > 0 && len(s.Claims) > 0: // The first store always says which generation is the newest.
		lineage := s.Claims[len(s.Claims)-1].Lineage
		s.Claims, s.Unread[lineage[len(lineage)-1].Generation.String()] = s.Claims[:len(s.Claims)-2], fs.ErrInvalid
	}
}

// listed returns the files that a command can see.
func (w *world) listed() (files []*file) {
	for _, s := range w.stores {
		for _, f := range s.files {
			if !s.hangs && !f.lost {
				files = append(files, f)
			}
		}
	}
	return files
}

func (f *file) sound() bool { return !f.rotten && f.refusal == nil }

// supplied counts the entries of the newest history that can be had with no gap.
func (w *world) supplied(onDisk int) (count int) {
	for count = onDisk; count < len(w.newest.entries); count++ {
		if !slices.ContainsFunc(w.listed(), func(f *file) bool { return f.sound() && f.has(w.newest.entries[count]) }) {
			break
		}
	}
	return count
}

// signsOfMore reports whether anything in sight could be of the newest history beyond some entries, and whether anything is of an earlier one.
func (w *world) signsOfMore(count int) (must, may bool) {
	kept := &file{entries: w.newest.entries[:count]}
	judge := func(end shardlog.Place, ofLeftBehind bool) {
		isKept := slices.ContainsFunc(kept.entries, func(e shardlog.Entry) bool { return e.Place() == end })
		must = must || !isKept && end.Epoch == w.newest.epoch
		may = may || !isKept && ofLeftBehind
	}
	for _, f := range w.listed() {
		judge(f.entries[len(f.entries)-1].Place(), !f.sound())
	}
	for _, s := range w.stores {
		must = must || s.hangs
		if n := len(s.Claims); n > 0 {
			judge(s.Claims[n-2].End, true)
		}
	}
	return must, must || may
}

func namesIn(err error) (names []string) {
	refusal, _ := errors.AsType[copies.Refusal](err)
	for _, d := range refusal {
		names = append(names, d.Name)
	}
	return names
}

func TestAllThatTheSourcesCanSupplyIsKeptOrTheCommandIsRefused(t *testing.T) {
	seeds, refusals, runs := uint64(4000), 0, 0
	if testing.Short() {
		seeds = 400
	}
	for seed := range seeds {
		w, onDisk := newWorld(seed), 0
		command := restore
		if seed%2 == 1 {
			onDisk = w.IntN(len(w.newest.entries) + 1)
			command = func(stores []*store, givenUp ...string) ([]shardlog.Entry, error) {
				return salvage(w.newest, onDisk, stores, givenUp...)
			}
		}
		want := w.newest.entries[:w.supplied(onDisk)]
		must, may := w.signsOfMore(len(want))
		for _, order := range [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
			stores := []*store{w.stores[order[0]], w.stores[order[1]], w.stores[order[2]]}
			got, err := command(stores)
			if runs++; must && err == nil || !may && err != nil {
				t.Fatalf("seed %d, order %v: %d of %d entries can be had, and it ends with %v", seed, order, len(want), len(w.newest.entries), err)
			}
			if err != nil {
				refusals++
				if len(want) < len(w.newest.entries) {
					inTheWay := slices.DeleteFunc(w.listed(), func(f *file) bool { return !f.has(w.newest.entries[len(want)]) })
					if len(inTheWay) > 0 && !slices.ContainsFunc(inTheWay, func(f *file) bool { return strings.Contains(err.Error(), f.name) }) {
						t.Fatalf("seed %d, order %v: it does not name %v: %v", seed, order, inTheWay, err)
					}
				}
				got, err = command(stores, namesIn(err)...)
			}
			if err != nil || !volumetest.Same(got, want) {
				t.Fatalf("seed %d, order %v: it keeps %d entries, and not %d: %v", seed, order, len(got), len(want), err)
			}
		}
	}
	if refusals < runs/10 || refusals > runs*9/10 {
		t.Errorf("%d of %d runs were refused", refusals, runs)
	}
}

func TestAGenerationThatWasInUseLastIsNeverPassedOver(t *testing.T) {
	for seed := range uint64(200) {
		w := &world{Rand: rand.New(rand.NewPCG(seed, 1))}
		first := founded(5 + w.IntN(20))
		abandoned := first.salvaged(2, w.IntN(len(first.entries)+1), 1+w.IntN(12))
		resumed := first.resumed(abandoned, 1+w.IntN(12))
		for i := range 2 {
			s := newStore(fmt.Sprint("store", i))
			w.fill(s, first)
			if w.fill(s, abandoned); i == 0 || w.IntN(2) == 0 {
				s.with(resumed, 0, len(first.entries), len(resumed.entries)).claiming(resumed, len(resumed.entries))
			}
			w.stores = slices.Insert(w.stores, w.IntN(i+1), s)
		}
		if _, err := restore(w.stores); !slices.Equal(namesIn(err), []string{resumed.name(), abandoned.name()}) {
			t.Fatalf("seed %d: a restore got %v", seed, err)
		}
		if _, err := salvage(abandoned, len(abandoned.entries), w.stores); !slices.Equal(namesIn(err), []string{resumed.name()}) {
			t.Fatalf("seed %d: a salvage got %v", seed, err)
		}
		for givenUp, kept := range map[string]history{abandoned.name(): resumed, resumed.name(): abandoned} {
			w.newest = kept
			if got, err := restore(w.stores, givenUp); err != nil || !volumetest.Same(got, kept.entries[:w.supplied(0)]) {
				t.Fatalf("seed %d: without %s it keeps %d entries: %v", seed, givenUp, len(got), err)
			}
		}
	}
}
