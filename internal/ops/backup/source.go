package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/server/feed"
	"github.com/kestrel-odds/homeward/internal/storage/copies"
)

// Source is a copy of a ledger that can be checked and restored: a Folder, or a Joined.
type Source interface {
	// Noun is what to call it in a sentence.
	Noun() string
	open(context.Context) (*ledgerCopy, error)
}

// At returns the store at a URL, or else the backup in a folder.
func At(place string) (Source, error) { return Gather([]string{place}, nil) }

// ledgerCopy is what a source says that it holds, and how to read that.
type ledgerCopy struct {
	cluster       string
	shardsPerHome int
	lineage       []generation.Summary
	through       time.Time    // It has every record that was acknowledged before this.
	ends          []feed.Place // Where the chains must end. Nil if eachEntry sees to that.
	keysInMemory  int
	trailSteps    int
	joined        *copies.Set // Unless it is one backup. A restore then takes all of it, and not only a closed cut.
	leftOut       uint64      // The entries beyond the closed cut, if this is one.

	// eachEntry visits each shard's entries in order, and may visit different shards' side by side.
	eachEntry func(context.Context, visitor) error
	// checkRest looks at what a restore could do without, and a copy that is to be kept could not.
	checkRest func(context.Context) error
}

// Noun implements Source.
func (Folder) Noun() string { return "backup" }

// readFinished returns the manifest of a backup of which some run has finished, and where its logs end.
func (f Folder) readFinished() (m *Manifest, ends feed.Cursor, err error) {
	switch m, err = f.readManifest(); {
	case errors.Is(err, fs.ErrNotExist):
		err = fmt.Errorf("%s has no %s: name the folder that homeward backup wrote to, or a store by its URL, as in file:///mnt/archive", f.path, manifestName)
	case err != nil:
	case m.CompleteBefore.IsZero():
		err = fmt.Errorf("the first backup into %s never finished: run it again, and it will carry on", f.path)
	default:
		ends, err = m.ends()
	}
	return m, ends, err
}

func (f Folder) open(context.Context) (*ledgerCopy, error) {
	m, ends, err := f.readFinished()
	if err != nil {
		return nil, err
	}
	c := &ledgerCopy{cluster: m.Cluster, shardsPerHome: ends.ShardsPerHome(), lineage: m.lineage(), through: m.CompleteBefore, keysInMemory: f.keysInMemory}
	c.trailSteps = f.trailSteps
	if m.Format >= chainedFormat {
		c.ends = ends.Places
	}
	c.eachEntry = func(ctx context.Context, visit visitor) error {
		return f.eachEntryIn(ctx, newLanes(len(ends.Places)), m, visit)
	}
	c.checkRest = func(context.Context) error {
		if err := f.syncCopy(m); err != nil {
			return fmt.Errorf("the backup reads well, but may not survive a loss of power: %w; check its disk", err)
		}
		return nil
	}
	return c, nil
}
