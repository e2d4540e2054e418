package resend

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/ops/books"
	"github.com/kestrel-odds/homeward/internal/ops/payments"
)

// withdrawalsAtOnce is low because each is a call of its own.
const withdrawalsAtOnce = 64

// Lines returns how many requests the file has.
func (f *File) Lines() int { return len(f.lines) }

// Send puts every line in the ledger, and ends the halt and the hold that the loss began. The shards
// must have reconciled. After an error funds may still be on hold, and it is safe to call again.
func (f *File) Send(ctx context.Context, c *client.Client, everyShardOnHold bool) error {
	batch, err := f.batchOfLoss(ctx, c)
	if err != nil {
		return fmt.Errorf("nothing was sent: %w", err)
	}
	s := &sender{File: f, client: c, batch: batch, onHold: everyShardOnHold, faults: map[int]error{}}
	check := func() error {
		return s.do(ctx, s.checkVoids, s.checkHold, s.findLookalikes, s.checkMarkets, s.checkExclusions)
	}
	return batch.InTurn(ctx, c, f.keysInDoubt, f.Queueing, check, func(turn *payments.Turn) error {
		s.turn = turn
		return s.sendInOrder(ctx)
	})
}

func (s *sender) sendInOrder(ctx context.Context) error {
	send := func(kinds ...string) func(context.Context) error {
		return func(ctx context.Context) error { return s.send(ctx, s.requests(kinds...)) }
	}
	return s.do(ctx,
		send("close", "void", "suspend", "exclude"), // Plain accounts can bet as soon as the halt ends.
		s.setLimits, // So that the deposits count against them.
		send("deposit"),
		s.endHalts, // No money leaves a market or an account until then.
		s.checkPayees,
		s.moveEscrows,
		s.withdraw,     // It may need all the money above.
		send("freeze"), // It would have had a withdrawal rejected for good.
		s.awaitDebits,
		s.client.ResumeFunds,
	)
}

func (s *sender) do(ctx context.Context, steps ...func(context.Context) error) error {
	for _, step := range steps {
		if err := errors.Join(step(ctx), s.err()); err != nil {
			return err
		}
	}
	return nil
}

type sender struct {
	*File
	client *client.Client
	batch  *payments.Batch
	turn   *payments.Turn
	onHold bool
	faults map[int]error // By line. A step goes on after one, so that the operator can mend them all at once.
}

func (s *sender) fault(key client.Key, err error) {
	if err != nil {
		s.faults[s.lines[key]] = err
	}
}

func (s *sender) err() error {
	var all []error
	for _, line := range slices.Sorted(maps.Keys(s.faults)) {
		all = append(all, fmt.Errorf("line %d: %w", line, s.faults[line]))
	}
	return errors.Join(all...)
}

func (s *sender) requests(kinds ...string) (all []client.Request) {
	for _, kind := range kinds {
		all = append(all, s.byKind[kind]...)
	}
	return all
}

// checkHold refuses to end a halt that is all which guards a lost withdrawal's money. A release before the hold left it so.
func (s *sender) checkHold(ctx context.Context) error {
	if s.onHold || len(s.requests("withdrawal", "freeze")) == 0 {
		return nil
	}
	halts, err := s.haltsOfLosses(ctx)
	if err == nil && len(halts) > 0 {
		err = errors.New("an earlier release reconciled this loss, so funds are not on hold, and a new withdrawal could overtake a lost one. Follow the steps in that release's docs/funds.md")
	}
	return err
}

// awaitDebits waits until every bet that has been paid for has its record, which during the hold is a refusal.
//
// Only a bet's debit looks at its account's status, and only its market looks at the hold. So a bet that was debited before
// an exclusion or a freeze came back would get past both, if it reached its market after the hold. No such debit is made from now
// on, and the books balance only once each that was open has been refunded.
func (s *sender) awaitDebits(ctx context.Context) error {
	report, err := books.Check(ctx, s.client, nil)
	if err == nil && len(report.Gaps) > 0 {
		err = errors.New("a transfer is in doubt, and may be the stake of an account that has been stopped since: see homeward books check")
	}
	return err
}

func isFrozen(account string) error {
	return fmt.Errorf("%s is frozen: end that with homeward account reopen, and add a freeze with a new request id if it should stay so", account)
}

// release sends those that ask for all that is left last, or they would take what the others need.
func (s *sender) release(ctx context.Context, releases []client.Request) error {
	byAll := map[bool][]client.Request{}
	for _, request := range releases {
		all := request.(client.Release).All
		byAll[all] = append(byAll[all], request)
	}
	if err := s.send(ctx, byAll[false]); err != nil || len(s.faults) > 0 {
		return err
	}
	return s.send(ctx, byAll[true])
}

// void gives back what is left of every bet, on markets that its lines have already closed.
func (s *sender) void(ctx context.Context, voids []client.Request) error {
	for _, request := range voids {
		_, err := s.client.VoidMarket(ctx, keyOf(request).Market, nil)
		s.fault(keyOf(request), err)
	}
	return nil
}

func (s *sender) send(ctx context.Context, requests []client.Request) error {
	return s.client.SendAll(ctx, slices.Values(requests), func(request client.Request, r client.Result) error {
		s.turn.Note(r.Err)
		switch key := keyOf(request); {
		case errors.Is(r.Err, client.ErrConflict):
			s.fault(key, s.judgeConflict(ctx, request, r.Err))
		case r.Err != nil:
			return fmt.Errorf("line %d: %w", s.lines[key], r.Err)
		case key.Kind == client.KindEntry:
			s.fault(key, whyNotAccepted(r.Entry.Outcome, r.Entry.Reason))
		case key.Kind == client.KindChange && r.Receipt.Reason == pb.Reason_REASON_MARKET_CLOSED: // It takes no bets, which is all that was asked.
		default:
			s.fault(key, whyNotAccepted(r.Receipt.Outcome, r.Receipt.Reason))
		}
		return nil
	})
}

// judgeConflict excuses a request that survived, and differs from its line only in what no line can say: the version that
// it named, a suspension's blanket mark, or that a release asked for all that was left, or was part of a void.
func (s *sender) judgeConflict(ctx context.Context, request client.Request, conflict error) error {
	switch change := request.(type) {
	case client.AccountChange:
		if e, err := s.client.GetEntry(ctx, change.Key()); err != nil || e.Outcome == client.Accepted && e.Status == change.Status && !isReopen(e) {
			return err
		}
	case client.Release:
		r, err := s.client.GetBet(ctx, change.Key())
		if err != nil {
			return err
		}
		sameMoney := r.Amount == change.Amount || change.All && r.Remaining == 0
		if r.Outcome == client.Accepted && sameMoney && r.BetRequestId == change.BetRequestID && r.Cause == change.Cause {
			return nil
		}
	case client.StatusChange:
		r, err := s.client.ResolveBet(ctx, keyOf(change)) // The key has a record, so this aborts nothing.
		if err != nil {
			return err
		}
		askedForIt := r.Status == change.Status && r.Amendment == nil && !isReopen(r)
		if r.Outcome == client.Accepted && askedForIt {
			return nil
		}
		if m, err := s.client.ReadMarket(ctx, client.Read{Market: change.Market}); err != nil || m.Status == client.Closed {
			return err
		}
		if r.Outcome != client.Accepted {
			return whyNotAccepted(r.Outcome, r.Reason)
		}
	}
	return conflict
}

// stopChange is a record or an entry.
type stopChange interface {
	GetBeginsStop() bool
	GetEndsStop() uint64
}

// isReopen reports whether a change only ended one of several stops. Its status is then that of those which it left.
func isReopen(c stopChange) bool { return c.GetEndsStop() != 0 && !c.GetBeginsStop() }

func whyNotAccepted(outcome pb.Outcome, reason pb.Reason) error {
	switch outcome {
	case client.Accepted:
		return nil
	case client.Rejected:
		return fmt.Errorf("it is rejected with %v, which is final for its request id", reason)
	}
	return errors.New("a resolve has aborted it, which is final: give it a new request id")
}

// haltsOfLosses leaves out those that a trader began.
func (s *sender) haltsOfLosses(ctx context.Context) ([]*client.Halt, error) {
	halts, unreachable, err := s.client.ListHalts(ctx)
	if err == nil && len(unreachable) > 0 {
		err = fmt.Errorf("shard %s could not be asked for its halts: see homeward status", unreachable[0])
	}
	return slices.DeleteFunc(halts, func(h *client.Halt) bool { return h.AskedBy != ledger.OpenedBy }), err
}

func (s *sender) endHalts(ctx context.Context) error {
	halts, err := s.haltsOfLosses(ctx)
	if err != nil {
		return err
	}
	for _, halt := range halts {
		if _, err := s.client.ReopenAll(ctx, halt.Id, nil); err != nil {
			return err
		}
	}
	return nil
}

func (s *sender) withdraw(ctx context.Context) error {
	lost, err := s.lostWithdrawals(ctx)
	if err != nil {
		return err
	}
	return s.withdrawAll(ctx, lost)
}

// withdrawAll sends none unless all would be accepted, since a rejection would use up a key under which money
// has been handed over. No bet or new withdrawal can take money from an account during the hold.
func (s *sender) withdrawAll(ctx context.Context, lost map[string][]client.Withdrawal) error {
	if err := s.checkAccounts(ctx, lost); err != nil || len(s.faults) > 0 {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(withdrawalsAtOnce)
	for _, withdrawals := range lost {
		for _, w := range withdrawals {
			group.Go(func() error {
				receipt, err := s.client.ResendWithdrawal(ctx, w)
				s.turn.Note(err)
				if err == nil {
					err = whyNotAccepted(receipt.Outcome, receipt.Reason)
				}
				if err != nil {
					return fmt.Errorf("line %d: %w", s.lines[w.Key()], err)
				}
				return nil
			})
		}
	}
	return group.Wait()
}

// lostWithdrawals returns those whose keys have no entry, by account.
func (s *sender) lostWithdrawals(ctx context.Context) (map[string][]client.Withdrawal, error) {
	lost, byLookup := map[string][]client.Withdrawal{}, map[client.Request]client.Withdrawal{}
	for _, request := range s.byKind["withdrawal"] {
		byLookup[client.Lookup(keyOf(request))] = request.(client.Withdrawal)
	}
	return lost, s.client.SendAll(ctx, maps.Keys(byLookup), func(lookup client.Request, r client.Result) error {
		switch w := byLookup[lookup]; {
		case errors.Is(r.Err, client.ErrNotFound):
			lost[w.Account] = append(lost[w.Account], w)
		case r.Err != nil:
			return fmt.Errorf("line %d: %w", s.lines[w.Key()], r.Err)
		case r.Entry.Outcome != client.Accepted:
			s.fault(w.Key(), whyNotAccepted(r.Entry.Outcome, r.Entry.Reason))
		case r.Entry.Kind != pb.EntryKind_ENTRY_KIND_WITHDRAWAL || r.Entry.Amount != w.Amount:
			s.fault(w.Key(), fmt.Errorf("the ledger has another entry under its key: see position %d of %s", r.Entry.Position, w.Account))
		}
		return nil
	})
}

func (s *sender) checkAccounts(ctx context.Context, lost map[string][]client.Withdrawal) error {
	var reads []client.Request
	for account := range lost {
		reads = append(reads, client.AccountRead{Account: account})
	}
	return s.client.SendAll(ctx, slices.Values(reads), func(read client.Request, r client.Result) error {
		if r.Err != nil && !errors.Is(r.Err, client.ErrNotFound) {
			return r.Err
		}
		account, sum := read.(client.AccountRead).Account, int64(0)
		for _, w := range lost[account] {
			sum += min(w.Amount, math.MaxInt64-sum)
		}
		has := r.Account.GetBalance() - r.Account.GetDebt() + r.Account.GetHeld() // What is held is about to be refunded.
		if has < sum && r.Account != nil {
			reversed, err := s.reversedSinceTheLoss(ctx, account)
			if has += reversed; err != nil {
				return err
			}
		}
		frozen, err := s.hasFreeze(ctx, account, r.Account)
		switch first := lost[account][0].Key(); {
		case err != nil:
			return err
		case has < sum:
			s.fault(first, fmt.Errorf("%s has %d, and its lost withdrawals come to %d: add a line for each deposit, payout, release and void that paid for them. "+
				"Write the rest off with a deposit only if the file has them all, or the account gets that money twice",
				account, r.Account.GetBalance()-r.Account.GetDebt(), sum))
		case frozen:
			s.fault(first, isFrozen(account))
		}
		return nil
	})
}

// reversalsSince is the first protocol that has them.
const reversalsSince = 14

// reversedSinceTheLoss adds up the reversals that have reached an account after all that survived. A lost withdrawal may have come before them.
func (s *sender) reversedSinceTheLoss(ctx context.Context, account string) (sum int64, _ error) {
	status, err := s.client.Status(ctx)
	if err != nil {
		return 0, err
	}
	if status.GetProtocol().GetInForce() < reversalsSince {
		return 0, nil
	}
	lastKept := status.GetGeneration().GetNewestKept().AsTime()
	for read := (client.AccountRead{Account: account, Since: lastKept.Add(time.Microsecond), Limit: schema.MaxPage}); ; {
		page, err := s.client.ReadAccount(ctx, read)
		if err != nil || len(page.Entries) == 0 {
			return sum, err
		}
		for _, e := range page.Entries {
			if read.After = e.Position; e.RecordKind == client.KindReversal && e.Kind == pb.EntryKind_ENTRY_KIND_REVERSAL {
				sum += e.Amount
			}
		}
	}
}
