package ledger

import (
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// A checkpoint has one value for each account that has changed, with all that is known of it. Only this file looks inside.
//
//	account = balance held changes position entry time status flags limits? (refunded reversed (length stops)?)?

func (f *Funds) appendValue(b []byte, id string, a *account) []byte {
	if b = appendAccount(b, a); a.limitRun != 0 {
		b = f.accounts.limits.of(a).append(b)
	}
	stops := f.stops[id]
	if u, ok := f.undone[id]; ok || stops != "" {
		b = wire.Uint(wire.Uint(b, u.Refunded), u.Reversed)
	}
	if stops != "" {
		b = wire.Bytes(b, stops)
	}
	return b
}

// readValue replaces what an older value of the account has left, if there was one. It keeps no part of id or of r.
func (f *Funds) readValue(r *wire.Reader, id string, a *account) {
	var scratch [maxLimitRun]limit
	read, hasLimits := readAccount(r)
	ls := limits(scratch[:0])
	if hasLimits {
		ls = readLimits(r, ls)
	}
	read.limitRun = a.limitRun
	*a = read
	f.accounts.limits.put(a, ls)
	if r.Len() > 0 {
		if u := (Undone{int64(r.Uint()), int64(r.Uint())}); u != (Undone{}) {
			f.undone.Set(id, u)
		}
	}
	var stops schema.Stops
	if r.Len() > 0 {
		stops = readStops(r)
	}
	f.setStops(id, stops)
}

func appendAccount(b []byte, a *account) []byte {
	b = wire.Uint(wire.Uint(wire.Uint(b, zigzag(a.balance)), a.held), a.changes)
	b = wire.Uint(wire.Uint(wire.Uint(b, a.position), a.entry), a.time)
	flags := wire.Flag(a.opened, openedFlag) | wire.Flag(a.hidesExclusion, hidesExclusionFlag) | wire.Flag(a.mayHideExclusion() && !a.hidesExclusion, hidesNothingFlag)
	return wire.Uint(wire.Uint(b, a.status), flags|wire.Flag(a.charged, chargedFlag)|wire.Flag(a.limitRun != 0, hasLimitsFlag))
}

// An account's flags. A checkpoint from before protocol 13 has only the first.
const (
	openedFlag = 1 << iota
	hidesExclusionFlag
	hidesNothingFlag
	chargedFlag
	hasLimitsFlag

	accountFlags = 1<<iota - 1
)

func (a *account) mayHideExclusion() bool { return a.status == schema.Frozen && a.changes > 1 }

// readAccount takes an old checkpoint's freeze to hide an exclusion if it may. To be wrong costs one more reopen.
// An upgrade keeps such a checkpoint only where the log cannot be replayed.
func readAccount(r *wire.Reader) (a account, hasLimits bool) {
	a = account{
		balance: int64(unzigzag(r.Uint())), held: schema.ReadAmount(r), changes: r.Uint(),
		position: r.Uint(), entry: r.Uint(), time: schema.Micros(r.Uint()), status: schema.Status(r.UintUpTo(uint64(schema.Excluded))),
	}
	flags := r.UintUpTo(accountFlags)
	a.opened, a.charged = flags&openedFlag != 0, flags&chargedFlag != 0
	a.hidesExclusion = flags&hidesExclusionFlag != 0 || a.mayHideExclusion() && flags&hidesNothingFlag == 0
	return a, flags&hasLimitsFlag != 0
}
