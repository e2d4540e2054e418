package replica

import (
	"github.com/kestrel-odds/homeward/internal/base/invariant"
)

// Books is a replica's ledger as its node sees it.
type Books struct {
	*release // Its ledger is nil at the witness, and during a rebuild.
	saver    *saver
}

// Books returns the replica's.
func (r *Replica) Books() Books { return Books{r.release, r.saver} }

// accountsPerMarket is how many accounts can be frozen in the room that it takes to stop one market.
const accountsPerMarket = 4

// Stoppable counts, in markets, what a full disk must still have room for: to stop each market that is open
// or suspended, to freeze each funded account, and to close each transfer. A witness knows of none.
func (b Books) Stoppable() int {
	if b.ledger == nil {
		return 0
	}
	funds := &b.ledger.Funds
	return b.ledger.LiveMarkets() + (funds.CountAccounts()+funds.CountTransfers())/accountsPerMarket
}

// HadDeposit is false at a replica with no ledger, which cannot tell.
func (b Books) HadDeposit() bool { return b.ledger != nil && b.ledger.Funds.HadDeposit() }

// CheckpointPast is for an entry that has rotted, and may have no copy anywhere. A restart must not have to replay it.
func (b Books) CheckpointPast(entry uint64) {
	if b.ledger != nil && !b.saver.exhausted {
		invariant.Must(b.ledger.CheckpointPast(entry))
	}
}
