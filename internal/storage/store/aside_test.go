package store

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/storage/background"
	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
)

// The log that had parted from the cluster's may hold acknowledged bets that no other disk has.
func TestALogThatHadPartedOutlastsLaterRepairs(t *testing.T) {
	p := newPatient(t, 1)
	must(t, p.dir.setAside())
	parted := p.dir.mem().Files(p.dir.aside(1))
	p.open()
	for range maxAsides + 1 { // No repair gives up an entry.
		must(t, errors.Join(p.Close(), p.dir.fs.Remove(p.dir.join(markName))))
		p.open()
	}
	_, err := p.Reclaim()
	must(t, err)
	if left, _ := p.dir.asides(); len(left) != 1+maxAsides {
		t.Errorf("the folders %v are left", left)
	}
	if kept := p.dir.mem().Files(p.dir.aside(1)); len(kept) != len(parted) {
		t.Fatalf("on a disk that is nearly empty, %d of its %d files are left", len(kept), len(parted))
	}
}

// setAsideImage reads a shard's log from the first set-aside folder.
func setAsideImage(t *testing.T, dir directory, w shard.Write) image {
	t.Helper()
	dir.path = dir.aside(1)
	im, err := readImage(mustOpen(t, dir), w.Shard)
	must(t, err)
	return im
}

func TestPowerLossWhileOneLogIsSetAsideLeavesItInPlaceOrCopied(t *testing.T) {
	for seed := range uint64(2) {
		dir, m := formatted(t), newModel(seed, seed == 1)
		d := mustOpen(t, dir)
		m.run(t, d, 60)
		must(t, d.Close())
		empty := shard.Write{Shard: shards[0], Reset: true, State: []byte("lost")}
		whole, emptied := m.now(empty.Shard), m.now(empty.Shard).after(empty)
		m.history[empty.Shard] = []image{whole, emptied}

		var remains []directory
		dir.runner = new(background.Manual)
		d = mustOpen(t, dir)
		dir.mem().Intercept(func(op memfs.Op) error {
			if op.Kind.Changes() {
				remains = append(remains, crashed(dir, 0), crashed(dir, 50))
			}
			return nil
		})
		must(t, errors.Join(d.SetAsideShard(empty), d.Close()))
		for i, dir := range append(remains, crashed(dir, 0)) {
			after := mustOpen(t, dir)
			held, err := m.check(after)
			if err != nil || after.Found() != Intact || after.Incarnation() != d.Incarnation() {
				t.Fatalf("crash %d: found %v, %v", i, after.Found(), err)
			}
			if gone := held[empty.Shard][0].equal(emptied); gone && !setAsideImage(t, dir, empty).equal(whole) {
				t.Fatalf("crash %d: the log is gone, and its copy is not whole", i)
			} else if !gone && i == len(remains) {
				t.Fatal("the log is still in place")
			}
		}
	}
}

func TestALogThatCannotBeCopiedAsideStaysInPlace(t *testing.T) {
	p := newPatient(t, 1)
	p.open()
	p.dir.mem().Intercept(func(op memfs.Op) error {
		if op.Kind == memfs.OpWrite && strings.Contains(op.Path, asideName) {
			return syscall.ENOSPC
		}
		return nil
	})
	if err := p.SetAsideShard(shard.Write{Shard: shards[0], Reset: true}); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("got %v", err)
	}
	p.open()
	p.expectWhole()
	if left, _ := p.dir.asides(); len(left) > 0 {
		t.Errorf("the folders %v are left", left)
	}
}

func TestALogWithARottenEntryCanBeSetAside(t *testing.T) {
	p := newPatient(t, 1)
	rotten, path, offset := p.locate()
	data := []byte(contentsOf(t, p.dir.fs, p.dir.path)[path])
	data[offset] ^= 1
	putFile(t, p.dir.fs, path, data)
	p.open()
	empty := shard.Write{Shard: p.Holes()[0].Shard, Reset: true}
	want := slices.Clone(p.m.now(empty.Shard).entries)
	want[rotten.Index-1].Data = nil
	must(t, p.SetAsideShard(empty))
	p.open()
	if !sameEntries(setAsideImage(t, p.dir, empty).entries, want) || len(p.Holes()) > 0 {
		t.Errorf("the copy lacks sound entries, or the disk still asks for %v", p.Holes())
	}
}
