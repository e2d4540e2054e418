package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// Hold keeps the disk from being opened again until an operator has looked at it, and returns an error that says so.
// To stop the node would not be enough. Its service manager would start it again, with a commit index that is up
// to a second old, and it would then let its newest entries be replaced.
func (d *Disk) Hold(why error) error {
	d.identityMu.Lock() // They share the scratch file.
	defer d.identityMu.Unlock()
	err := d.dir.replaceFile(holdName, []byte(why.Error()))
	if err != nil {
		err = d.dir.holdWithoutReason()
	}
	if err != nil {
		return fmt.Errorf("cannot write to %s: %w; copy it before the node starts again", d.dir.path, err)
	}
	return errors.New(d.dir.holdAdvice())
}

// holdWithoutReason gives the hold's name to the lock file, which takes neither room nor a file descriptor.
// Another process can then lock the directory, but cannot open it.
func (dir directory) holdWithoutReason() error {
	if err := dir.fs.Rename(dir.join(lockName), dir.join(holdName)); err != nil {
		return err
	}
	return dir.fs.SyncDir(dir.path)
}

// checkNotHeld refuses a directory that Hold has marked.
func (dir directory) checkNotHeld() error {
	names, err := dir.fs.List(dir.path)
	if err != nil || !slices.Contains(names, holdName) {
		return err
	}
	why, _ := dir.readFile(holdName) // The name is the mark, even if the reason cannot be read.
	return fmt.Errorf("%s; %s", cmp.Or(string(why), "the log of the run that stopped says why"), dir.holdAdvice())
}

func (dir directory) holdAdvice() string {
	return fmt.Sprintf("the node keeps all its data, and does not start while %s exists: erase nothing, and see \"Two ledgers\" in docs/operating.md", dir.join(holdName))
}
