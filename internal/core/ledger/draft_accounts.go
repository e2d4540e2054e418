package ledger

import (
	"github.com/kestrel-odds/homeward/internal/core/keyed"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// draftedAccounts holds a draft's copies of the accounts that have changes in flight. Each funded bet
// makes two, for a round trip each. So they are used again, and a debit allocates nothing.
type draftedAccounts struct {
	applied *accounts
	hasher  hasher
	byName  keyed.Table[draftedAccount] // Under hashMarket of their names.
	free    []*draftedAccount

	// Several rules ask about a debit's account in turn. These have the last that was found: its copy, or if it has none, its slot.
	last     *draftedAccount
	lastSlot *accountSlot
}

// draftedAccount is an account as the changes in flight leave it.
type draftedAccount struct {
	account
	hash     uint64
	inFlight int
	limits   limits
	stops    *schema.Stops // Nil unless a change of status has been among them.
	name     []byte
	room     [24]byte // For most names.
}

// maxFreeAccounts bounds what a burst leaves behind.
const maxFreeAccounts = 4 << 10

// find returns an account's copy. If it has none, it returns its slot, which is nil if it has no statement.
func (ds *draftedAccounts) find(id string) (*draftedAccount, *accountSlot) {
	as := ds.applied
	if ds.last != nil && string(ds.last.name) == id || ds.lastSlot != nil && ds.lastSlot.id() == id {
		return ds.last, ds.lastSlot
	}
	ds.last, ds.lastSlot = ds.byName.Find(ds.hasher.hashMarket(id), func(a *draftedAccount) bool { return string(a.name) == id }), nil
	if ds.last == nil {
		if ref := as.find(as.hash(id), id); ref != 0 {
			ds.lastSlot = as.slot(ref)
		}
	}
	return ds.last, ds.lastSlot
}

// withLimits returns an account with the changes in flight, and limits that the caller must not change.
func (ds *draftedAccounts) withLimits(id string) (account, limits) {
	switch a, slot := ds.find(id); {
	case a != nil:
		return a.account, a.limits
	case slot != nil:
		return slot.account, ds.applied.limits.of(&slot.account)
	}
	return account{}, nil
}

// change returns the draft's copy of an account, for one more change.
func (ds *draftedAccounts) change(id string) *draftedAccount {
	a, slot := ds.find(id)
	if a == nil {
		a = ds.newCopy()
		a.hash, a.name = ds.hasher.hashMarket(id), append(a.room[:0], id...)
		if slot != nil {
			a.account, a.limits = slot.account, append(a.limits, ds.applied.limits.of(&slot.account)...)
		}
		ds.byName.Add(a.hash, a)
		ds.last, ds.lastSlot = a, nil
	}
	a.inFlight++
	return a
}

func (ds *draftedAccounts) newCopy() (a *draftedAccount) {
	if len(ds.free) == 0 {
		return new(draftedAccount)
	}
	a, ds.free = ds.free[len(ds.free)-1], ds.free[:len(ds.free)-1]
	*a = draftedAccount{limits: a.limits[:0]}
	return a
}

// forgetChange is called when the ledger has applied one of an account's changes.
func (ds *draftedAccounts) forgetChange(id string) {
	a, _ := ds.find(id)
	if a.inFlight--; a.inFlight > 0 {
		return
	}
	ds.byName.Remove(a.hash, a)
	if ds.last = nil; len(ds.free) < maxFreeAccounts {
		ds.free = append(ds.free, a)
	}
}
