package segment

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
)

// The manifest may be on the disk although its sync failed. It says where the old tail
// ends, so the next boot would ignore anything that was appended there afterwards.
func TestNothingIsAppendedAfterANewHeadFails(t *testing.T) {
	for _, failing := range []memfs.Kind{memfs.OpWrite, memfs.OpSyncData} {
		inBubble(t, func(t *testing.T, f *fixture) {
			f.add(busy, 1)
			fs, next := f.directory.FS.(*memfs.FS), f.directory.path(f.tail.number+1)
			fs.Intercept(func(op memfs.Op) error {
				if op.Path == next && op.Kind == failing {
					return syscall.EIO
				}
				return nil
			})
			if err := f.roll(); !errors.Is(err, syscall.EIO) {
				t.Fatalf("the roll gave %v", err)
			}
			fs.Intercept(nil)
			if err := f.RollFailure(); !errors.Is(err, syscall.EIO) {
				t.Fatalf("a node that appends nothing is told %v", err)
			}
			if err := f.Append([]shardlog.Write{{Shard: busy, Entries: []shardlog.Entry{testEntry(11)}}}); !errors.Is(err, syscall.EIO) {
				t.Fatalf("the next append gave %v", err)
			}
			f.must(f.reopen())
			f.expectEntries(busy, 10)
		})
	}
}

// A second sync may succeed with the data still unwritten. A restart by itself, as for damage, would be such a retry too.
func TestAFailedSyncInARollForARepairStopsTheLog(t *testing.T) {
	repairs := map[string]func(*fixture, *memfs.FS){
		"the healer finalizes the tail": func(f *fixture, fs *memfs.FS) {
			f.must(fs.FlipBit(f.directory.path(f.tail.number), f.tail.end-1, 0))
		},
		"the healer records bad frames": func(f *fixture, fs *memfs.FS) {
			path, header := f.directory.path(f.tail.number), f.tail.manifestBytes
			f.must(f.roll())
			f.add(busy, 1)
			f.must(fs.FlipBit(path, header, 0))
		},
		"the scrub leaves a segment out": func(f *fixture, fs *memfs.FS) {
			path, end := f.directory.path(f.tail.number), f.tail.end
			f.must(f.roll())
			f.add(busy, 1)
			f.forget(busy, 10)
			f.must(fs.FlipBit(path, end-1, 0))
		},
	}
	for name, rot := range repairs {
		for _, step := range []string{"new file", "directory", "footer"} {
			t.Run(name+"/"+step, func(t *testing.T) {
				inBubble(t, func(t *testing.T, f *fixture) {
					fs := f.directory.FS.(*memfs.FS)
					f.directory.HasPeers = true
					f.must(f.reopen())
					f.add(busy, 1)
					rot(f, fs)
					f.failOneSyncInARoll(fs, step)
					time.Sleep(5 * time.Minute)
					if len(f.damage) > 0 {
						t.Errorf("the node would restart by itself: %v", <-f.damage)
					}
					if err := f.RollFailure(); !errors.Is(err, syscall.EIO) {
						t.Errorf("a node that appends nothing is told %v", err)
					}
					if err := f.Append([]shardlog.Write{{Shard: idle, Entries: []shardlog.Entry{testEntry(1)}}}); !errors.Is(err, syscall.EIO) {
						t.Errorf("the next append gave %v", err)
					}
				})
			})
		}
	}
}

func (f *fixture) failOneSyncInARoll(fs *memfs.FS, step string) {
	old, next := f.directory.path(f.tail.number), f.directory.path(f.tail.number+1)
	doomed := map[string]memfs.Op{
		"new file":  {Kind: memfs.OpSync, Path: next},
		"directory": {Kind: memfs.OpSyncDir, Path: f.directory.Dir},
		"footer":    {Kind: memfs.OpSyncData, Path: old},
	}[step]
	var begun atomic.Bool
	fs.Intercept(func(op memfs.Op) error {
		if op.Path == next {
			begun.Store(true)
		}
		if !begun.Load() || op != doomed {
			return nil
		}
		fs.Intercept(nil)
		return syscall.EIO
	})
}
