package client

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"math"
	"slices"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// ErrEscrowShort means that a market's escrow cannot cover all that was to be paid from it,
// and so nothing was sent.
var ErrEscrowShort = errors.New("the escrow is too small")

// Tally says how far DepositAll, PayOutAll or VoidMarket has got.
type Tally struct {
	// Read counts the market's records that have been read, out of Records. Both stay zero if none need be.
	Read    uint64
	Records uint64

	Total    int   // The deposits or payouts to make.
	Accepted int   // Those that have been made, whether by this call or by an earlier one.
	Amount   int64 // Their sum.
	Failures []Failure
}

// Failure is a deposit or payout that moved no money, and never will under its key.
type Failure struct {
	Key Key
	Err error // It was rejected or aborted, or is ErrConflict or ErrInvalid.
}

// DepositAll makes any number of deposits. Each needs a request id of its own, and
// so after an error or a crash it is safe to call again with the same ones.
//
// A deposit that fails stops no other, and is no error: look at the tally's Failures.
// If report is not nil it is called after each answer, on the caller's goroutine.
func (c *Client) DepositAll(ctx context.Context, deposits []Deposit, report func(Tally)) (Tally, error) {
	t := &transfers{client: c, report: report}
	t.Total = len(deposits)
	if err := needRequestIDs(deposits); err != nil {
		return t.Tally, err
	}
	err := sendTransfers(ctx, t, deposits)
	return t.Tally, err
}

// PayOutAll is [Client.DepositAll] for the payouts of one market.
//
// It first checks that the escrow covers those which have not been made yet, and otherwise returns
// [ErrEscrowShort]. A payout is never undone, so paying whichever came first would be worse than paying none.
//
// A payout that it finds among the market's records is not sent again. If the call that made it crashed,
// its account may be credited a moment after this one returns.
func (c *Client) PayOutAll(ctx context.Context, market string, payouts []Payout, report func(Tally)) (Tally, error) {
	t := &transfers{client: c, report: report}
	t.Total = len(payouts)
	if err := needRequestIDs(payouts); err != nil {
		return t.Tally, err
	}
	var wanted escrow
	for _, p := range payouts {
		if p.Market != market || p.Amount <= 0 {
			return t.Tally, fmt.Errorf("%w: %v must be on %s, and its amount positive", ErrInvalid, p.Key(), market)
		}
		wanted.add(p.Account, p.Amount)
	}
	head, err := c.createdMarket(ctx, market)
	if err != nil {
		return t.Tally, err
	}
	if wanted.within(head) != nil {
		// An earlier call may have made some, and only the market's records can tell.
		if payouts, err = t.unpaid(ctx, market, head, payouts); err != nil {
			return t.Tally, err
		}
	}
	err = sendTransfers(ctx, t, payouts)
	return t.Tally, err
}

// transfers is the state of one DepositAll, PayOutAll or VoidMarket.
type transfers struct {
	Tally
	client *Client
	report func(Tally)
}

func (t *transfers) step() {
	if t.report != nil {
		t.report(t.Tally)
	}
}

// needRequestIDs refuses a request for which the Client would draw an id: a second call would pay it again.
// It also refuses a key that comes twice, which would be paid once and counted twice.
func needRequestIDs[R Request](requests []R) error {
	seed := maphash.MakeSeed()
	seen := make(map[uint64]bool, len(requests)) // Hashes, since there may be millions.
	for i, r := range requests {
		key := r.key()
		if key.RequestID == "" {
			return fmt.Errorf("%w: %v has no request id", ErrInvalid, key)
		}
		hash := maphash.Comparable(seed, key)
		if seen[hash] && slices.ContainsFunc(requests[:i], func(earlier R) bool { return earlier.key() == key }) {
			return fmt.Errorf("%w: %v comes twice: give each its own request id", ErrInvalid, key)
		}
		seen[hash] = true
	}
	return nil
}

func sendTransfers[R Request](ctx context.Context, t *transfers, requests []R) error {
	all := func(yield func(Request) bool) {
		for _, r := range requests {
			if !yield(r) {
				return
			}
		}
	}
	return t.client.SendAll(ctx, all, t.count)
}

// decision is what an Entry and a Record have in common.
type decision interface {
	GetOutcome() v1.Outcome
	GetReason() v1.Reason
	GetAmount() int64
}

// count takes in one result. An error that the other requests would meet too ends them all.
func (t *transfers) count(request Request, r Result) error {
	defer t.step()
	var d decision = r.Receipt.Record
	if r.Entry.Entry != nil {
		d = r.Entry.Entry
	}
	var failure error
	switch {
	case errors.Is(r.Err, ErrConflict), errors.Is(r.Err, ErrInvalid):
		failure = r.Err
	case r.Err != nil:
		return r.Err
	case d.GetOutcome() == Rejected:
		failure = fmt.Errorf("rejected with %v", d.GetReason())
	case d.GetOutcome() == Aborted:
		failure = errors.New("aborted by a resolve")
	default:
		t.Accepted++
		t.Amount += d.GetAmount()
		return nil
	}
	t.Failures = append(t.Failures, Failure{request.key(), failure})
	return nil
}

// unpaid counts the payouts that had been made at head, and returns the others if the escrow at head covers them.
func (t *transfers) unpaid(ctx context.Context, market string, head *Reading, payouts []Payout) ([]Payout, error) {
	paid := map[Key]int64{} // Zero for a key that was rejected or aborted.
	err := t.readRecords(ctx, market, head, func(r *Record) {
		switch key := (Key{market, r.Account, r.RequestId, PayoutKey}); {
		case r.Payout && r.Outcome == Accepted:
			paid[key] = r.Amount
		case r.Payout:
			paid[key] = 0
		}
	})
	if err != nil {
		return nil, err
	}
	var rest []Payout
	var wanted escrow
	for _, p := range payouts {
		switch amount, decided := paid[p.Key()]; {
		case amount == p.Amount:
			t.Accepted++
			t.Amount += amount
		case decided: // It can take nothing, and its answer will say why.
			rest = append(rest, p)
		default:
			rest = append(rest, p)
			wanted.add(p.Account, p.Amount)
		}
	}
	return rest, wanted.within(head)
}

// escrow is what some payouts need of each of a market's two kinds of money.
// A sum stops at the largest uint64, which no market holds.
type escrow struct{ funded, plain uint64 }

func (e *escrow) add(account string, amount int64) {
	sum := &e.plain
	if Funded(account) {
		sum = &e.funded
	}
	*sum += min(uint64(amount), math.MaxUint64-*sum)
}

func (e *escrow) within(market *Reading) error {
	const short = "%w: %s accounts are still to be paid %d, and it holds %d of their money"
	if e.funded > uint64(market.FundedEscrow) {
		return fmt.Errorf(short, ErrEscrowShort, "funded", e.funded, market.FundedEscrow)
	}
	if plain := market.Escrow - market.FundedEscrow; e.plain > uint64(plain) {
		return fmt.Errorf(short, ErrEscrowShort, "plain", e.plain, plain)
	}
	return nil
}

// createdMarket reads a market from its owner. One that has only rejections is not found.
func (c *Client) createdMarket(ctx context.Context, market string) (*Reading, error) {
	head, err := c.ReadMarket(ctx, Read{Market: market})
	if err == nil && head.Version == 0 {
		err = ErrNotFound
	}
	return head, err
}

// pagesAtOnce hides the round trips of an owner read. A node reads only four pages
// at a time from its disk, so many more would just queue ahead of other readers.
const pagesAtOnce = 12

// readRecords visits a market's records in order, up to head's position.
// Positions have no gaps, so each page can be asked for before the last has come.
func (t *transfers) readRecords(ctx context.Context, market string, head *Reading, visit func(*Record)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	t.Records = head.Position
	var pages []chan Result
	for asked := uint64(0); t.Read < t.Records; pages = pages[1:] {
		for asked < t.Records && len(pages) < pagesAtOnce {
			read := Read{Market: market, After: asked, Limit: uint32(min(t.Records-asked, maxPage))}
			page := make(chan Result, 1)
			go func() { page <- t.client.await(ctx, read) }()
			pages = append(pages, page)
			asked += uint64(read.Limit)
		}
		page := <-pages[0]
		if page.Err != nil {
			return fmt.Errorf("read %s after position %d: %w", market, t.Read, page.Err)
		}
		records := page.Reading.Records
		// A record that went missing here would be a bet that is never paid back.
		if uint64(len(records)) != min(t.Records-t.Read, maxPage) {
			return fmt.Errorf("%s gave %d records after position %d, though it had %d in all", market, len(records), t.Read, t.Records)
		}
		for _, r := range records {
			visit(r)
		}
		t.Read += uint64(len(records))
		t.step()
	}
	return nil
}
