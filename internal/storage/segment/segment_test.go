package segment

import (
	"bytes"
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/background"
	"github.com/kestrel-odds/homeward/internal/storage/files"
	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
)

// The store's suite holds the whole directory to its promises. These tests are of
// the files themselves. They run on synctest's clock, and with no MinMark, so that
// the segments must speak for themselves.

const segmentBytes = 64 << 10

var busy, idle = topology.Shard(topology.North, 0), topology.Shard(topology.South, 23)

type fixture struct {
	*Log
	t         testing.TB
	directory directory
	damage    chan error
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{t: t, damage: make(chan error, 1)}
	f.directory = directory{Options{
		FS: memfs.New(rand.New(rand.NewPCG(1, 2))), Runner: background.Goroutines{}, Random: rand.Uint64,
		Dir: "/log", NodeHash: 7, OnDamage: func(err error) { f.damage <- err }, Log: slog.New(slog.DiscardHandler),
		Tuning: Tuning{SegmentBytes: segmentBytes},
	}}
	f.must(Create(f.directory.Options))
	f.must(f.reopen())
	t.Cleanup(f.close)
	return f
}

func inBubble(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) { test(t, newFixture(t)) })
}

func (f *fixture) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) close() {
	if f.Log != nil {
		f.must(f.Close())
		f.Log = nil
	}
}

func (f *fixture) reopen() (err error) {
	f.close()
	f.Log, err = Open(f.directory.Options)
	return err
}

func (f *fixture) expectDamageThenRepair() {
	f.t.Helper()
	if err := f.reopen(); !errors.Is(err, ErrDamaged) {
		f.t.Fatalf("got %v, want damage", err)
	}
	f.must(f.directory.FS.MkdirAll("/aside"))
	f.must(Repair(f.directory.Options, "/aside"))
	f.must(f.reopen())
}

func testEntry(index uint64) shardlog.Entry {
	return shardlog.Entry{Point: shardlog.Point{Index: index, Epoch: 1}, Data: bytes.Repeat([]byte{byte(index)}, 200)}
}

// add makes appends of ten entries each, and lets the background keep up.
func (f *fixture) add(id topology.ShardID, appends int) {
	for range appends {
		w := shardlog.Write{Shard: id}
		for i := range uint64(10) {
			w.Entries = append(w.Entries, testEntry(f.Stored(id).Last+1+i))
		}
		f.must(f.Append([]shardlog.Write{w}))
		synctest.Wait()
	}
}

func (f *fixture) forget(id topology.ShardID, keep uint64) {
	f.must(f.Append([]shardlog.Write{{Shard: id, Base: testEntry(f.Stored(id).Last - keep).Point}}))
	time.Sleep(time.Second)
}

func (f *fixture) expectEntries(id topology.ShardID, last uint64) {
	f.t.Helper()
	stored := f.Stored(id)
	if stored.Last != last {
		f.t.Fatalf("shard %v ends at %d, want %d", id, stored.Last, last)
	}
	if last == stored.Base.Index {
		return
	}
	entries, err := f.Entries(id, stored.Base.Index+1, last+1, math.MaxInt)
	f.must(err)
	if read := stored.Base.Index + uint64(len(entries)); read != last {
		f.t.Fatalf("shard %v can be read only up to entry %d of %d", id, read, last)
	}
	for i, e := range entries {
		if want := testEntry(stored.Base.Index + 1 + uint64(i)); e.Point != want.Point || !bytes.Equal(e.Data, want.Data) {
			f.t.Fatalf("entry %d is wrong", want.Index)
		}
	}
}

func (f *fixture) contents(number uint64) (b []byte) {
	f.must(f.directory.read(number, func(file files.File) error {
		size, err := file.Size()
		b = make([]byte, size)
		_, _ = file.ReadAt(b, 0)
		return err
	}))
	return b
}

func (f *fixture) replace(number uint64, b []byte) {
	file, err := f.directory.create(number)
	f.must(err)
	f.must(errors.Join(writeAndSync(file, b, 0), file.Close()))
}

func (f *fixture) flip(number uint64, offset int64) {
	b := f.contents(number)
	b[offset] ^= 1
	f.replace(number, b)
}

func (f *fixture) fileCount() int {
	numbers, _, err := f.directory.list()
	f.must(err)
	return len(numbers)
}

func TestABadLastFrameIsACrashAndAnyOtherIsDamage(t *testing.T) {
	inBubble(t, func(t *testing.T, f *fixture) {
		f.add(busy, 5)
		f.flip(f.tail.number, f.tail.end-1)
		f.must(f.reopen())
		f.expectEntries(busy, 40)

		f.add(busy, 2)
		third := f.tail.end
		f.add(busy, 3)
		f.flip(f.tail.number, third+1) // Its size, so the next frame has to be searched for.
		f.expectDamageThenRepair()
		f.expectEntries(busy, 60)
	})
}

// Power is lost with only the first half of a frame on the disk. After the
// restart it is lost again, with only the second half of a similar one.
func TestHalvesOfTwoTornFramesNeverJoin(t *testing.T) {
	inBubble(t, func(t *testing.T, f *fixture) {
		f.add(busy, 1)
		for _, lost := range []int{1, 0} {
			start := f.tail.end
			f.add(busy, 1)
			b, half := f.contents(f.tail.number), (f.tail.end-start)/2
			clear(b[start+int64(lost)*half:][:half])
			f.replace(f.tail.number, b)
			f.must(f.reopen())
			f.expectEntries(busy, 10)
		}
	})
}

func TestOpenNoticesALostOrShortSegment(t *testing.T) {
	for name, harm := range map[string]func(*fixture, *segment){
		"missing":   func(f *fixture, s *segment) { f.must(f.directory.FS.Remove(f.directory.path(s.number))) },
		"truncated": func(f *fixture, s *segment) { f.replace(s.number, f.contents(s.number)[:s.end/2]) },
		"swapped":   func(f *fixture, s *segment) { f.replace(s.number, f.contents(s.number-1)) },
	} {
		for _, fromEnd := range []int{1, 3} {
			t.Run(name, func(t *testing.T) {
				inBubble(t, func(t *testing.T, f *fixture) {
					f.add(busy, 200)
					lost := f.replicas[busy].spans[len(f.replicas[busy].spans)-fromEnd]
					if name == "truncated" && fromEnd == 1 {
						lost = f.replicas[busy].find(lost.first - 1) // Only MinMark can tell a short tail from a crash.
					}
					f.close()
					harm(f, lost.segment)
					f.expectDamageThenRepair()
					last := f.Stored(busy).Last
					if last < lost.first-1 || last >= lost.last {
						t.Fatalf("lost entries %d to %d, and kept up to %d", lost.first, lost.last, last)
					}
					f.expectEntries(busy, last)
				})
			})
		}
	}
}

func TestALostFooterIsMadeAgain(t *testing.T) {
	inBubble(t, func(t *testing.T, f *fixture) {
		f.add(busy, 100)
		s := f.older[1]
		f.replace(s.number, f.contents(s.number)[:s.end+100])
		f.must(f.reopen())
		f.expectEntries(busy, 1000)
	})
}

// A crash leaves a segment unfinalized, and a sector goes bad where its footer belongs.
// Writing part of that sector would fail at every start.
func TestABadSectorWhereAFooterBelongsCostsNothing(t *testing.T) {
	inBubble(t, func(t *testing.T, f *fixture) {
		f.add(busy, 100)
		s := f.older[1]
		f.close()
		f.replace(s.number, append(f.contents(s.number)[:s.end], make([]byte, 2*blockBytes)...))
		f.must(f.directory.FS.(*memfs.FS).FailReads(f.directory.path(s.number), s.end+memfs.SectorBytes+frameHeaderBytes, blockBytes))
		f.must(f.reopen())
		f.expectEntries(busy, 1000)
		if time.Sleep(time.Second); !f.Verification().Done {
			t.Fatal("the log is not sound")
		}
	})
}

// Otherwise a repair would keep the entry, and the node would stop on it at every start.
func TestAnEntryJustBeforeABadSectorCanBeRead(t *testing.T) {
	inBubble(t, func(t *testing.T, f *fixture) {
		f.add(busy, 1)
		s := f.replicas[busy].spans[0]
		last := uint64(1) // The last entry that ends before the second sector.
		for ; slot(s.from(last+2).slots) <= memfs.SectorBytes; last++ {
		}
		f.must(f.directory.FS.(*memfs.FS).FailReads(f.directory.path(s.segment.number), memfs.SectorBytes, 1))
		if _, err := f.Entries(busy, last, last+1, 1<<10); err != nil {
			t.Fatal(err)
		}
	})
}

func TestScrubFindsRotAnywhere(t *testing.T) {
	for name, where := range map[string]func(span) int64{
		"manifest": func(span) int64 { return frameHeaderBytes + 3 },
		"frame":    func(s span) int64 { return s.segment.end / 2 },
		"summary":  func(s span) int64 { return s.table - 1 },
		"table":    func(s span) int64 { return s.table + s.tableBytes() - 1 },
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, f *fixture) {
				f.add(busy, 100)
				time.Sleep(5 * time.Minute)
				if len(f.damage) > 0 {
					t.Fatalf("a sound log was found to be damaged: %v", <-f.damage)
				}
				s := f.replicas[busy].spans[1]
				f.flip(s.segment.number, where(s))
				time.Sleep(2 * time.Minute)
				if len(f.damage) == 0 {
					t.Fatal("the rot was not found")
				}
			})
		})
	}
}

func TestRotIsFoundAtOnceAfterOpen(t *testing.T) {
	inBubble(t, func(t *testing.T, f *fixture) {
		f.add(busy, 1000)
		f.must(f.reopen())
		synctest.Wait()
		if v := f.Verification(); v.Done || v.Bytes == 0 || v.Bytes >= v.Target {
			t.Fatalf("at its first rest, the check is at %+v", v)
		}
		time.Sleep(10 * time.Millisecond)
		if v := f.Verification(); !v.Done || v.Bytes < 2_000_000 {
			t.Fatalf("a sound log is verified to %+v", v)
		}
		old := f.older[20]
		f.close()
		f.flip(old.number, old.end/2)
		f.must(f.reopen())
		time.Sleep(10 * time.Millisecond)
		if f.Verification().Done || len(f.damage) == 0 {
			t.Fatal("the rot was not found")
		}
	})
}

func TestRotInTheNewestSegmentIsFoundWithinSeconds(t *testing.T) {
	inBubble(t, func(t *testing.T, f *fixture) {
		f.add(busy, 5)
		f.flip(f.tail.number, f.tail.end/2)
		time.Sleep(3 * time.Second)
		if f.Verification().Done || len(f.damage) == 0 {
			t.Fatal("the rot was not found")
		}
	})
}

func TestATableThatPointsAtAnotherEntryIsDamage(t *testing.T) {
	inBubble(t, func(t *testing.T, f *fixture) {
		f.add(busy, 50)
		s := f.replicas[busy].spans[0]
		b := f.contents(s.segment.number)
		copy(b[s.table:], b[s.table+256*slotBytes:][:slotBytes]) // That entry has the same data.
		f.replace(s.segment.number, b)
		if _, err := f.Entries(busy, 1, 2, 0); !errors.Is(err, ErrDamaged) {
			t.Fatalf("got %v", err)
		}
	})
}

func TestForgottenEntriesGiveBackTheirSpace(t *testing.T) {
	inBubble(t, func(t *testing.T, f *fixture) {
		f.add(idle, 1)
		for range 200 {
			f.add(busy, 1)
			f.forget(busy, 3)
			if n := f.fileCount(); n > 3 {
				t.Fatalf("%d segments are kept for 13 entries", n)
			}
		}
		// An outage ends with one last write, and nothing after it.
		f.add(busy, 300)
		f.forget(busy, 0)
		if n := f.fileCount(); n != 2 {
			t.Fatalf("%d segments are kept, want the idle shard's and the tail", n)
		}
		f.must(f.reopen())
		f.expectEntries(idle, 10)
		f.expectEntries(busy, 5000)
	})
}

func TestBytesCountsSegmentsThatAFewEntriesHold(t *testing.T) {
	inBubble(t, func(t *testing.T, f *fixture) {
		for range 20 {
			f.add(idle, 1)
			f.add(busy, 30)
		}
		f.forget(busy, 0)
		if got := f.Bytes(); got < 15*segmentBytes {
			t.Fatalf("%d bytes are reported for %d segments", got, f.fileCount())
		}
	})
}

// A repair goes back to a time when a shard needed a segment that has since
// been removed. An older segment still has the entries that it had replaced.
func TestRepairNeverUncoversReplacedEntries(t *testing.T) {
	inBubble(t, func(t *testing.T, f *fixture) {
		third := busy + 1
		f.add(idle, 1)
		f.add(busy, 1)
		f.must(f.reopen())
		replacement := shardlog.Entry{Point: shardlog.Point{Index: 10, Epoch: 2}}
		f.must(f.Append([]shardlog.Write{{Shard: busy, Entries: []shardlog.Entry{replacement}}}))
		f.must(f.reopen())
		f.add(third, 1)
		cut, offset := f.tail.number, f.tail.end
		f.must(f.Append([]shardlog.Write{{Shard: busy, Base: replacement.Point}}))
		f.must(f.reopen())
		time.Sleep(time.Second)

		f.replace(cut, f.contents(cut)[:offset])
		f.expectDamageThenRepair()
		f.expectEntries(busy, 0)
		f.expectEntries(third, 10)
	})
}

func TestAnEntryCostsTwelveBytes(t *testing.T) {
	inBubble(t, func(t *testing.T, f *fixture) {
		f.add(busy, 1)
		before := f.tail.end
		f.add(busy, 1)
		if got, want := f.tail.end-before+10*slotBytes, int64(frameHeaderBytes+10*(200+12)); got != want {
			t.Fatalf("ten entries took %d bytes, want %d", got, want)
		}
	})
}

func TestMoreSegmentsThanOpenFiles(t *testing.T) {
	inBubble(t, func(t *testing.T, f *fixture) {
		f.directory.Tuning.OpenFiles = 2
		f.must(f.reopen())
		f.add(busy, 200)
		f.expectEntries(busy, 2000)
		inMemory := slices.IndexFunc(f.replicas[busy].spans, func(s span) bool { return s.slots != nil })
		if f.files.Len() > 2 || inMemory != len(f.older) {
			t.Fatalf("%d files are open, and offsets are in memory from segment %d of %d", f.files.Len(), inMemory, len(f.older))
		}
	})
}
