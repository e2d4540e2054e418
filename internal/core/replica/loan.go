package replica

import (
	"errors"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// An empty replica skips no further than the witness has trimmed, and is sent the rest. If its region was away for
// long, the owner has left much of that rest to a store. But the witness has kept just those entries, and the hash
// of the one before them. So an owner that no store answers borrows them, and a rebuild needs no store.
//
// It borrows only what that witness has acknowledged in this epoch, which the chain shows to be of the owner's own log.

// Loan is what a witness has of the start of its log, or of the part that it was asked for.
type Loan struct {
	Base    shardlog.Place
	Entries []shardlog.Entry
}

// LoanBytes bounds a loan's entries, as it does those of a read for a replica that lags.
const LoanBytes = catchUpBytes

// Base returns the place before the replica's first entry.
func (u Upkeep) Base() shardlog.Place { return u.log.base }

// AskForLoans calls ask for each range of entries that a leader wants from a witness. An empty range is for the base alone.
func (u Upkeep) AskForLoans(ask func(witness topology.NodeID, first, last uint64)) {
	if u.tenure == nil || u.release.evicted == 0 {
		return
	}
	f := u.tenure.followers
	lender := chooseLender(f)
	if lender == nil {
		return
	}
	if lacksSkipHash(f) {
		ask(lender.node, 1, 0)
	}
	for _, first := range u.history.takeUnreadable() {
		if first <= lender.match {
			ask(lender.node, first, lender.match)
		}
	}
}

// chooseLender returns a witness that answers and holds entries, or nil.
func chooseLender(f *followers) *progress {
	for _, p := range f.all() {
		holds := p.node.Site() == topology.Witness && p.match > f.skipped
		if holds && f.group.answering(p.peer) {
			return p
		}
	}
	return nil
}

// lacksSkipHash reports whether an empty replica waits for the hash of an entry that has been evicted.
func lacksSkipHash(f *followers) bool {
	if f.skipped == 0 || f.skipped > f.release.evicted || f.skipHash.has(f.skipped) {
		return false
	}
	return slices.ContainsFunc(f.all(), func(p *progress) bool { return p.skipBy != 0 && !p.mayRejoin })
}

// Borrow takes a witness's answer.
func (u Upkeep) Borrow(from topology.NodeID, loan Loan) {
	if u.tenure == nil || !u.group.members.Has(from) {
		return
	}
	f := u.tenure.followers
	shared := min(f.match(from), u.raft.committed)
	if loan.Base.Index < shared && u.log.holds(loan.Base.Point) {
		f.skipHash.learn(loan.Base)
	}
	entries := loan.Entries
	if i := slices.IndexFunc(entries, func(e shardlog.Entry) bool { return e.Index > shared || !u.log.holds(e.Point) }); i >= 0 {
		entries = entries[:i]
	}
	if len(entries) > 0 {
		u.history.borrow(entries)
		f.resume()
	}
}

// withoutStores is a log that gives up at once on an entry that has been evicted.
type withoutStores struct{ shardlog.Log }

func (l withoutStores) Entries(lo, hi uint64, maxBytes int) ([]shardlog.Entry, error) {
	entries, err := l.Log.Entries(lo, hi, maxBytes)
	if errors.Is(err, shardlog.ErrArchived) {
		return nil, shardlog.ErrNoStore
	}
	return entries, err
}
