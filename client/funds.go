package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// Funded reports whether Homeward holds an account's money: whether its name has a home.
func Funded(account string) bool {
	return strings.HasPrefix(account, "north.") || strings.HasPrefix(account, "south.")
}

// Deposit asks to add to a funded account, and to open it if need be.
type Deposit struct {
	Account string // north.NAME or south.NAME.
	// RequestID is drawn by NewRequestID if it is empty. A retry repeats it.
	RequestID string
	Amount    int64 // In minor units, and positive.
}

// Withdrawal asks to take from a funded account.
type Withdrawal struct {
	Account string
	// RequestID is drawn by NewRequestID if it is empty. A retry repeats it.
	RequestID string
	Amount    int64 // In minor units, and positive.
}

// Payout asks to move money from a market's escrow to an account.
type Payout struct {
	Market  string
	Account string // Funded or plain.
	// RequestID is drawn by NewRequestID if it is empty. One that is derived from what is
	// being paid, such as the bet's position, makes a whole settlement safe to run again.
	RequestID string
	Amount    int64 // In minor units, and positive.
}

// AccountChange asks to freeze or reopen a funded account.
type AccountChange struct {
	Account string
	// RequestID is drawn by NewRequestID if it is empty. A retry repeats it,
	// with the same Status and AccountVersion.
	RequestID string
	Status    AccountStatus
	// AccountVersion, if set, rejects the change unless the account is at this version.
	// A reopen needs it: give the Version in the receipt of the freeze to end.
	AccountVersion uint64
}

// AccountRead asks for a funded account and one page of its statement.
type AccountRead struct {
	Account string
	After   uint64 // The page starts after this position.
	Limit   uint32 // The most entries to return, up to 1,000.
	// Local lets a replica in the region that is asked answer from what it has,
	// which may lag. Otherwise the owner answers.
	Local bool
}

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
	// AccountStatus is AccountOpen or AccountFrozen.
	AccountStatus = v1.AccountStatus
)

// The statuses of an account.
const (
	AccountOpen   = v1.AccountStatus_ACCOUNT_STATUS_OPEN
	AccountFrozen = v1.AccountStatus_ACCOUNT_STATUS_FROZEN
)

// Deposit returns the entry of the deposit's key. The money can be spent at once.
// If ctx ends before that, the error is an [*InDoubtError], as for every write.
func (c *Client) Deposit(ctx context.Context, deposit Deposit) (EntryReceipt, error) {
	r := c.await(ctx, deposit)
	return r.Entry, r.Err
}

// Withdraw returns the entry of the withdrawal's key. A rejection is no error, so hand
// the money over only if the entry's outcome is [Accepted].
func (c *Client) Withdraw(ctx context.Context, withdrawal Withdrawal) (EntryReceipt, error) {
	r := c.await(ctx, withdrawal)
	return r.Entry, r.Err
}

// PayOut returns the record of the payout's key. If it is accepted, a funded account
// can spend the money at once. Use [Client.SendAll] to pay out a whole market.
func (c *Client) PayOut(ctx context.Context, payout Payout) (Receipt, error) {
	r := c.await(ctx, payout)
	return r.Receipt, r.Err
}

// SetAccountStatus freezes or reopens an account. A reopen names the version that it
// reopens, which is found and retried as in [Client.SetMarketStatus].
func (c *Client) SetAccountStatus(ctx context.Context, change AccountChange) (EntryReceipt, error) {
	if change.Status == AccountOpen && change.AccountVersion == 0 && change.RequestID == "" {
		account, err := c.ReadAccount(ctx, AccountRead{Account: change.Account})
		if err != nil {
			return EntryReceipt{}, fmt.Errorf("read the version of %s, so no reopen was sent: %w", change.Account, err)
		}
		change.AccountVersion = account.Version
	}
	r := c.await(ctx, change)
	if doubt, ok := errors.AsType[*InDoubtError](r.Err); ok {
		doubt.AccountVersion = change.AccountVersion
	}
	return r.Entry, r.Err
}

// ResolveEntry is [Client.ResolveBet] for a key whose Kind is [EntryKey].
func (c *Client) ResolveEntry(ctx context.Context, key Key) (EntryReceipt, error) {
	r := c.awaitKind(ctx, EntryKey, Resolve(key))
	return r.Entry, r.Err
}

// GetEntry is [Client.GetBet] for a key whose Kind is [EntryKey].
func (c *Client) GetEntry(ctx context.Context, key Key) (*Entry, error) {
	r := c.awaitKind(ctx, EntryKey, Lookup(key))
	return r.Entry.Entry, r.Err
}

// ResolvePayout is [Client.ResolveBet] for a key whose Kind is [PayoutKey].
func (c *Client) ResolvePayout(ctx context.Context, key Key) (Receipt, error) {
	r := c.awaitKind(ctx, PayoutKey, Resolve(key))
	return r.Receipt, r.Err
}

// GetPayout is [Client.GetBet] for a key whose Kind is [PayoutKey].
func (c *Client) GetPayout(ctx context.Context, key Key) (*Record, error) {
	r := c.awaitKind(ctx, PayoutKey, Lookup(key))
	return r.Receipt.Record, r.Err
}

// ReadAccount returns an account and one page of its statement, or [ErrNotFound].
func (c *Client) ReadAccount(ctx context.Context, read AccountRead) (*Account, error) {
	r := c.await(ctx, read)
	return r.Account, r.Err
}

// maxPage is the API's limit.
const maxPage = 1000

// Statement yields an account's entries after a position, in order, as its owner has them. It
// ends at the entry that was newest when it began, however busy the account is. An error
// is the last item, and is [ErrNotFound] if the account was never opened.
func (c *Client) Statement(ctx context.Context, account string, after uint64) iter.Seq2[*Entry, error] {
	return func(yield func(*Entry, error) bool) {
		read := AccountRead{Account: account, After: after, Limit: maxPage}
		for end := uint64(0); read.Limit > 0; {
			page, err := c.ReadAccount(ctx, read)
			if err != nil {
				yield(nil, err)
				return
			}
			if end == 0 {
				end = page.Position
			}
			for _, entry := range page.Entries {
				if !yield(entry, nil) {
					return
				}
				read.After = entry.Position
			}
			read.Limit = uint32(min(end-min(end, read.After), maxPage))
		}
	}
}

// Key returns the key to resolve or look up.
func (d Deposit) Key() Key { return entryKey(d.Account, d.RequestID) }

// Key returns the key to resolve or look up.
func (w Withdrawal) Key() Key { return entryKey(w.Account, w.RequestID) }

// Key returns the key to resolve or look up.
func (a AccountChange) Key() Key { return entryKey(a.Account, a.RequestID) }

// Key returns the key to resolve or look up.
func (p Payout) Key() Key { return Key{p.Market, p.Account, p.RequestID, PayoutKey} }

func entryKey(account, requestID string) Key {
	return Key{Account: account, RequestID: requestID, Kind: EntryKey}
}

func (d Deposit) key() Key       { return d.Key() }
func (w Withdrawal) key() Key    { return w.Key() }
func (a AccountChange) key() Key { return a.Key() }
func (p Payout) key() Key        { return p.Key() }
func (r AccountRead) key() Key   { return entryKey(r.Account, "") }

func (d Deposit) withID(id string) Request {
	d.RequestID = id
	return d
}

func (w Withdrawal) withID(id string) Request {
	w.RequestID = id
	return w
}

func (a AccountChange) withID(id string) Request {
	a.RequestID = id
	return a
}

func (p Payout) withID(id string) Request {
	p.RequestID = id
	return p
}
