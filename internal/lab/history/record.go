package history

import (
	"fmt"
	"strings"
)

// Record is a record of a market, or an entry of a statement, as the API shows it.
// Two answers are the same if their Records are equal.
type Record struct {
	Key
	Position  uint64
	Epoch     uint64
	Outcome   Outcome
	Reason    Reason
	Line      Line
	Status    Status // On a change of status: what it left, or if it was rejected, what it asked for.
	Bet       Bet
	Liability int64
	DecidedAt int64  // Microseconds since 1970.
	Version   uint64 // On a change: the version afterwards.

	Amount, Balance int64 // On a statement. A debt is a balance below zero.

	NotAfter int64 // On a bet: the deadline that it named, if any.
	Details  Packed

	MarketVersion uint64 // On a bet or a change: the version that it named, if any.
	Blanket       bool   // On a suspension: it was one of many.
	BeginsStop    bool   // On a suspension, an exclusion or a freeze: it stands beside the others.
	EndsStop      uint64 // The version of the stop that it ended, unless it opened its book.
	AskedBy       string // On a change, a deposit or a withdrawal: the name of the token that asked for it.
}

// Asked returns the status that a change asked for.
func (r *Record) Asked() Status {
	if r.EndsStop != 0 && !r.BeginsStop {
		return Open
	}
	return r.Status
}

// Key identifies a request. A change to a market has no account, and a write to an account no market.
type Key struct {
	Market, Account, RequestID string
	Kind                       Kind
}

// Kind is zero for a bet and for a change.
type Kind uint8

// The other kinds. The numbers are the API's.
const (
	KindCancel Kind = iota + 5
	KindRelease
	KindPayout
	KindEntry  // All that a client writes on a statement.
	KindRefund // Not in the API, where a refund has the key of its debit.

	KindReversal Kind = 15
)

// IsBet reports whether the key names a bet.
func (k Key) IsBet() bool { return k.Kind == 0 && !k.IsChange() }

// IsChange reports whether the key names a change to its market.
func (k Key) IsChange() bool { return k.Account == "" }

// Refund returns the key of a bet's refund.
func (k Key) Refund() Key { return Key{k.Market, k.Account, k.RequestID, KindRefund} }

func (k Key) String() string {
	if k.Kind == KindEntry {
		return k.Account + "/" + k.RequestID
	}
	if k.Kind == KindReversal {
		return "reversal " + k.Market + "/" + k.Account + "/" + k.RequestID
	}
	return name(k.Kind, "", "", "", "", "", "cancel ", "release ", "payout ", "", "") + k.Market + "/" + k.Account + "/" + k.RequestID
}

// Bet holds a bet's terms.
type Bet struct {
	Selection uint32
	Side      Side
	Price     uint32
	Stake     int64
}

// Side is back or lay.
type Side uint8

// The sides.
const (
	Back Side = iota + 1
	Lay
)

func (s Side) String() string { return name(s, "none", "back", "lay") }

// Outcome is what became of a request.
type Outcome uint8

// The outcomes.
const (
	Accepted Outcome = iota + 1
	Rejected
	Aborted
)

func (o Outcome) String() string { return name(o, "none", "accepted", "rejected", "aborted") }

// Reason says why a request was rejected. The numbers are those of the API.
type Reason uint8

// Status says whether a market takes bets, or an account pays for them. Zero means that it was never created.
type Status uint8

// The statuses.
const (
	Open Status = iota + 1
	Suspended
	Closed
	Frozen
	Excluded
)

func (s Status) String() string {
	return name(s, "unknown", "open", "suspended", "closed", "frozen", "excluded")
}

// Sites is a set of sites. Where a field names one region, it has one member.
type Sites uint8

// The sites.
const (
	North Sites = 1 << iota
	South
	Witness
)

var siteNames = [...]string{"north", "south", "witness"}

// SiteOf returns the site with which a name starts, be it that of a site, a
// node or a market. It returns the empty set for any other name.
func SiteOf(name string) Sites {
	for i, site := range siteNames {
		if strings.HasPrefix(name, site) {
			return 1 << i
		}
	}
	return 0
}

// SitesOf returns the set of the named sites.
func SitesOf(names []string) (set Sites) {
	for _, name := range names {
		set |= SiteOf(name)
	}
	return set
}

func (set Sites) String() string {
	var names []string
	for i, site := range siteNames {
		if set&(1<<i) != 0 {
			names = append(names, site)
		}
	}
	return strings.Join(names, "+")
}

func name[T ~uint8](v T, names ...string) string {
	if int(v) < len(names) {
		return names[v]
	}
	return fmt.Sprintf("#%d", uint8(v))
}
