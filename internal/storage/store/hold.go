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
	if err := d.dir.hold(why); err != nil {
		return &NotHeldError{dir: d.dir, why: why, cause: err}
	}
	return errors.New(d.dir.holdAdvice())
}

// NotHeldError is Hold's if the disk took no change. Only the running process then knows that it must not be opened.
type NotHeldError struct {
	dir        directory
	why, cause error
}

func (e *NotHeldError) Error() string {
	return fmt.Sprintf("cannot write to %s: %v; copy it before the node starts again", e.dir.path, e.cause)
}

func (e *NotHeldError) Unwrap() error { return e.cause }

// Retry tries the hold again, once the disk is closed. If it is made, the error says so, as Hold's does.
func (e *NotHeldError) Retry() (held bool, err error) {
	if e.dir.hold(e.why) != nil {
		return false, e
	}
	return true, errors.Join(e.why, errors.New(e.dir.holdAdvice()))
}

func (dir directory) hold(why error) error {
	if dir.replaceFile(holdName, []byte(why.Error())) == nil {
		return nil
	}
	return dir.holdWithoutReason()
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
	return fmt.Sprintf("the node keeps all its data, and does not start while %s exists: erase nothing, and see \"Two ledgers\" in docs/recovery.md", dir.join(holdName))
}
