package store

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/background"
	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
)

// Each operation of each procedure fails in turn. An error that was dropped would let the node
// go on as if the step had been made durable.
func TestNoFailureOfTheFileSystemGoesUnreported(t *testing.T) {
	used, m := formatted(t), newModel(14, false)
	d := mustOpen(t, used)
	m.run(t, d, 5)
	must(t, d.Close())
	empty, damaged, givenUp := killed(used), killed(used), killed(used)
	must(t, empty.fs.RemoveAll(empty.path))
	putFile(t, damaged.fs, damaged.join(markName), []byte("rot"))
	d = mustOpen(t, givenUp)
	d.GiveUp(ErrDamaged)
	must(t, d.Close())

	opened := func(do func(*Disk) error) func(directory) error {
		return func(dir directory) error {
			d, err := dir.open(self)
			if err != nil {
				return err
			}
			return errors.Join(do(d), d.Close())
		}
	}
	open := opened(func(*Disk) error { return nil })
	for name, c := range map[string]struct {
		dir directory
		do  func(directory) error
	}{
		"format":            {empty, func(dir directory) error { return dir.format(self) }},
		"open an empty one": {empty, open},
		"repair":            {damaged, open},
		"repair on request": {givenUp, open},
		"renew":             {used, opened((*Disk).Renew)},
		"save the registry": {used, opened(func(d *Disk) error { return d.SaveRegistry([]byte("x")) })},
	} {
		for step := 0; ; step++ {
			dir := killed(c.dir)
			dir.runner = new(background.Manual)
			var ops []memfs.Op
			dir.mem().Intercept(func(op memfs.Op) error {
				if ops = append(ops, op); len(ops)-1 == step {
					return syscall.EROFS
				}
				return nil
			})
			err := c.do(dir)
			if step >= len(ops) {
				must(t, err)
				break
			} else if !errors.Is(err, syscall.EROFS) && !mayFailQuietly(ops[step:]) {
				t.Errorf("%s: %+v failed, and the outcome was %v", name, ops[step], err)
			}
			must(t, open(dir)) // The lock is free, and nothing is left that stops the next try.
		}
	}
}

// mayFailQuietly is given an operation and those that followed it.
func mayFailQuietly(ops []memfs.Op) bool {
	switch op := ops[0]; op.Kind {
	case memfs.OpOpen, memfs.OpRead, memfs.OpStat: // A file that cannot be read is damage, which has tests of its own.
		return true
	case memfs.OpList: // RemoveAll lists a directory first, and fails later if that mattered.
		return filepath.Base(op.Path) == indexName
	case memfs.OpSyncDir: // Package durable syncs each parent up to the root, as far as it is allowed to.
		return op.Path == "/" || len(ops) > 1 && ops[1] == memfs.Op{Kind: memfs.OpSyncDir, Path: filepath.Dir(op.Path)}
	}
	return false
}

func TestAClosedDiskRefusesEverything(t *testing.T) {
	d := mustOpen(t, formatted(t))
	must(t, write(d, shardlog.Write{Shard: shards[0], Entries: entry(1, 1)}))
	must(t, d.Close())
	_, log := d.Replica(shards[0])
	if _, err := log.Entries(1, 2, 0); err != ErrClosed || d.Renew() != ErrClosed || write(d) != ErrClosed {
		t.Errorf("a read gave %v", err)
	}
}

func TestADiskThatWasGivenUpIsNotVerifiedAndKeepsItsFirstError(t *testing.T) {
	d, first := mustOpen(t, formatted(t)), errors.New("the first")
	awaitVerdict(d)
	d.GiveUp(first)
	d.GiveUp(errors.New("the second"))
	if err := write(d); d.Verification().Done || err != first || d.Damage() != first {
		t.Errorf("verified is %v, and a write gives %v", d.Verification().Done, err)
	}
}

func TestARegistryComesBackWholeOrNotAtAll(t *testing.T) {
	dir := formatted(t)
	d := mustOpen(t, dir)
	must(t, d.SaveRegistry([]byte("nodes")))
	if got := mustOpen(t, crashed(dir, 0)).Registry(); string(got) != "nodes" {
		t.Errorf("after a loss of power it is %q", got)
	}
	saved, err := dir.readFile(registryName)
	must(t, err)
	putFile(t, dir.fs, dir.join(registryName), []byte(strings.Replace(string(saved), "nodes", "modes", 1)))
	must(t, d.Close())
	if got := mustOpen(t, dir).Registry(); got != nil {
		t.Errorf("after rot it is %q", got)
	}
}

func TestTheOldestAsideIsDeletedFirstEvenPastTheNinth(t *testing.T) {
	dir := formatted(t)
	for range 11 {
		_, err := dir.newAside()
		must(t, err)
	}
	must(t, dir.pruneAsides())
	if numbers, err := dir.asides(); err != nil || !slices.Equal(numbers, []int{10, 11}) {
		t.Errorf("%v are left (%v)", numbers, err)
	}
}
