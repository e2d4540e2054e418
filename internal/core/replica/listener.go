package replica

import "github.com/kestrel-odds/homeward/internal/core/ledger"

// Listener hears of the changes that cannot wait until the replica has finished with an event. The service is one.
// It may use the View meanwhile, and must not give the replica another event.
type Listener interface {
	// SetTime comes first in each event.
	SetTime(now Time)
	// OnElected says that the replica has won an epoch.
	OnElected(*Tenure)
	// OnStepDown says that it is about to give that epoch up.
	OnStepDown()
	// OnNewOwner says that another replica has begun to take requests.
	OnNewOwner()
	// SetLedger says that the ledger has been replaced, or dropped if books is nil.
	SetLedger(books *ledger.Ledger)
	// Idle reports whether it holds no call, so that the replica may go dormant or forget its history.
	Idle() bool
}

// Listen must be called once, before the first event.
func (r *Replica) Listen(l Listener) { r.listener = l }
