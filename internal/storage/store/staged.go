package store

import (
	"errors"
	"io"
	"io/fs"
	"slices"
)

// Lock keeps nodes out of a directory, whatever it holds.
func Lock(dir string, o Options) (io.Closer, error) { return o.at(dir).lock() }

// MoveInto moves what is left of a staged disk into a data directory on the same volume, which has no log. The log
// goes last, so a directory that has one has everything, and a move that was cut short can be taken up again.
func MoveInto(staged, dir string, o Options) error {
	from, to := o.at(staged), o.at(dir)
	if _, err := to.fs.Stat(to.join(logName)); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(errors.New("a node has been started there"), err)
	}
	c, err := from.listContents()
	if err != nil {
		return err
	}
	for _, name := range append(slices.DeleteFunc(c.own, func(name string) bool { return name == logName }), logName) {
		if err := errors.Join(to.fs.Rename(from.join(name), to.join(name)), to.fs.SyncDir(dir)); err != nil {
			return err
		}
	}
	return to.fs.RemoveAll(staged)
}
