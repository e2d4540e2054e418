package store

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/background"
	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
	"github.com/kestrel-odds/homeward/internal/storage/shelf"
	"github.com/kestrel-odds/homeward/internal/storage/volume/volumetest"
)

// packer is a disk with a busy shard and a quiet one, whose entries are committed as they are written.
type packer struct {
	*Disk
	t      *testing.T
	dir    directory
	tasks  *background.Manual
	logs   []*volumetest.Log
	synced []uint64 // Of each log.
}

func newPacker(t *testing.T, change ...func(*Options)) *packer {
	rng := rand.New(rand.NewPCG(1, 2))
	o := Options{
		FS: memfs.New(rng), Random: rng.Uint64, Tuning: Tuning{SegmentBytes: 2 << 10, PreallocateBytes: 512},
		Volumes: shelf.Tuning{VolumeBytes: 6 << 10, PieceBytes: 1 << 10, BlockBytes: 512, StepBytes: 2 << 10},
	}
	for _, f := range change {
		f(&o)
	}
	p := &packer{t: t, dir: o.at("/data"), logs: []*volumetest.Log{volumetest.NewLog(shards[0], 1), volumetest.NewLog(shards[1], 1)}, synced: make([]uint64, 2)}
	must(t, p.dir.format(self))
	p.open()
	return p
}

func (p *packer) open() {
	p.t.Helper()
	p.tasks = new(background.Manual)
	p.dir.runner = p.tasks
	var err error
	p.Disk, err = p.dir.open(self)
	must(p.t, err)
}

// store writes the entries of a log that the disk lacks, and commits them.
func (p *packer) store(i int) {
	log := p.logs[i]
	stored, _ := p.Replica(log.Shard)
	w, last := shard.Restored(log.Shard, log.End()), log.End().Index
	w.Entries = log.Entries[stored.Last:]
	p.Write([]shardlog.Write{w}, func(err error) {
		if err == nil {
			p.synced[i] = last
		}
	})
	p.tasks.Advance(100 * time.Millisecond)
}

func (p *packer) grow(rounds int) {
	for round := range rounds {
		p.logs[0].Grow(4)
		if p.store(0); round%4 == 0 {
			p.logs[1].Grow(1)
			p.store(1)
		}
	}
}

func (p *packer) settle() { p.tasks.Advance(5 * time.Second) }

// heal plays the peers.
func (p *packer) heal() {
	for range 12 {
		if p.settle(); p.Verification().Done {
			return
		}
		for _, h := range p.Holes() {
			p.Fill(h.Shard, p.logs[slices.Index(shards, h.Shard)].Entries[h.First-1:h.Last])
		}
	}
	p.settle()
}

func (p *packer) files(folder string) []string { return p.dir.mem().Files(p.dir.join(folder)) }

// volumes returns the contents of each, and leaves out the pieces.
func (p *packer) volumes() map[string]string {
	all := contentsOf(p.t, p.dir.fs, p.dir.join(volumesName))
	maps.DeleteFunc(all, func(path, _ string) bool { return !strings.HasSuffix(path, ".volume") })
	return all
}

// expectPrefixes returns how much of each log the disk has.
func (p *packer) expectPrefixes() (lasts []uint64) {
	p.t.Helper()
	for _, log := range p.logs {
		stored, reader := p.Replica(log.Shard)
		if lasts = append(lasts, stored.Last); stored.Last == 0 {
			continue
		}
		got, err := reader.Entries(1, stored.Last+1, math.MaxInt)
		if must(p.t, err); stored.Base.Index != 0 || !volumetest.Same(got, log.Entries[:stored.Last]) {
			p.t.Fatalf("%v runs from %d to %d, and %d entries were read", log.Shard, stored.Base.Index, stored.Last, len(got))
		}
	}
	return lasts
}

func (p *packer) expectSynced() {
	p.t.Helper()
	if lasts := p.expectPrefixes(); lasts[0] < p.synced[0] || lasts[1] < p.synced[1] {
		p.t.Fatalf("the logs end at %v, and were synced through %v", lasts, p.synced)
	}
}

// expectTidy brings the disk up to date, and requires it to have just the given volumes, and few segments.
func (p *packer) expectTidy(volumes map[string]string) {
	p.t.Helper()
	p.store(0)
	p.store(1)
	p.settle()
	p.expectSynced()
	if got := p.volumes(); !maps.Equal(got, volumes) || !p.Verification().Done || len(p.files(logName)) > 8 {
		p.t.Fatalf("it has %v and %v, and should have %v; %+v", p.files(volumesName), p.files(logName), slices.Sorted(maps.Keys(volumes)), p.Verification())
	}
}

func TestReplicasMakeTheSameVolumesAndFreeTheirSegments(t *testing.T) {
	live := newPacker(t)
	live.grow(100)
	live.settle()
	want := live.volumes()
	if live.expectTidy(want); len(want) < 8 || live.identity.Load().Format != formatWithVolumes {
		t.Fatalf("it has %d volumes, and format %d", len(want), live.identity.Load().Format)
	}

	// This one packs nothing until it is opened again, as if by a later release.
	upgraded := newPacker(t, func(o *Options) { o.Tuning.SegmentBytes = 5 << 10 })
	upgraded.shelf.Close()
	upgraded.grow(100)
	must(t, upgraded.Close())
	upgraded.open()
	upgraded.expectTidy(want)
}

func TestAQuietShardKeepsOnePieceAndNoSegment(t *testing.T) {
	p := newPacker(t, func(o *Options) { o.Volumes.PieceBytes, o.Volumes.VolumeBytes = 0, 0 })
	for range 20 {
		p.logs[1].Now += 24 * time.Hour
		p.grow(4)
	}
	if p.settle(); len(p.files(volumesName)) != 2 || len(p.files(logName)) > 6 {
		t.Errorf("it has %v and %v", p.files(volumesName), p.files(logName))
	}
}

func TestADayEndsAVolumeOnANodeThatFillsNoSegment(t *testing.T) {
	p := newPacker(t, func(o *Options) { o.Tuning, o.Volumes = Tuning{}, shelf.Tuning{} })
	p.logs[0].Grow(10_000)
	p.logs[0].Now += 24 * time.Hour
	p.grow(1)
	p.tasks.Advance(time.Hour + time.Second)
	if got := p.files(volumesName); len(got) != 1 || filepath.Base(got[0]) != "0000000000000-0000000010000.volume" {
		t.Errorf("it has %v", got)
	}
	p.expectSynced()
}

func TestOnlyWhatIsSavedAsCommittedIsPacked(t *testing.T) {
	p := newPacker(t)
	quiet := volumetest.NewLog(shards[2], 1)
	p.Write([]shardlog.Write{{Shard: quiet.Shard, Entries: quiet.Grow(3)}}, func(error) {})
	p.grow(30)
	if stale := p.StaleCommits(); p.log.Packed(quiet.Shard) != 0 || !slices.Equal(stale, []Hole{{Shard: quiet.Shard, First: 1, Last: 3}}) {
		t.Fatalf("it is packed through %d, and stale are %v", p.log.Packed(quiet.Shard), stale)
	}
	p.Write([]shardlog.Write{shard.Restored(quiet.Shard, quiet.End())}, func(error) {})
	if p.settle(); p.log.Packed(quiet.Shard) != 3 || p.StaleCommits() != nil {
		t.Errorf("it is packed through %d, and stale are %v", p.log.Packed(quiet.Shard), p.StaleCommits())
	}
}

func TestAWitnessMakesNoVolumes(t *testing.T) {
	p := newPacker(t)
	witness := self
	witness.Node, p.dir.path = topology.Node(topology.Witness, 1), "/witness"
	var err error
	p.Disk, err = p.dir.open(witness)
	must(t, err)
	if p.grow(30); len(p.files(volumesName)) > 0 {
		t.Errorf("it has %v", p.files(volumesName))
	}
}

// atEveryChange plays a story once for each operation in it that changes the disk, and has strike stand in for that one.
func atEveryChange(t *testing.T, begin func() *packer, story func(*packer), strike func(*packer, memfs.Op) error, after func(*packer)) {
	stride := 1
	if testing.Short() {
		stride = 7
	}
	for target, struck := 0, true; struck; target += stride {
		p, count := begin(), 0
		struck = false
		p.dir.mem().Intercept(func(op memfs.Op) error {
			if !op.Kind.Changes() {
				return nil
			} else if count++; count-1 != target {
				return nil
			}
			struck = true
			return strike(p, op)
		})
		story(p)
		p.dir.mem().Intercept(nil)
		if !t.Run(fmt.Sprint(target), func(t *testing.T) { p.t = t; after(p) }) {
			return
		}
	}
}

// crashAtEveryChange requires that what any crash in a story leaves is intact, and that check passes on it.
func crashAtEveryChange(t *testing.T, begin func() *packer, story, check func(*packer)) {
	halt := func(p *packer, _ memfs.Op) error {
		p.dir.mem().Halt()
		return nil
	}
	atEveryChange(t, begin, story, halt, func(p *packer) {
		for _, remains := range []directory{crashed(p.dir, 0), crashed(p.dir, 50), killed(p.dir)} {
			next := *p
			next.dir, next.synced = remains, slices.Clone(p.synced)
			next.open()
			next.dir = crashed(next.dir, 50) // What Open has cleared away must not have been needed either.
			if next.open(); next.Found() != Intact || next.HasSetAside() {
				p.t.Fatalf("it is %v, and has set aside %v", next.Found(), next.files(asideName))
			}
			check(&next)
		}
	})
}

const storyRounds = 24

func TestACrashAtAnyStepOfPackingLosesNothing(t *testing.T) {
	sound := newPacker(t)
	sound.grow(storyRounds)
	sound.settle()
	crashAtEveryChange(t, func() *packer { return newPacker(t) }, func(p *packer) { p.grow(storyRounds) }, func(p *packer) {
		p.expectSynced()
		p.expectTidy(sound.volumes())
	})
}

func TestAFailureAtAnyStepOfPackingOnlyDelaysIt(t *testing.T) {
	sound := newPacker(t)
	sound.grow(storyRounds)
	sound.settle()
	fail := func(_ *packer, op memfs.Op) error {
		if strings.Contains(op.Path, volumesName) {
			return syscall.EIO
		}
		return nil
	}
	atEveryChange(t, func() *packer { return newPacker(t) }, func(p *packer) { p.grow(storyRounds) }, fail, func(p *packer) {
		p.expectTidy(sound.volumes())
		p.dir = crashed(p.dir, 0)
		p.open()
		p.expectTidy(sound.volumes())
	})
}

func TestAVolumeThatDoesNotReadBackFreesNothing(t *testing.T) {
	p := newPacker(t)
	p.dir.mem().Intercept(func(op memfs.Op) error {
		if op.Kind == memfs.OpOpen && strings.HasSuffix(op.Path, "next.tmp") {
			must(t, p.dir.mem().FlipBitUnderCache(op.Path, 40, 0))
		}
		return nil
	})
	if p.grow(storyRounds); p.log.Packed(shards[0]) != 0 {
		t.Errorf("it relies on %v", p.files(volumesName))
	}
}

func packed(t *testing.T) *packer {
	p := newPacker(t)
	p.grow(40)
	p.settle()
	return p
}

func TestACrashAtAnyStepOfMendingLosesNothingMore(t *testing.T) {
	want := packed(t).volumes()
	damaged := func() *packer {
		p := packed(t)
		paths := p.files(volumesName)
		must(t, errors.Join(p.Close(), p.dir.fs.Remove(paths[0]), p.dir.mem().FlipBit(paths[2], 700, 1)))
		p.open()
		return p
	}
	crashAtEveryChange(t, damaged, (*packer).heal, func(p *packer) {
		p.heal()
		p.expectTidy(want)
	})
}

func TestDamageToVolumesIsFoundAndMended(t *testing.T) {
	other := newPacker(t)
	other.logs[0].Now += time.Second // The same points, with other hashes.
	other.grow(40)
	for name, harm := range map[string]func(p *packer, paths []string) error{
		"a bit":                 func(p *packer, paths []string) error { return p.dir.mem().FlipBit(paths[1], 900, 3) },
		"a bit under the cache": func(p *packer, paths []string) error { return p.dir.mem().FlipBitUnderCache(paths[1], 900, 3) },
		"a sector":              func(p *packer, paths []string) error { return p.dir.mem().FailReads(paths[0], 1100, 1) },
		"a piece":               func(p *packer, paths []string) error { return p.dir.mem().FailReads(paths[len(paths)-1], 0, 1<<20) },
		"a file":                func(p *packer, paths []string) error { return p.dir.fs.Remove(paths[1]) },
		"every file":            func(p *packer, _ []string) error { return p.dir.fs.RemoveAll(p.dir.join(volumesName)) },
		"a file under another's name": func(p *packer, paths []string) error {
			return p.dir.fs.Rename(paths[1], paths[0])
		},
		"another ledger's file": func(p *packer, paths []string) error {
			putFile(t, p.dir.fs, paths[1], []byte(other.volumes()[paths[1]]))
			return nil
		},
	} {
		for _, closed := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", closed), func(t *testing.T) {
				p := packed(t)
				want := p.volumes()
				if must(t, harm(p, p.files(volumesName))); closed {
					must(t, p.Close())
					p.open()
				}
				p.tasks.Advance(40 * time.Second)
				holes := p.Holes()
				if v := p.Verification(); len(holes) == 0 || v.Done || !v.LastingHoles {
					t.Fatalf("the holes are %v; %+v", holes, v)
				}
				_, log := p.Replica(holes[0].Shard)
				if _, err := log.Entries(holes[0].First, holes[0].First+1, 0); !errors.Is(err, ledger.ErrMending) {
					t.Fatalf("a hole reads as %v", err)
				}
				p.Fill(shards[0], other.logs[0].Entries)
				p.heal()
				p.expectTidy(want)
			})
		}
	}
}

func TestARepairOfTheLogKeepsWhatVolumesHold(t *testing.T) {
	for name, harm := range map[string]func(p *packer) error{
		"the identity":        func(p *packer) error { return p.dir.fs.Remove(p.dir.join(identityName)) },
		"the newest manifest": func(p *packer) error { return p.dir.mem().FlipBit(slices.Max(p.files(logName)), 20, 0) },
		"the oldest frames": func(p *packer) error {
			p.GiveUp(ErrDamaged)
			return p.dir.mem().FailReads(slices.Min(p.files(logName)), 512, 1)
		},
		"the oldest frames and the mark": func(p *packer) error {
			return errors.Join(p.dir.fs.Remove(p.dir.join(markName)), p.dir.mem().FlipBit(slices.Min(p.files(logName)), 512, 1))
		},
	} {
		for rounds := 40; rounds < 48; rounds++ {
			t.Run(fmt.Sprint(name, " ", rounds), func(t *testing.T) {
				p := newPacker(t, func(o *Options) { o.Tuning.SegmentBytes = 6 << 10 })
				p.grow(rounds)
				p.settle()
				want := p.volumes()
				must(t, errors.Join(harm(p), p.Close()))
				p.open()
				p.heal()
				if lasts := p.expectPrefixes(); p.Found() == Intact || lasts[0] < p.synced[0]/4 || lasts[1] == 0 {
					t.Fatalf("it is %v, and has %v of %v", p.Found(), lasts, p.synced)
				}
				p.expectTidy(want)
			})
		}
	}
}

func TestVolumesThatHaveLostTheirLogAreSetAside(t *testing.T) {
	p := packed(t)
	want, count := p.volumes(), len(p.files(volumesName))
	must(t, errors.Join(p.Close(), p.dir.fs.RemoveAll(p.dir.join(logName))))
	if p.open(); len(p.files(asideName)) != count || len(p.files(volumesName)) != 0 {
		t.Fatalf("it has set aside %v", p.files(asideName))
	}
	p.expectTidy(want)
}

func TestPackingWaitsForRoomAndThenMakesMore(t *testing.T) {
	p := newPacker(t)
	p.shelf.Close()
	p.grow(400)
	must(t, p.Close())
	p.open()
	leave := func(share float64) {
		used := p.Space().Size - p.Space().Free
		p.dir.mem().SetCapacity(int64(float64(used) / (1 - share)))
		p.settle()
	}
	p.dir.mem().SetCapacity(1 << 30)
	if leave(0.08); len(p.files(volumesName)) > 0 || p.Failure() != nil {
		t.Fatalf("deep in its reserve it wrote %v; %v", p.files(volumesName), p.Failure())
	}
	if leave(0.099); p.Space().NearlyFull() {
		t.Errorf("a disk that was only just full has %+v", p.Space())
	}
	p.expectSynced()
}

func TestReadsGoOnWhileTheirEntriesMove(t *testing.T) {
	p := newPacker(t, func(o *Options) { o.Random = rand.Uint64 })
	p.shelf.Close()
	p.grow(60)
	must(t, p.Close())
	p.dir.runner = background.Goroutines{}
	d, want := mustOpen(t, p.dir), p.logs[0].Entries
	_, log := d.Replica(shards[0])
	var readers sync.WaitGroup
	var failed atomic.Bool
	for range 2 {
		readers.Go(func() {
			for !failed.Load() && d.log.Packed(shards[0]) < uint64(len(want))/2 {
				lo := rand.IntN(len(want) / 2)
				if got, err := log.Entries(uint64(lo+1), uint64(lo+41), math.MaxInt); err != nil || !volumetest.Same(got, want[lo:lo+40]) {
					failed.Store(true)
					t.Errorf("from entry %d, got %d entries and %v", lo+1, len(got), err)
				}
			}
		})
	}
	if readers.Wait(); len(d.Holes()) > 0 {
		t.Errorf("it has holes %v", d.Holes())
	}
}
