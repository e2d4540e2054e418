package segment

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
)

// Mending a bad sector cannot bring back the frames that were in it, and with those any other segment
// would make its footer again.
func TestAMendedSegmentBearsRotInItsFooter(t *testing.T) {
	for _, whileDown := range []bool{false, true} {
		inBubble(t, func(t *testing.T, f *fixture) {
			fs := f.directory.FS.(*memfs.FS)
			f.add(busy, 5)
			path, footer := f.directory.path(f.tail.number), f.tail.end
			f.directory.HasPeers = true
			f.must(f.reopen())
			f.must(fs.FailReads(path, blockBytes, 1))
			f.fillHoles()

			// The spare footer rots in between, and is made again too.
			for _, offset := range []int64{footer, nextBlock(footer + 1), footer} {
				if !f.Verification().Done {
					t.Fatal("the segment was not mended")
				}
				f.must(fs.FlipBit(path, offset+frameHeaderBytes, 0))
				if whileDown {
					f.must(f.reopen())
				}
				time.Sleep(time.Minute)
				if len(f.damage) > 0 {
					t.Fatalf("the node must restart, and give up its log from there on: %v", <-f.damage)
				}
			}
			f.losePower(fs)
			f.expectEntries(busy, 50)
		})
	}
}

func TestACopyIsUsedAndKeptThoughAnotherNeverComes(t *testing.T) {
	inBubble(t, func(t *testing.T, f *fixture) {
		fs := f.directory.FS.(*memfs.FS)
		path := f.directory.path(f.tail.number)
		for range 2 {
			f.add(busy, 1)
			f.must(fs.FlipBit(path, f.tail.end-1, 0))
		}
		f.add(busy, 1)
		f.directory.HasPeers = true
		f.must(f.roll())
		f.must(f.reopen())
		time.Sleep(time.Minute)

		f.Fill(busy, []shardlog.Entry{testEntry(20)})
		if _, err := f.Entries(busy, 20, 21, math.MaxInt); err != nil {
			t.Errorf("an entry whose copy has come gives: %v", err)
		}
		time.Sleep(time.Minute)
		f.losePower(fs)
		time.Sleep(time.Minute)
		if holes := f.Holes(); len(holes) != 1 || holes[0] != (Hole{busy, 10, 10}) {
			t.Errorf("after a power cut the holes are %v", holes)
		}
	})
}

// One sector holds the end of the frames and the start of the footer, so neither can stand in for the other.
func TestABadSectorWhereFramesEndAndTheFooterBeginsIsHealed(t *testing.T) {
	for _, whileDown := range []bool{false, true} {
		inBubble(t, func(t *testing.T, f *fixture) {
			fs := f.directory.FS.(*memfs.FS)
			f.directory.HasPeers = true
			f.must(f.reopen())
			f.add(busy, 5)
			path, footer := f.directory.path(f.tail.number), f.tail.end
			f.must(f.roll())
			f.must(fs.FailReads(path, footer-1, 2)) // Before the scrub's next pass.
			if whileDown {
				f.must(f.reopen())
			}
			f.fillHoles()
			if len(f.damage) > 0 {
				t.Fatalf("the node must restart, and give up its log from there on: %v", <-f.damage)
			}
			f.losePower(fs)
			f.expectEntries(busy, 50)
		})
	}
}

// Earlier releases wrote no spare.
func TestTheScrubGivesASoundSegmentItsSpareFooter(t *testing.T) {
	inBubble(t, func(t *testing.T, f *fixture) {
		f.add(busy, 5)
		number, footer := f.tail.number, f.tail.end
		f.must(f.roll())
		f.close()
		whole := f.contents(number)
		older := slices.Clone(whole)
		clear(older[nextBlock(footer+1):])
		if slices.Equal(older, whole) {
			t.Fatal("the segment had no spare")
		}
		f.replace(number, older)
		f.must(f.reopen())
		time.Sleep(time.Minute)
		if !slices.Equal(f.contents(number), whole) {
			t.Error("it has no spare yet")
		}
	})
}
