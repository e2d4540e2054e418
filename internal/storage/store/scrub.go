package store

import (
	"errors"
	"time"
)

// smallFileScrubInterval is how often the identity and the mark file are read back.
const smallFileScrubInterval = 2 * time.Second

// scrubSmallFiles checks the identity and the mark file, and writes a damaged one again
// from memory. Nothing else reads them before the next Open, which would have to take a
// new incarnation. After a power cut that could happen in two sites at once.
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
}

func (d *Disk) logRewrite(damage, err error) {
	if err != nil {
		d.logger.Error("cannot mend a damaged file, and will try again", "damage", damage, "err", err)
	} else {
		d.logger.Warn("mended a damaged file", "damage", damage)
	}
}
