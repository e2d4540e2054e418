package node

import (
	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/core/registry"
)

// bookmark spares a change the reading of the registry's whole log, which is never trimmed, and takes a round of renewals for each page.
// It is forgotten when the node is told of a recovery, since noticeRecovery must then be shown every entry.
type bookmark struct {
	logged *registry.Registry // What the last readLog found, or nil.
	saved  *registry.Registry // The saved copy when that read began. If it was ahead of logged, a recovery had given it up.
}

// readLog gives done the sum of the owner's log. Wherever it starts, refresh checks that the log still has that point.
func (g *registrar) readLog(how reading, done caughtUp) {
	mark := g.bookmark // A read that began before a recovery marks only the old one.
	saved := g.saved
	g.refresh(g.startOfRead(), how, func(r *registry.Registry, version uint64, err error) {
		if err == nil {
			mark.logged = r
			mark.saved = saved
		}
		done(r, version, err)
	})
}

// startOfRead returns the founding, or a later registry if that saves a page.
func (g *registrar) startOfRead() *registry.Registry {
	from := g.founding()
	if logged := g.bookmark.logged; logged != nil && logged.Position > changesPerRead {
		from = logged
	}
	// The saved copy may be past a recovery's note. Or it may have come through an older release, which drops what tells rivals apart.
	mayStandIn := len(g.kept.Copies) == 0 && g.saved.Has(protocol.RunEpochs) && g.saved.Unabridged
	if mayStandIn && g.saved != g.bookmark.saved && g.saved.Position > from.Position+changesPerRead {
		from = g.saved
	}
	return from
}
