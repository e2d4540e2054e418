package ledger

import (
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// Before protocol 12, a restore or a recovery that accepted loss wrote no Opening. It took the epochs to a new million, far up, and each
// market's version leapt past that million at its next change. A market that has not changed since still owes that leap.
// Without it, a new suspension would get the version of a lost one, and the lost one's reopen would end it.
const (
	epochsPerLoss   = 1_000_000
	firstLossyEpoch = 1 << 50 / epochsPerLoss * epochsPerLoss
)

// SetEpoch tells the draft its owner's epoch.
func (d *Draft) SetEpoch(epoch topology.Epoch) {
	if epoch >= firstLossyEpoch {
		d.versionFloor = uint64(epoch - epoch%epochsPerLoss)
	}
}

// payLeap raises the version of an accepted change, if its market owes a leap. An Opening has paid for every market.
func (d *Draft) payLeap(rec *schema.Record) {
	owes := rec.Version <= d.versionFloor && rec.Version != 0 && d.halts.leaps == 0
	if owes && rec.Outcome == schema.Accepted && !schema.IsInternal(rec.Market) {
		rec.Version, rec.Leaps = d.versionFloor+1, true
	}
}
