package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"time"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// Funded reports whether Homeward holds an account's money, which it does if the name has a home.
func Funded(account string) bool {
	return strings.HasPrefix(account, "north.") || strings.HasPrefix(account, "south.")
}

// Deposit asks to add to a funded account, and to open it if need be.
type Deposit struct {
	Account string // north.NAME or south.NAME.
	// RequestID is required: a program that repeats its work after a crash must
	// repeat the id too. Take it from the cause, such as the payment's reference.
	RequestID string
	Amount    int64 // In minor units, and positive.
}

// Withdrawal asks to take from a funded account.
type Withdrawal struct {
	Account string
	// RequestID is required, for the same reason as a [Deposit]'s.
	RequestID string
	Amount    int64 // In minor units, and positive.
}

// AccountChange asks to exclude, freeze or reopen a funded account.
type AccountChange struct {
	Account string
	// RequestID is drawn by NewRequestID if it is empty. A retry repeats it,
	// with the same Status, AccountVersion and Until.
	RequestID string
	Status    AccountStatus
	// AccountVersion, if set, rejects the change unless the account is at this version.
	// A reopen needs it: give the Version in the receipt of the change to end.
	AccountVersion uint64
	// Until, if set, is the time before which nobody can end an exclusion. It still takes a reopen afterwards.
	Until time.Time
}

// AccountRead asks for a funded account and one page of its statement.
type AccountRead struct {
	Account string
	After   uint64 // The page starts after this position, in the order of reading.
	Limit   uint32 // The most entries to return, up to 1,000.
	Local   bool   // As in a [Read].

	NewestFirst bool
	// Since and Before, if set, keep only the entries that were decided from the one, and before the other.
	Since, Before time.Time
}

// Key returns the key of the deposit's entry, to resolve it or look it up.
func (d Deposit) Key() Key { return entryKey(d.Account, d.RequestID) }

// Key returns the key of the withdrawal's entry, to resolve it or look it up.
func (w Withdrawal) Key() Key { return entryKey(w.Account, w.RequestID) }

// Key returns the key of the change's entry, to resolve it or look it up.
func (a AccountChange) Key() Key { return entryKey(a.Account, a.RequestID) }

func entryKey(account, requestID string) Key {
	return Key{Account: account, RequestID: requestID, Kind: KindEntry}
}

func (d Deposit) key() Key       { return d.Key() }
func (w Withdrawal) key() Key    { return w.Key() }
func (a AccountChange) key() Key { return a.Key() }
func (r AccountRead) key() Key   { return entryKey(r.Account, "") }

// EntryReceipt is an entry, and the sites that had synced it when it was answered.
type EntryReceipt struct {
	*Entry
	DurableIn []string
}

type (
	// Entry is one line of a funded account's statement. It never changes.
	Entry = v1.Entry
	// Account is a funded account as one replica sees it, with a page of its statement.
	Account = v1.ReadAccountResponse
	// AccountStatus is AccountOpen, AccountExcluded or AccountFrozen.
	AccountStatus = v1.AccountStatus
)

// KindEntry is the kind of the key of a [Deposit], a [Withdrawal], an [AccountChange] or a [LimitChange].
const KindEntry = v1.RecordKind_RECORD_KIND_ENTRY

// The statuses of an account. One that is excluded may not bet or deposit, and one that is frozen may not bet or withdraw.
const (
	AccountOpen     = v1.AccountStatus_ACCOUNT_STATUS_OPEN
	AccountExcluded = v1.AccountStatus_ACCOUNT_STATUS_EXCLUDED
	AccountFrozen   = v1.AccountStatus_ACCOUNT_STATUS_FROZEN
)

// Deposit returns the entry of the deposit's key. The money can be spent at once. A rejection, as by a limit, is no error.
// If ctx ends before that, the error is an [*InDoubtError]. It needs the role cashier.
func (c *Client) Deposit(ctx context.Context, deposit Deposit) (EntryReceipt, error) {
	r := c.await(ctx, deposit)
	return r.Entry, r.Err
}

// Withdraw returns the entry of the withdrawal's key. A rejection is no error, so hand the money over
// only if the entry's outcome is [Accepted]. It needs the role cashier, and waits while a halt is in force.
func (c *Client) Withdraw(ctx context.Context, withdrawal Withdrawal) (EntryReceipt, error) {
	r := c.await(ctx, withdrawal)
	return r.Entry, r.Err
}

// SetAccountStatus excludes, freezes or reopens an account. A reopen must name the version of the change
// that it ends, as in [Client.SetMarketStatus]. It needs the role compliance.
func (c *Client) SetAccountStatus(ctx context.Context, change AccountChange) (EntryReceipt, error) {
	r := c.await(ctx, change)
	if doubt, ok := errors.AsType[*InDoubtError](r.Err); ok {
		doubt.AccountVersion = change.AccountVersion
	}
	return r.Entry, r.Err
}

// ResolveEntry is [Client.ResolveBet] for a key whose Kind is [KindEntry].
func (c *Client) ResolveEntry(ctx context.Context, key Key) (EntryReceipt, error) {
	if key.Kind != KindEntry {
		return EntryReceipt{}, errRecordKey
	}
	r := c.await(ctx, Resolve(key))
	return r.Entry, r.Err
}

// GetEntry is [Client.GetBet] for a key whose Kind is [KindEntry].
func (c *Client) GetEntry(ctx context.Context, key Key) (*Entry, error) {
	if key.Kind != KindEntry {
		return nil, errRecordKey
	}
	r := c.await(ctx, Lookup(key))
	return r.Entry.Entry, r.Err
}

var (
	errRecordKey = fmt.Errorf("%w: the key's Kind is not KindEntry: take it from its request's Key method, or use ResolveBet or GetBet", ErrInvalid)
	errEntryKey  = fmt.Errorf("%w: a key of KindEntry has no record: use ResolveEntry or GetEntry", ErrInvalid)
)

// ReadAccount returns an account and one page of its statement, or [ErrNotFound].
func (c *Client) ReadAccount(ctx context.Context, read AccountRead) (*Account, error) {
	r := c.await(ctx, read)
	return r.Account, r.Err
}

// Statement yields an account's entries after a position, in order, as its owner has them. It
// ends at the entry that was newest when it began, however busy the account is. An error
// is the last item, and is [ErrNotFound] if the account was never opened.
func (c *Client) Statement(ctx context.Context, account string, after uint64) iter.Seq2[*Entry, error] {
	return func(yield func(*Entry, error) bool) {
		read, window := AccountRead{Account: account, After: after}, widestWindow
		for first, end := true, uint64(0); first || read.After < end; {
			if read.Limit = uint32(window.pageSize()); !first {
				read.Limit = uint32(min(window.pageSize(), end-read.After))
			}
			began := time.Now()
			r := c.awaitPage(ctx, window, read)
			if r.Err == errPageTooSlow {
				window = window.narrowed()
				continue
			} else if r.Err != nil {
				yield(nil, r.Err)
				return
			}
			if window = window.after(time.Since(began) - c.distance().nearest); first {
				first, end = false, r.Account.Position
			}
			for _, entry := range r.Account.Entries {
				if !yield(entry, nil) {
					return
				}
				read.After = entry.Position
			}
		}
	}
}
