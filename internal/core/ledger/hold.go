package ledger

// Reconciling can rebuild only what has a second half in some log. A lost withdrawal or self-exclusion has none, and
// nothing that is left shows whether there was one. So a shard that has reconciled puts its funds on hold: it rejects funded
// bets as a halt does, and decides no withdrawal but a Resent one, until the operator says that all which was lost has been sent again.
//
// The settlement that ends reconciling begins the hold, so there is no moment between the two. The record of a
// ResumeFunds ends it. That has the form of an aborted halt, under an id that no halt can have.

// settlesAndHolds is the serial in the settlement that ends reconciling, from protocol 13 on.
const settlesAndHolds = settlesAll - 1

// OnHold reports whether the shard waits for a ResumeFunds, as applied.
func (f *Funds) OnHold() bool { return f.onHold }
