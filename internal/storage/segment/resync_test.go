package segment

import (
	"errors"
	"math"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
)

// A failed sync leaves some of its sectors in the cache alone, by chance. So each test is
// made on several disks.
func onSeveralDisks(t *testing.T, test func(*fixture, *memfs.FS)) {
	for seed := range uint64(8) {
		inBubble(t, func(_ *testing.T, f *fixture) {
			fs := f.directory.FS.(*memfs.FS)
			fs.Reseed(rand.New(rand.NewPCG(seed, 0)))
			test(f, fs)
		})
	}
}

// rollWithFailedSummary finalizes the tail, but the last sync of its footer fails.
func (f *fixture) rollWithFailedSummary(fs *memfs.FS) {
	path, end, summaryWritten := f.directory.path(f.tail.number), f.tail.end, false
	fs.Intercept(func(op memfs.Op) error {
		switch {
		case op.Path != path:
		case op.Kind == memfs.OpWrite:
			summaryWritten = op.Offset == end
		case op.Kind == memfs.OpSyncData && summaryWritten:
			return syscall.EIO
		}
		return nil
	})
	defer fs.Intercept(nil)
	if err := f.roll(); !errors.Is(err, syscall.EIO) {
		f.t.Fatalf("the roll gave %v", err)
	}
}

func (f *fixture) losePower(fs *memfs.FS) {
	f.t.Helper()
	f.close()
	f.directory.FS = fs.Durable()
	f.must(f.reopen())
}

// fillHoles lets the scrub find the damage, and then gives the healer all that it asks for.
func (f *fixture) fillHoles() {
	time.Sleep(time.Minute)
	for _, hole := range f.Holes() {
		for index := hole.First; index <= hole.Last; index++ {
			f.Fill(hole.Shard, []shardlog.Entry{testEntry(index)})
		}
	}
	time.Sleep(time.Second)
}

func TestACutBackTrustsNoFooterWhoseSyncFailed(t *testing.T) {
	onSeveralDisks(t, func(f *fixture, fs *memfs.FS) {
		f.add(busy, 1)
		f.add(idle, 1)
		rotten, offset := f.directory.path(f.tail.number), f.tail.end-1
		f.add(busy, 1)
		f.rollWithFailedSummary(fs)
		f.close()
		f.must(fs.FlipBit(rotten, offset, 0))

		plan, err := PlanCutBack(f.directory.Options)
		f.must(err)
		f.must(fs.MkdirAll("/aside"))
		f.must(plan.Apply("/aside"))
		f.losePower(fs)
		f.expectEntries(busy, 20)
	})
}

func TestHealingTrustsNoFooterWhoseSyncFailed(t *testing.T) {
	for _, full := range []bool{false, true} {
		onSeveralDisks(t, func(f *fixture, fs *memfs.FS) {
			f.add(busy, 1)
			rotten, frameHeader := f.directory.path(f.tail.number), f.tail.end
			f.add(busy, 4)
			f.rollWithFailedSummary(fs)
			f.must(fs.FlipBit(rotten, frameHeader, 0))
			f.directory.HasPeers = true
			f.must(f.reopen())
			if full {
				free, size, err := fs.Space("/")
				f.must(err)
				fs.SetCapacity(int64(size-free) + blockBytes) // Room for a manifest, but for no copy.
			}

			f.fillHoles()
			fs.SetCapacity(1 << 30)
			f.losePower(fs)
			f.expectEntries(busy, 50)
		})
	}
}

// The next boot must find the damage again. It would not if the copies were in the cache.
func TestAHealingWhoseSyncFailedIsDoneAgainAfterARestart(t *testing.T) {
	onSeveralDisks(t, func(f *fixture, fs *memfs.FS) {
		f.add(busy, 2)
		rotten, offset := f.directory.path(f.tail.number), f.tail.end-1
		f.add(busy, 1)
		f.directory.HasPeers = true
		f.must(f.reopen())
		f.must(fs.FlipBit(rotten, offset, 0))
		f.must(f.reopen())
		fs.Intercept(func(op memfs.Op) error {
			if op.Kind == memfs.OpSync || op.Kind == memfs.OpSyncData {
				return syscall.EIO
			}
			return nil
		})
		f.fillHoles()
		fs.Intercept(nil)

		f.must(f.reopen())
		f.fillHoles()
		f.losePower(fs)
		if _, err := f.Entries(busy, 20, 21, math.MaxInt); err != nil {
			f.t.Fatalf("the entry that was healed gave %v", err)
		}
	})
}

// This is TestAHealingWhoseSyncFailedIsDoneAgainAfterARestart, on a disk with no room for a copy.
func TestAHealingInPlaceWhoseSyncFailedIsDoneAgain(t *testing.T) {
	onSeveralDisks(t, func(f *fixture, fs *memfs.FS) {
		f.add(busy, 2)
		rotten, offset := f.directory.path(f.tail.number), f.tail.end-1
		f.add(busy, 1)
		f.directory.HasPeers = true
		f.must(f.reopen())
		f.must(fs.FlipBit(rotten, offset, 0))
		f.must(f.reopen())
		free, size, err := fs.Space("/")
		f.must(err)
		fs.SetCapacity(int64(size-free) + blockBytes) // Room for a manifest, but for no copy.
		fs.Intercept(func(op memfs.Op) error {
			if op.Path == rotten && op.Kind == memfs.OpSyncData {
				return syscall.EIO
			}
			return nil
		})
		f.fillHoles()
		fs.Intercept(nil)

		f.must(f.reopen()) // The process restarts, and the kernel's cache stays.
		f.fillHoles()
		if !f.Verification().Done {
			f.t.Fatal("the log is not verified")
		}
		f.losePower(fs)
		if _, err := f.Entries(busy, 20, 21, math.MaxInt); err != nil {
			f.t.Fatalf("the log said that it was verified, and after a power cut an entry gives: %v", err)
		}
	})
}

func TestRotUnderACachedPageIsMended(t *testing.T) {
	for _, full := range []bool{false, true} {
		inBubble(t, func(t *testing.T, f *fixture) {
			fs := f.directory.FS.(*memfs.FS)
			f.directory.HasPeers = true
			f.must(f.reopen())
			f.add(busy, 5)
			f.must(fs.FlipBitUnderCache(f.directory.path(f.tail.number), f.tail.end/2, 0))
			if full {
				f.must(f.roll())
				free, size, err := fs.Space("/")
				f.must(err)
				fs.SetCapacity(int64(size-free) + blockBytes)
			}
			time.Sleep(time.Minute) // No peer is needed: the cache has a good copy.
			if !f.Verification().Done {
				t.Fatal("the log is not verified")
			}
			fs.SetCapacity(1 << 30)
			f.losePower(fs)
			f.expectEntries(busy, 50)
		})
	}
}

// Open reads every segment that the manifest lists, even one whose entries have all been trimmed.
func TestALostSegmentThatHeldNothingIsLeftOutOfTheManifest(t *testing.T) {
	inBubble(t, func(t *testing.T, f *fixture) {
		f.directory.HasPeers = true
		f.add(busy, 1)
		lost := f.directory.path(f.tail.number)
		f.must(f.reopen())
		f.add(busy, 1)
		f.forget(busy, 10)
		f.must(f.directory.FS.Remove(lost))
		time.Sleep(time.Minute)
		f.must(f.reopen())
		f.expectEntries(busy, 20)
	})
}
