package store

import (
	"errors"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/registry"
)

// smallFileScrubInterval is how often the small files are read back.
const smallFileScrubInterval = 2 * time.Second

// scrubSmallFiles checks the identity, the mark file, the registry and the peers' marks, and writes a damaged one again
// from memory. Nothing else reads them before the next Open, which would have to take a
// new incarnation, or doubt its tokens. After a power cut that could happen in two sites at once.
func (d *Disk) scrubSmallFiles() {
	defer d.scrubber.Schedule(smallFileScrubInterval)
	d.identityMu.Lock() // Both use the scratch file.
	defer d.identityMu.Unlock()

	if _, err := d.dir.readIdentity(); errors.Is(err, ErrDamaged) {
		d.logRewrite(err, d.dir.writeIdentity(*d.identity.Load()))
	}
	if err := d.markFile.check(); errors.Is(err, ErrDamaged) {
		d.logRewrite(err, d.markFile.rewrite())
	}
	// An operator ends a doubt by removing both files, so they must stay removed. If either
	// is only lost, the other still makes the next start doubt. The next save writes both again.
	if registry.SavedInDoubt(d.lines[registryName]) {
		d.lines[registryName], d.amended = nil, false
	}
	if d.lines[registryName] != nil && !d.amended { // An earlier release saved it.
		if err := errors.Join(d.markAmended(), d.dir.fs.SyncDir(d.dir.path)); err != nil {
			d.logRewrite(errors.New(amendedName+" is missing"), err)
		}
	}
	for _, name := range []string{registryName, peersName} {
		if saved := d.lines[name]; saved != nil {
			if found, err := d.dir.readLine(name); err == nil && found == nil {
				d.logRewrite(errors.New(name+" is missing, or cannot be read"), d.dir.replaceFile(name, withChecksum(saved)))
			}
		}
	}
}

func (d *Disk) logRewrite(damage, err error) {
	if err != nil {
		d.logger.Error("cannot mend a damaged file, and will try again", "damage", damage, "err", err)
	} else {
		d.logger.Warn("mended a damaged file", "damage", damage)
	}
}
