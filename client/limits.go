package client

import (
	"context"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// LimitChange asks to set, change or lift one of a funded account's limits.
type LimitChange struct {
	Account string
	// RequestID is drawn by NewRequestID if it is empty. A retry repeats it, with the same terms.
	RequestID string
	Kind      LimitKind
	Period    LimitPeriod
	Amount    int64 // In minor units. Zero allows nothing.
	Lift      bool  // Lift the limit. It is ignored unless Amount is zero.
}

// Key returns the key of the change's entry, to resolve it or look it up.
func (l LimitChange) Key() Key { return entryKey(l.Account, l.RequestID) }

func (l LimitChange) key() Key { return l.Key() }

type (
	// Limit is a limit in force, with what is left of it.
	Limit = v1.Limit
	// LimitKind is DepositLimit, StakeLimit or LossLimit.
	LimitKind = v1.LimitKind
	// LimitPeriod is Daily, Weekly or Monthly. The periods are those of the calendar, in UTC.
	LimitPeriod = v1.LimitPeriod
)

// The kinds and the periods of a limit.
const (
	DepositLimit = v1.LimitKind_LIMIT_KIND_DEPOSIT
	StakeLimit   = v1.LimitKind_LIMIT_KIND_STAKE
	LossLimit    = v1.LimitKind_LIMIT_KIND_LOSS

	Daily   = v1.LimitPeriod_LIMIT_PERIOD_DAY
	Weekly  = v1.LimitPeriod_LIMIT_PERIOD_WEEK
	Monthly = v1.LimitPeriod_LIMIT_PERIOD_MONTH
)

// SetAccountLimit returns the entry of the change's key. A new limit or a cut applies at once. A rise or a lifting
// applies after a cooling-off, from the entry's Limit.AppliesAt. It needs the role compliance.
func (c *Client) SetAccountLimit(ctx context.Context, change LimitChange) (EntryReceipt, error) {
	r := c.await(ctx, change)
	return r.Entry, r.Err
}
