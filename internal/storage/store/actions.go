package store

import (
	"fmt"
	"slices"

	"github.com/kestrel-odds/homeward/internal/storage/durable"
)

// actionsScratchName is not scratchName, since Actions is saved beside an open Disk.
const actionsScratchName = actionsName + ".tmp"

// Actions is the file of the admin actions that a node has taken, and that the registry has yet to record. It holds one line of text.
type Actions struct{ dir directory }

// ActionsIn returns that of a directory which this process has opened.
func ActionsIn(dir string, o Options) Actions { return Actions{o.at(dir)} }

// Load returns nil if nothing was ever saved.
func (a Actions) Load() ([]byte, error) {
	if names, err := a.dir.fs.List(a.dir.path); err != nil || !slices.Contains(names, actionsName) {
		return nil, err
	}
	line, err := a.dir.readLine(actionsName)
	if line == nil && err == nil {
		err = fmt.Errorf("%s cannot be read, or is damaged", a.dir.join(actionsName))
	}
	return line, err
}

// Save durably replaces the line. Calls must not overlap.
func (a Actions) Save(line []byte) error {
	return durable.Replace(a.dir.fs, a.dir.join(actionsName), a.dir.join(actionsScratchName), withChecksum(line))
}
