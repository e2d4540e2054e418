package store

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/background"
	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
)

// powerCut takes a crashed copy of a directory just before some later change to it.
type powerCut struct {
	mu        sync.Mutex
	countdown int
	remains   *directory
}

// cutPowerAfter returns a copy of dir, unsynced changes and all, and the cut that awaits it.
func cutPowerAfter(changes int, dir directory, rng *rand.Rand) (directory, *powerCut) {
	cut, watched, percent := &powerCut{countdown: changes}, killed(dir), []int{0, 30, 70, 100}[rng.IntN(4)]
	watched.mem().Reseed(rng)
	watched.mem().Intercept(func(op memfs.Op) error {
		cut.mu.Lock()
		defer cut.mu.Unlock()
		if op.Kind.Changes() {
			if cut.countdown--; cut.countdown == -1 {
				remains := crashed(watched, percent)
				cut.remains = &remains
			}
		}
		return nil
	})
	return watched, cut
}

func (c *powerCut) happened() *directory {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.remains
}

// The power goes at any step, of an Open too, and each life starts from the
// remains of the last.
func TestPowerLossKeepsEverySyncedWriteAndIsNotDamage(t *testing.T) {
	dir := formatted(t)
	m := newModel(4, false)
	var mark uint64
	for life := range 150 {
		m.forgets = life >= 40
		watched, cut := cutPowerAfter(m.rng.IntN(90), dir, m.rng)
		d := mustOpen(t, watched)
		if d.Found() != Intact || uint64(d.BootMark()) < mark {
			t.Fatalf("life %d: found %v at mark %d, after mark %d", life, d.Found(), d.BootMark(), mark)
		}
		_, err := m.check(d)
		must(t, err)
		if cut.happened() == nil {
			m.adopt(t, d)
		}
		for cut.happened() == nil {
			mark = uint64(d.Mark())
			must(t, write(d, m.drawGroup()...))
			if cut.happened() == nil {
				m.synced()
			}
		}
		must(t, d.Close())
		dir = *cut.happened()
	}
}

func TestAFailedWriteOrSyncIsFinal(t *testing.T) {
	for name, fault := range map[string]struct {
		err  error
		hits memfs.Kind
	}{
		"failed sync": {syscall.EIO, memfs.OpSyncData},
		"full disk":   {syscall.ENOSPC, memfs.OpWrite},
	} {
		t.Run(name, func(t *testing.T) {
			dir := formatted(t)
			var failing atomic.Bool
			dir.mem().Intercept(func(op memfs.Op) error {
				if failing.Load() && op.Kind == fault.hits && strings.Contains(op.Path, logName) {
					return fault.err
				}
				return nil
			})
			d, m := mustOpen(t, dir), newModel(5, false)
			m.run(t, d, 30)
			failing.Store(true)
			first := write(d, m.draw())
			failing.Store(false)
			if !errors.Is(first, fault.err) || write(d, m.draw()) != first || d.Mark() != 30 {
				t.Fatalf("got %v at mark %d, and it must not pass", first, d.Mark())
			}
			_ = d.Close() // It may repeat the failure.

			// What a restart reads from the kernel's cache must then survive a loss of power.
			d = mustOpen(t, dir)
			m.adopt(t, d)
			after := mustOpen(t, crashed(dir, 0))
			m.adopt(t, after)
			if d.Found() != Intact || after.Found() != Intact {
				t.Fatalf("found %v, then %v", d.Found(), after.Found())
			}
		})
	}
}

// haltAt kills the process just before its next operation of a kind.
func haltAt(dir directory, kind memfs.Kind) {
	dir.mem().Intercept(func(op memfs.Op) error {
		if op.Kind == kind {
			dir.mem().Halt()
		}
		return nil
	})
}

// A process dies with a write in the kernel's cache alone, and the power goes
// while the next one is opening the log. The many entries make for a table of
// several blocks, which a crash can tear.
func TestPowerLossJustAfterAKillIsNotDamage(t *testing.T) {
	fresh := formatted(t)
	for trial := range 240 {
		dir, m := crashed(fresh, 0), newModel(uint64(trial), false)
		d, w := mustOpen(t, dir), shardlog.Write{Shard: shards[0]}
		for index := range uint64(1500) {
			w.Entries = append(w.Entries, entry(index+1, 0)...)
		}
		m.history[w.Shard] = append(m.history[w.Shard], image{}.after(w))
		haltAt(dir, memfs.OpSyncData)
		if write(d, w) == nil {
			t.Fatal("the write was reported without a sync")
		}
		_ = d.Close()

		watched, cut := cutPowerAfter(trial%30, dir, m.rng)
		must(t, mustOpen(t, watched).Close())
		if remains := cut.happened(); remains != nil {
			d = mustOpen(t, *remains)
			if _, err := m.check(d); err != nil || d.Found() != Intact {
				t.Fatalf("trial %d: found %v, %v", trial, d.Found(), err)
			}
			must(t, d.Close())
		}
	}
}

// Open finalizes the last segment, with a table of many sectors. The power goes before
// every one of its operations, and tears what is unsynced in many ways.
func TestPowerLossAtEveryStepOfOpenIsNotDamage(t *testing.T) {
	dir, m, w := formatted(t), newModel(1, false), shardlog.Write{Shard: shards[0]}
	for index := range uint64(600) {
		w.Entries = append(w.Entries, entry(index+1, 0)...)
	}
	d := mustOpen(t, dir)
	must(t, errors.Join(write(d, w), d.Close()))
	m.history[w.Shard] = []image{image{}.after(w)}

	var remains []directory
	dir.runner = new(background.Manual)
	dir.mem().Intercept(func(op memfs.Op) error {
		for percent := 10; percent < 100 && op.Kind.Changes(); percent += 10 {
			remains = append(remains, crashed(dir, percent))
		}
		return nil
	})
	must(t, mustOpen(t, dir).Close())
	for i, dir := range remains {
		d := mustOpen(t, dir)
		if _, err := m.check(d); err != nil || d.Found() != Intact {
			t.Fatalf("crash %d: found %v, %v", i, d.Found(), err)
		}
		must(t, d.Close())
	}
}

func TestPowerLossAtEveryStepOfAnOrderlyStopIsNotDamage(t *testing.T) {
	dir, m := formatted(t), newModel(1, true)
	tasks := new(background.Manual)
	dir.runner = tasks
	d := mustOpen(t, dir)
	for range 40 {
		d.Write(m.drawGroup(), func(err error) { must(t, err) })
		tasks.Advance(time.Millisecond)
	}
	m.synced()
	d.Write(m.drawGroup(), func(err error) { must(t, err) }) // This is still queued.

	var remains []directory
	dir.mem().Intercept(func(op memfs.Op) error {
		for percent := 0; percent <= 100 && op.Kind.Changes(); percent += 10 {
			remains = append(remains, crashed(dir, percent))
		}
		return nil
	})
	d.Rest()
	must(t, d.Close())
	for i, dir := range remains {
		d := mustOpen(t, dir)
		if _, err := m.check(d); err != nil || d.Found() != Intact {
			t.Fatalf("crash %d: found %v, %v", i, d.Found(), err)
		}
		must(t, d.Close())
	}
}

// If only Close wrote it, a log that was cut short after a kill would pass for intact.
func TestTheMarkFileFollowsTheLogWithinItsInterval(t *testing.T) {
	dir, tasks := formatted(t), new(background.Manual)
	dir.runner = tasks
	d := mustOpen(t, dir)
	for range 3 {
		tasks.Advance(time.Second)
		d.Write(nil, func(err error) { must(t, err) })
		tasks.Advance(markFileInterval)
		if minMark, err := dir.readMarkFile(); err != nil || minMark == 0 || minMark != d.Mark() {
			t.Fatalf("the mark file holds %d at mark %d (%v)", minMark, d.Mark(), err)
		}
	}
}

func TestRenewIsDurable(t *testing.T) {
	dir := formatted(t)
	d, m := mustOpen(t, dir), newModel(6, false)
	m.run(t, d, 5)
	must(t, d.Renew())
	after := mustOpen(t, crashed(dir, 0))
	m.adopt(t, after)
	if d.Incarnation() == 0 || after.Incarnation() != d.Incarnation() || after.Found() != Intact {
		t.Fatalf("renewed as %d, then found %v as %d", d.Incarnation(), after.Found(), after.Incarnation())
	}
}

// A process dies between naming its new identity and syncing that name.
func TestTheIncarnationThatOpenReportsIsDurable(t *testing.T) {
	dir := formatted(t)
	d := mustOpen(t, dir)
	haltAt(dir, memfs.OpSyncDir)
	if d.Renew() == nil {
		t.Fatal("the renewal was reported without a sync")
	}
	_ = d.Close()

	dir = killed(dir)
	reported := mustOpen(t, dir).Incarnation()
	if kept := mustOpen(t, crashed(dir, 0)).Incarnation(); kept != reported {
		t.Fatalf("opened as %d, and a loss of power took it back to %d", reported, kept)
	}
}

// An operator copies a node's first disk to its host, and cp syncs nothing.
func TestACopyThatWasNeverSyncedOutlastsAPowerCut(t *testing.T) {
	original, m := formatted(t), newModel(4, false)
	d := mustOpen(t, original)
	m.run(t, d, 50)
	must(t, d.Close())
	copied := original
	copied.fs, copied.path = memfs.New(rand.New(rand.NewPCG(1, 2))), "/var/lib/homeward/north-1/data"
	copyUnsynced(t, original, copied, "")

	d = mustOpen(t, copied)
	m.run(t, d, 5)
	remains := crashed(copied, 0)
	must(t, d.Close())
	d = mustOpen(t, remains)
	defer d.Close()
	if _, err := m.check(d); err != nil || d.Found() != Intact {
		t.Fatalf("the disk is %v: %v", d.Found(), err)
	}
}

func copyUnsynced(t *testing.T, from, to directory, name string) {
	if info, _ := from.fs.Stat(from.join(name)); !info.IsDir() {
		data, err := from.readFile(name)
		must(t, err)
		f, err := to.fs.Create(to.join(name))
		must(t, err)
		_, err = f.Write(data)
		must(t, errors.Join(err, f.Close()))
		return
	}
	names, err := from.fs.List(from.join(name))
	must(t, errors.Join(err, to.fs.MkdirAll(to.join(name))))
	for _, child := range names {
		copyUnsynced(t, from, to, filepath.Join(name, child))
	}
}
