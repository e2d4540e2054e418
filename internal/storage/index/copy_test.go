package index

import (
	"errors"
	"slices"
	"testing"
	"time"
)

// A replica that boots in the middle of its rebuild opens no index, so nothing else would make the folder again.
func TestEveryRunIsLackingIfTheShardsFolderIsGone(t *testing.T) {
	d := newDisk(t, 1)
	defer d.close()
	x := d.open()
	must(t, d.fs.RemoveAll(x.dir))

	offered := []RunFile{{Name: span{0, 9}.fileName(), Size: 100, Last: 9}}
	if lacking, err := d.store.Select(x.id, offered); err != nil || !slices.Equal(lacking, offered) {
		t.Fatalf("Select = %v, %v; want %v", lacking, err, offered)
	}
}

func (d *disk) receive(x *shardIndex, f RunFile, content []byte) error {
	in, err := d.store.Receive(x.id, f)
	must(d.t, err)
	_, err = in.WriteAt(content, 0)
	return errors.Join(err, in.Install())
}

func (d *disk) give(x *shardIndex, f RunFile) ([]byte, error) {
	content := make([]byte, f.Size)
	return content, d.store.ReadOffered(x.id, f.Name, content, 0)
}

// The donor loses its newest run, and writes it again with the same name, salt and size.
func TestHalfEachOfTwoRunsIsNoRun(t *testing.T) {
	donor, receiver := newDisk(t, 0), newDisk(t, 1)
	x, _ := donor.start()
	donor.grow(x, 2, 300)
	path, was := x.runs[1].path, donor.store.Offer(x.id)[1]
	older, err := donor.give(x, was)
	must(t, errors.Join(err, donor.fs.Remove(path)))
	x, _ = donor.start()
	donor.grow(x, 1, 300)
	is := donor.store.Offer(x.id)[1]
	newer, err := donor.give(x, is)
	if must(t, err); is.Size != was.Size {
		t.Fatal("the runs differ in size")
	}
	if _, err := donor.give(x, was); err == nil {
		t.Error("the donor gives the new run for the old")
	}

	y := receiver.open()
	for seam := minPageBytes; seam < len(older); seam += minPageBytes {
		mixed := slices.Concat(older[:seam], newer[seam:])
		if receiver.receive(y, was, mixed) == nil || receiver.receive(y, is, mixed) == nil || len(receiver.files()) > 0 {
			t.Fatalf("two runs that meet at byte %d were installed", seam)
		}
	}
	must(t, receiver.receive(y, is, newer))

	donor.close()
	donor.write(path, slices.Concat(older[:minPageBytes], newer[minPageBytes:])) // As a copy of the folder might, if it was resumed.
	if x, last := donor.start(); !errors.Is(findAll(t, x, last), ErrDamaged) {
		t.Error("a page of one run serves in the other")
	}
}

func TestADamagedRunIsNeitherGivenNorTaken(t *testing.T) {
	for at, size := int64(0), int64(1); at < size; at += 61 {
		donor, receiver := newDisk(t, 0), newDisk(t, 1)
		x, _ := donor.start()
		donor.grow(x, 2, 50)
		f := donor.store.Offer(x.id)[1]
		size = f.Size
		must(t, donor.fs.FlipBit(x.runs[1].path, at, 0))
		if _, err := donor.give(x, f); err == nil || len(donor.store.Offer(x.id)) != 1 {
			t.Errorf("with a bad bit in byte %d, the run is still on offer", at)
		}
		if receiver.receive(receiver.open(), f, donor.files()[x.runs[1].path]) == nil {
			t.Errorf("with a bad bit in byte %d, the run was installed", at)
		}
	}
}

func TestOnlyTheRunsThatAreOfferedAreKept(t *testing.T) {
	one, other, receiver := newDisk(t, 0), newDisk(t, 1), newDisk(t, 2)
	x, _ := one.start()
	y, _ := other.start()
	one.grow(x, 2, 100)
	other.grow(y, 2, 100)
	first, second := one.store.Offer(x.id), other.store.Offer(y.id)
	content, err := one.give(x, first[0])
	must(t, errors.Join(err, receiver.receive(receiver.open(), first[0], content)))
	if lacking, err := receiver.store.Select(x.id, first); err != nil || !slices.Equal(lacking, first[1:]) {
		t.Errorf("of the same donor's runs it lacks %v, with error %v", lacking, err)
	}
	if lacking, err := receiver.store.Select(x.id, second); err != nil || !slices.Equal(lacking, second) || len(receiver.files()) > 0 {
		t.Errorf("of another donor's runs it lacks %v, with error %v", lacking, err)
	}
}

func TestAnIndexIsNotReleasedWhileItsMendIsWriting(t *testing.T) {
	r := newReplica(t)
	r.grow(90)
	_ = r.index.runs[0].markDamaged(errChecksum)
	for r.store.Scrub(); !r.store.scrubber.rebuilds[0].scratch.isWriting(); {
		r.store.Scrub()
	}
	if r.store.Release(r.index.id) == nil {
		t.Fatal("the scratch index was deleted under its writer")
	}
	r.tasks.Advance(time.Minute)
	must(t, r.store.Release(r.index.id))
}
