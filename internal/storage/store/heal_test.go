package store

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/background"
	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
)

// patient is a disk on a clock of its own. The model plays its peers.
type patient struct {
	*Disk
	t     *testing.T
	dir   directory
	clock *background.Manual
	m     *model
}

// newPatient returns a closed disk with some history, whose replicas keep every entry.
func newPatient(t *testing.T, seed uint64) *patient {
	p := &patient{t: t, dir: formatted(t), m: newModel(seed, false)}
	age(t, p.dir, p.m)
	p.m.synced()
	p.dir.alone = false
	return p
}

func (p *patient) open() {
	if p.Disk != nil {
		must(p.t, p.Close())
	}
	p.clock = new(background.Manual)
	p.dir.runner = p.clock
	p.Disk = mustOpen(p.t, p.dir)
	p.clock.Advance(time.Second)
}

// fetch gives the disk a copy of each entry that it asks for.
func (p *patient) fetch() {
	for range 10 {
		for _, h := range p.Holes() {
			p.Fill(h.Shard, p.m.now(h.Shard).entries[h.First-1:h.Last])
		}
		p.clock.Advance(time.Second)
	}
}

func (p *patient) expectWhole() {
	p.t.Helper()
	if !p.Verification().Done || p.Incarnation() != 0 || p.Found() != Intact {
		p.t.Fatalf("found %v, verified to %+v, with holes %v and damage %v", p.Found(), p.Verification(), p.Holes(), p.Damage())
	}
	if !readEach(p.t, p.Disk, p.m) {
		p.t.Fatal("an entry is still damaged")
	}
}

// locate returns a long entry from the first half of a shard's log, and where it is stored.
func (p *patient) locate() (e shardlog.Entry, path string, offset int64) {
	entries := p.m.now(shards[0]).entries
	e = entries[slices.IndexFunc(entries, func(e shardlog.Entry) bool { return len(e.Data) > 100 })]
	contents := contentsOf(p.t, p.dir.fs, p.dir.path)
	for _, path := range p.segments() {
		if at := strings.Index(contents[path], string(e.Data)); at >= 0 {
			return e, path, int64(at)
		}
	}
	p.t.Fatalf("entry %d is in no segment", e.Index)
	return
}

func (p *patient) segments() []string { return p.dir.mem().Files(p.dir.join(logName)) }

// fillTo sizes the disk so that the given share of it is in use.
func (p *patient) fillTo(share float64) {
	s := p.Space()
	p.dir.mem().SetCapacity(int64(float64(s.Size-s.Free) / share))
}

func TestDamageIsHealedWhileTheDiskIsOpen(t *testing.T) {
	for name, harm := range map[string]func(fs *memfs.FS, path string, offset int64) error{
		"a flipped bit": func(fs *memfs.FS, path string, offset int64) error { return fs.FlipBit(path, offset, 3) },
		"a bad sector":  func(fs *memfs.FS, path string, offset int64) error { return fs.FailReads(path, offset, 1) },
	} {
		for _, share := range []float64{0.1, 0.999} {
			t.Run(name, func(t *testing.T) {
				p := newPatient(t, 1)
				p.open()
				p.fillTo(share)
				_, path, offset := p.locate()
				must(t, harm(p.dir.mem(), path, offset+50))
				p.clock.Advance(5 * time.Second)
				if p.Verification().Done || len(p.Holes()) == 0 {
					t.Fatalf("verified to %+v, with holes %v and damage %v", p.Verification(), p.Holes(), p.Damage())
				}
				p.fetch()
				p.expectWhole()
				p.dir.mem().SetCapacity(1 << 30)
				p.dir.fs = p.dir.mem().Durable()
				p.open()
				p.expectWhole()
			})
		}
	}
}

// A segment with a bad sector is replaced by a new file. A read had opened the old one.
func TestReadsMoveToTheFileThatReplacesADamagedOne(t *testing.T) {
	p := newPatient(t, 1)
	p.open()
	e, path, offset := p.locate()
	must(t, p.dir.mem().FailReads(path, offset+50, 1))
	_, log := p.Replica(shards[0])
	if _, err := log.Entries(e.Index, e.Index+1, 0); !errors.Is(err, ledger.ErrMending) {
		t.Fatalf("reading the bad entry gave %v", err)
	}
	p.fetch()
	if got, err := log.Entries(e.Index, e.Index+1, 0); err != nil || !sameEntries(got, []shardlog.Entry{e}) {
		t.Fatalf("reading the healed entry gave %v", err)
	}
	p.expectWhole()
}

// Manifests, frames' headers, states, footers and the open tail are hit too. A disk may give up
// only if a footer and a frame go together, which one bit cannot bring about.
func TestABitFlippedAnywhereIsHealed(t *testing.T) {
	for seed := range uint64(60) {
		p, rng := newPatient(t, seed%3), rand.New(rand.NewPCG(seed, 0))
		p.open()
		for range 3 {
			p.Write(p.m.drawGroup(), func(err error) { must(t, err) })
			p.clock.Advance(0)
		}
		segments := p.segments()
		path := segments[rng.IntN(len(segments))]
		data := []byte(contentsOf(p.t, p.dir.fs, p.dir.path)[path])
		offset := []int{somewhere(data, rng), rng.IntN(60), len(data) - 1 - rng.IntN(60)}[seed%3]
		must(t, p.dir.mem().FlipBit(path, int64(offset), 0))
		p.fetch()
		p.expectWhole()
		p.open()
		p.expectWhole()
	}
}

func TestWithNoCopyToBeHadNothingIsGivenUp(t *testing.T) {
	p := newPatient(t, 2)
	p.open()
	bad, path, offset := p.locate()
	must(t, p.dir.mem().FlipBit(path, offset, 0))
	p.open()
	p.Fill(shards[0], []shardlog.Entry{{Point: shardlog.Point{Index: bad.Index, Epoch: bad.Epoch + 1}, Data: []byte("another history")}})
	p.clock.Advance(time.Minute)
	p.open()

	if holes := p.Holes(); !slices.Equal(holes, []Hole{{Shard: shards[0], First: bad.Index, Last: bad.Index}}) || p.Verification().Done {
		t.Fatalf("the holes are %v", holes)
	}
	readEach(t, p.Disk, p.m)
	stored, log := p.Replica(shards[0])
	if _, err := log.Entries(bad.Index, stored.Last+1, 1<<30); !errors.Is(err, ledger.ErrMending) {
		t.Fatalf("reading the bad entry gave %v", err)
	}
	if rest, err := log.Entries(bad.Index+1, stored.Last+1, 1<<30); err != nil || !sameEntries(rest, p.m.now(shards[0]).entries[bad.Index:]) {
		t.Fatalf("reading the entries after it gave %v", err)
	}
}

func TestPowerLossWhileHealingLosesNothing(t *testing.T) {
	damaged := newPatient(t, 3)
	damaged.open()
	_, path, offset := damaged.locate()
	must(t, errors.Join(damaged.Close(), damaged.dir.mem().FailReads(path, offset, 1)))
	for step := 0; ; step++ {
		p := &patient{t: t, dir: crashed(damaged.dir, 100), m: damaged.m}
		p.open()
		p.dir.mem().HaltAfter(step)
		p.fetch()
		if !p.dir.mem().Halted() {
			return
		}
		p.Disk, p.dir.fs = nil, p.dir.mem().PowerCut()
		p.open()
		p.fetch()
		p.expectWhole()
	}
}

// Every sector of every file goes bad in turn, while the node is down.
func TestNoBadSectorKeepsADiskFromOpening(t *testing.T) {
	sound := newPatient(t, 4)
	for path, data := range contentsOf(t, sound.dir.fs, sound.dir.path) {
		for _, offset := range []int{0, len(data) / 2, len(data) - 1} {
			for _, alone := range []bool{false, true} {
				if data == "" {
					continue
				}
				p := &patient{t: t, dir: crashed(sound.dir, 100), m: sound.m}
				p.dir.alone = alone
				must(t, p.dir.mem().FailReads(path, int64(offset), 1))
				for range 2 {
					p.open()
					p.fetch()
				}
				if !p.Verification().Done {
					t.Fatalf("byte %d of %s: verified to %+v, with damage %v", offset, path, p.Verification(), p.Damage())
				}
				for _, id := range shards {
					_, err := readImage(p.Disk, id)
					must(t, err)
				}
				must(t, p.Close())
			}
		}
	}
}

// The newest segment is read at Open, so its damage cannot wait for peers.
func TestARepairKeepsWhatComesBeforeABadSector(t *testing.T) {
	p := &patient{t: t, dir: formatted(t)}
	p.dir.tuning.SegmentBytes = 1 << 20
	p.open()
	for index := range uint64(100) {
		p.Write([]shardlog.Write{{Shard: shards[0], Entries: entry(index+1, 4000)}}, func(err error) { must(t, err) })
		p.clock.Advance(0)
	}
	must(t, errors.Join(p.Close(), p.dir.mem().FailReads(slices.Max(p.segments()), 50*4000, 1)))
	p.open()
	im, err := readImage(p.Disk, shards[0])
	if aside := p.dir.mem().Files(p.dir.aside(1)); err != nil || len(im.entries) < 45 || len(aside) == 0 {
		t.Fatalf("kept %d entries and set aside %v, with error %v", len(im.entries), aside, err)
	}
}

// Only a read through the kernel's cache turns these into EIO, and the scrubber's is direct.
func TestASectorIsHealedWhateverTheDeviceCallsItsFault(t *testing.T) {
	for _, fault := range []error{syscall.ENODATA, syscall.EILSEQ, syscall.EBADMSG} {
		p := newPatient(t, 1)
		p.open()
		_, path, offset := p.locate()
		bad := true
		p.dir.mem().Intercept(func(op memfs.Op) error {
			touches := op.Path == path && op.Offset <= offset && offset < op.Offset+int64(op.Length)
			if op.Kind == memfs.OpRename { // The mended copy replaces the file.
				bad = false
			}
			if bad && touches && op.Kind == memfs.OpRead {
				return fault
			}
			return nil
		})
		p.clock.Advance(10 * time.Second)
		if p.Verification().Done || len(p.Holes()) == 0 {
			t.Fatalf("after %q it is verified to %+v, with the holes %v", fault, p.Verification(), p.Holes())
		}
		p.fetch()
		p.expectWhole()
	}
}

// These errors may pass, so they must not count as damage.
func TestALogIsNoCopyWhileItCannotBeChecked(t *testing.T) {
	for _, fault := range []error{syscall.EACCES, syscall.ETIMEDOUT} {
		p := newPatient(t, 1)
		p.open()
		_, path, _ := p.locate()
		p.dir.mem().Intercept(func(op memfs.Op) error {
			if op.Path == path && op.Kind == memfs.OpOpen {
				return fault
			}
			return nil
		})
		if p.clock.Advance(10 * time.Second); p.Verification().Done {
			t.Error("it still counts as verified")
		}
		if holes := p.Holes(); len(holes) > 0 || p.Damage() != nil {
			t.Errorf("it has the holes %v, and the damage %v", holes, p.Damage())
		}
		p.dir.mem().Intercept(nil)
		p.clock.Advance(10 * time.Second)
		p.expectWhole()
	}
}

func TestASmallFileThatCannotBeOpenedIsDamage(t *testing.T) {
	for _, name := range []string{identityName, markName} {
		p, broken := newPatient(t, 5), true
		p.dir.mem().Intercept(func(op memfs.Op) error {
			if filepath.Base(op.Path) == scratchName && op.Kind == memfs.OpCreate {
				broken = false // It is about to be replaced.
			}
			if broken && op.Kind == memfs.OpOpen && filepath.Base(op.Path) == name {
				return syscall.EIO
			}
			return nil
		})
		if p.open(); p.Found() != Damaged || !readEach(t, p.Disk, p.m) {
			t.Fatalf("%s: found %v", name, p.Found())
		}
	}
}

func TestOldBadFramesCostALaterRepairNothing(t *testing.T) {
	p := newPatient(t, 6)
	p.open()
	_, path, offset := p.locate()
	must(t, p.dir.mem().FailReads(path, offset, 1))
	p.fetch()
	must(t, errors.Join(p.Close(), p.dir.fs.Remove(p.dir.join(markName))))
	if p.open(); p.Found() != Damaged || !readEach(t, p.Disk, p.m) {
		t.Fatalf("found %v", p.Found())
	}
}

// A segment is lost from early in the log, so the rest is set aside and comes back from peers.
func TestARepairNeedsNoRoomForASecondLog(t *testing.T) {
	p := &patient{t: t, dir: formatted(t)}
	p.dir.alone = false
	p.open()
	const entries = 1000
	catchUp := func() {
		stored, _ := p.Replica(shards[0])
		for index := stored.Last + 1; index <= entries; index++ {
			_, err := p.Reclaim()
			must(t, err)
			p.Write([]shardlog.Write{{Shard: shards[0], Entries: entry(index, 4000)}}, func(err error) { must(t, err) })
			p.clock.Advance(time.Millisecond)
		}
	}
	catchUp()
	p.fillTo(0.85)
	must(t, errors.Join(p.Close(), p.dir.fs.Remove(p.segments()[3])))
	p.open()
	aside := len(p.dir.mem().Files(p.dir.join(asideName)))
	if stored, _ := p.Replica(shards[0]); p.Found() != Damaged || stored.Last > entries/10 || aside == 0 {
		t.Fatalf("found %v, with %d entries, and %d files set aside", p.Found(), stored.Last, aside)
	}

	p.dir.mem().SetCapacity(1 << 30)
	if deleted, err := p.Reclaim(); deleted || err != nil {
		t.Fatalf("with room to spare, something that was set aside was deleted, or %v", err)
	}
	p.fillTo(0.85)
	catchUp()
}

func TestRepairsInARowKeepWhatTheFirstSetAside(t *testing.T) {
	p := newPatient(t, 7)
	p.open() // This deletes any segment that is no longer needed, whose loss would call for no repair.
	must(t, errors.Join(p.Close(), p.dir.fs.Remove(p.segments()[1])))
	p.open()
	first := p.dir.mem().Files(p.dir.aside(1))
	for range maxAsides {
		must(t, errors.Join(p.Close(), p.dir.fs.Remove(p.dir.join(markName))))
		p.open()
	}
	if kept := p.dir.mem().Files(p.dir.aside(1)); len(first) == 0 || !slices.Equal(kept, first) {
		t.Fatalf("of %v, only %v are left", first, kept)
	}
}

// Only Open needs these two files. Rot that lay unseen in them until then would make the
// node count as having lost its data, perhaps in two sites after the same power cut.
func TestRotInTheIdentityOrTheMarkFileIsHealed(t *testing.T) {
	for _, name := range []string{identityName, markName} {
		for kind, harm := range map[string]func(fs *memfs.FS, path string) error{
			"a flipped bit": func(fs *memfs.FS, path string) error { return fs.FlipBit(path, 5, 0) },
			"a bad sector":  func(fs *memfs.FS, path string) error { return fs.FailReads(path, 5, 1) },
			"a lost file":   func(fs *memfs.FS, path string) error { return fs.Remove(path) },
		} {
			t.Run(kind+" in "+name, func(t *testing.T) {
				p := newPatient(t, 1)
				p.open()
				for range 3 { // An odd number, or the flips would cancel out.
					must(t, harm(p.dir.mem(), p.dir.join(name)))
					p.clock.Advance(5 * time.Second)
				}
				p.Write(p.m.drawGroup(), func(err error) { must(t, err) })
				p.clock.Advance(time.Second)
				if mark, err := p.dir.readMarkFile(); mark != p.Mark() {
					t.Fatalf("the mark file has %d and error %v, and the log %d", mark, err, p.Mark())
				}
				p.Disk, p.dir.fs = nil, p.dir.mem().PowerCut()
				p.open()
				p.expectWhole()
			})
		}
	}
}

// The next Open reads the zeros after the last frame too, and would find the disk damaged.
// Until then it must not pass for a sound copy.
func TestABadSectorAheadOfTheTailIsFound(t *testing.T) {
	p := newPatient(t, 1)
	p.open()
	p.Write([]shardlog.Write{{Shard: topology.Shard(topology.South, 99), State: []byte("a few bytes")}}, func(err error) { must(t, err) })
	p.clock.Advance(0)
	tail := p.segments()[len(p.segments())-1]
	info, err := p.dir.fs.Stat(tail)
	must(t, err)
	must(t, p.dir.mem().FailReads(tail, info.Size()-1, 1))
	if p.clock.Advance(5 * time.Second); !p.Verification().Done {
		t.Fatalf("not healed: %v", p.Damage())
	}
	p.dir.fs = p.dir.mem().Durable()
	if p.open(); p.Found() != Intact {
		t.Errorf("it was verified, and then found %v", p.Found())
	}
}

// A read takes in some bytes beyond its entry. If a bad sector there failed it, a replica that
// was cut back to just before that sector would be found damaged again at every boot.
func TestAnEntryBesideABadSectorCanBeRead(t *testing.T) {
	p, id := newPatient(t, 1), topology.Shard(topology.South, 99)
	p.open()
	w := shardlog.Write{Shard: id}
	for i, data := range []string{"the first entry", strings.Repeat("the second entry", 100)} {
		w.Entries = append(w.Entries, shardlog.Entry{Point: shardlog.Point{Index: uint64(i + 1), Epoch: 1}, Data: []byte(data)})
	}
	p.Write([]shardlog.Write{w}, func(err error) { must(t, err) })
	p.clock.Advance(0)
	for path, data := range contentsOf(t, p.dir.fs, p.dir.join(logName)) {
		if at := strings.Index(data, "the second entry"); at >= 0 {
			must(t, p.dir.mem().FailReads(path, int64(at/memfs.SectorBytes+1)*memfs.SectorBytes, 1))
		}
	}
	_, log := p.Replica(id)
	if entries, err := log.Entries(1, 3, 1<<20); len(entries) != 1 {
		t.Errorf("read %d entries: %v", len(entries), err)
	}
}

// The healer gives up the whole block around a bad sector. No peer need have an entry that is not committed,
// so if a repair left one there, its replica would stop the node again at every boot.
func TestARepairLeavesNoUncommittedEntryInABadBlock(t *testing.T) {
	p, beside, hit := newPatient(t, 1), topology.Shard(topology.South, 98), topology.Shard(topology.South, 99)
	p.dir.tuning.SegmentBytes = 1 << 20
	p.open()
	first := shardlog.Point{Index: 1, Epoch: 1}
	p.Write([]shardlog.Write{
		{Shard: beside, Entries: []shardlog.Entry{{Point: first, Data: []byte("an entry beside it")}}},
		{Shard: hit, Entries: []shardlog.Entry{{Point: first, Data: []byte(strings.Repeat("the bad entry", 2000))}}},
	}, func(err error) { must(t, err) })
	p.clock.Advance(0)
	p.open() // This finalizes the segment.
	for path, data := range contentsOf(t, p.dir.fs, p.dir.join(logName)) {
		if at := strings.Index(data, "the bad entry"); at >= 0 {
			must(t, p.dir.mem().FailReads(path, int64(at+2*memfs.SectorBytes), 1))
		}
	}
	p.open()
	p.GiveUp(ErrDamaged)
	p.open()
	for _, id := range []topology.ShardID{hit, beside} {
		if stored, _ := p.Replica(id); stored.Last > 0 || !stored.CutBack {
			t.Errorf("%v keeps %d entries in the bad block; cut back: %v", id, stored.Last, stored.CutBack)
		}
	}
}
