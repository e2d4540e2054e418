package store

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/kestrel-odds/homeward/internal/storage/durable"
	"github.com/kestrel-odds/homeward/internal/storage/segment"
	"github.com/kestrel-odds/homeward/internal/storage/shelf"
)

// maxAsides bounds the repairs whose remains are kept. The oldest go first.
const maxAsides = 2

func (dir directory) aside(number int) string {
	return filepath.Join(dir.join(asideName), strconv.Itoa(number))
}

// asides returns the numbers of the set-aside folders, in order.
func (dir directory) asides() (numbers []int, err error) {
	names, err := dir.fs.List(dir.join(asideName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, name := range names {
		if n, err := strconv.Atoi(name); err == nil {
			numbers = append(numbers, n)
		}
	}
	slices.Sort(numbers)
	return numbers, nil
}

// HasSetAside reports whether a repair has left anything in the directory, or that cannot be told.
func (d *Disk) HasSetAside() bool {
	numbers, err := d.dir.asides()
	return err != nil || len(numbers) > 0
}

// newAside makes a numbered folder for what is about to be given up. It deletes no
// older one: a repair that crashes twice would delete what it first set aside.
func (dir directory) newAside() (string, error) {
	numbers, err := dir.asides()
	if err != nil {
		return "", err
	}
	aside := dir.aside(slices.Max(append(numbers, 0)) + 1)
	return aside, durable.MakeDir(dir.fs, aside)
}

// pruneAsides deletes all but the newest few repairs' folders.
func (dir directory) pruneAsides() error {
	numbers, err := dir.asides()
	numbers = slices.DeleteFunc(numbers, dir.mayHoldGivenUp)
	for ; err == nil && len(numbers) > maxAsides; numbers = numbers[1:] {
		err = dir.fs.RemoveAll(dir.aside(numbers[0]))
	}
	return err
}

// newLastingAside makes a folder for volumes that a salvage may have given up.
func (dir directory) newLastingAside() (string, error) {
	aside, err := dir.newAside()
	if err != nil {
		return "", err
	}
	aside = filepath.Join(aside, volumesName)
	return aside, durable.MakeDir(dir.fs, aside)
}

// mayHoldGivenUp reports whether a folder has such volumes, or a whole log that had parted from the cluster's under a release
// before protocol 12. No peer has either, and they may be the last trace of some bets. Only an operator deletes them.
func (dir directory) mayHoldGivenUp(number int) bool {
	return slices.ContainsFunc([]string{volumesName, logName}, func(name string) bool {
		_, err := dir.fs.Stat(filepath.Join(dir.aside(number), name))
		return !errors.Is(err, fs.ErrNotExist)
	})
}

func holdsEntries(name string) bool { return segment.IsFileName(name) || shelf.IsSetAside(name) }

// Reclaim deletes one segment or volume that a repair set aside, if the disk is nearly full,
// and reports whether it did. So the entries that come back from peers take the room of
// those that were given up, and the disk never has to hold both. The oldest goes
// first, because entries come back in that order.
//
// What is set aside may be a last copy. Call Reclaim only while other nodes are known
// to hold every shard's log. It never takes what was given up: see mayHoldGivenUp.
func (d *Disk) Reclaim() (bool, error) {
	if err := d.dir.pruneAsides(); err != nil || !d.Space().NearlyFull() {
		return false, err
	}
	numbers, err := d.dir.asides()
	if err != nil {
		return false, err
	}
	for _, number := range numbers {
		names, err := d.dir.fs.List(d.dir.aside(number))
		if err != nil {
			return false, err
		}
		if i := slices.IndexFunc(names, holdsEntries); i >= 0 {
			path := filepath.Join(d.dir.aside(number), names[i])
			d.logger.Warn("deleting a file that a repair set aside, because the disk is nearly full and peers hold its entries", "file", path)
			return true, d.dir.fs.Remove(path)
		}
	}
	return false, nil
}
