package resend

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/ops/books"
	"github.com/kestrel-odds/homeward/internal/ops/payments"
	"github.com/kestrel-odds/homeward/internal/survey"
)

// Lines returns how many requests the file has.
func (f *File) Lines() int { return len(f.lines) }

// Send puts every line in the ledger, and ends the halt and the hold that the loss began. The shards
// must have reconciled. After an error funds may still be on hold, and it is safe to call again.
//
// It returns what the operator must know, even with an error: each line that the loss has made
// it impossible to put back, and each market that has paid out stakes which were lost.
func (f *File) Send(ctx context.Context, c *client.Client, everyShardOnHold bool) (notes []string, _ error) {
	status, err := c.Status(ctx)
	if err == nil {
		err = survey.Generation{Generation: status.GetGeneration()}.CheckLoss(f.Loss)
	}
	needed, inForce := (&schema.Request{Resent: true}).Protocol(), protocol.Version(status.GetProtocol().GetInForce())
	if err == nil && inForce < needed && f.Lines() > 0 {
		err = fmt.Errorf("a file needs protocol %d, and the cluster uses %d until every node has been upgraded: see homeward status", needed, inForce)
	}
	if err != nil {
		return nil, fmt.Errorf("nothing was sent: %w", err)
	}
	s := &sender{File: f, client: c, loss: status.GetGeneration().GetId(), onHold: everyShardOnHold, faults: map[int]error{}, leftOut: map[int]error{}}
	s.batch = payments.ResentBatch(s.loss, maps.Keys(f.lines))
	check := func() error {
		return s.do(ctx, s.checkVoids, s.checkHold, s.findLookalikes, s.checkMarkets)
	}
	err = payments.InTurn(ctx, c, s.claim(), f.Queueing, check, func(turn *payments.Turn) error {
		s.turn = turn
		return s.sendInOrder(ctx)
	})
	for _, why := range byLine(s.leftOut) {
		notes = append(notes, why.Error())
	}
	return append(notes, s.overdrafts...), err
}

// sendInOrder needs no more of the true order than this, since the ledger lets a resent request past what came back before it.
func (s *sender) sendInOrder(ctx context.Context) error {
	send := func(requests ...client.Request) func(context.Context) error {
		return func(ctx context.Context) error { return s.send(ctx, requests) }
	}
	wrong, standing := split(s.requests("payout"), func(r client.Request) bool { return s.reversed[keyOf(r)] })
	rests, parts := split(s.requests("release"), func(r client.Request) bool { return r.(client.Release).All })
	ofDeposits, ofBets := split(s.requests("limit"), func(r client.Request) bool { return r.(client.LimitChange).Kind == client.DepositLimit })
	return s.do(ctx,
		send(s.requests("suspend", "exclude", "refused")...), // Plain accounts can bet as soon as the halt ends.
		send(s.requests("close")...),                         // A closed market rejects any change.
		send(s.requests("void")...),                          // This only closes the market.
		s.limitSetter(ofDeposits),                            // So that the deposits count against them.
		send(s.requests("deposit")...),
		s.endHalts, // No money leaves a market or an account until then.
		send(wrong...),
		s.reverse,      // Each escrow then has all that will stay in it, and all that is still to leave.
		send(parts...), // The rest of a bet would leave nothing for these, and a void nothing for either.
		send(rests...),
		s.void,
		send(standing...),
		s.limitSetter(ofBets),             // Winnings that may be older than a limit on losses must make no room under it.
		send(s.requests("withdrawal")...), // It may need all the money above.
		send(s.requests("freeze")...),
		s.awaitDebits,
		func(ctx context.Context) error { return s.client.ResumeFunds(ctx, s.loss) },
	)
}

func split(requests []client.Request, by func(client.Request) bool) (yes, no []client.Request) {
	for _, r := range requests {
		if by(r) {
			yes = append(yes, r)
		} else {
			no = append(no, r)
		}
	}
	return yes, no
}

func (s *sender) do(ctx context.Context, steps ...func(context.Context) error) error {
	for _, step := range steps {
		if err := errors.Join(step(ctx), errors.Join(byLine(s.faults)...)); err != nil {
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
	loss   string
	onHold bool

	faults     map[int]error // By line. A step goes on after one, so that the operator can mend them all at once.
	leftOut    map[int]error // Likewise, but the line is true, and no mending would put it back.
	overdrafts []string
}

func (s *sender) fault(key client.Key, err error) {
	if err != nil {
		s.faults[s.lines[key]] = err
	}
}

func byLine(whys map[int]error) (all []error) {
	for _, line := range slices.Sorted(maps.Keys(whys)) {
		all = append(all, fmt.Errorf("line %d: %w", line, whys[line]))
	}
	return all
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
	if err != nil {
		return err
	} else if len(report.Gaps) > 0 {
		return errors.New("a transfer is in doubt, and may be the stake of an account that has been stopped since: see homeward books check")
	}
	for _, o := range report.Overdrafts {
		s.overdrafts = append(s.overdrafts, fmt.Sprintf("%s has paid out %d more than it holds: a loss took some of its bets, or a reversal that no file has listed", o.Market, o.Amount))
	}
	return nil
}

// reverse leaves out the reversal of a payout that was left out.
func (s *sender) reverse(ctx context.Context) error {
	needless, due := split(s.requests("reversal"), func(r client.Request) bool { return s.leftOut[s.lines[payoutOf(r.(client.Reversal))]] != nil })
	for _, r := range needless {
		s.leftOut[s.lines[keyOf(r)]] = errors.New("the reversal is not put back, since its payout is not: nothing is owed for either")
	}
	return s.send(ctx, due)
}

// void gives back what is left of every bet, on markets that its lines have already closed.
func (s *sender) void(ctx context.Context) error {
	for _, request := range s.requests("void") {
		_, err := s.client.VoidMarket(ctx, keyOf(request).Market, nil)
		s.fault(keyOf(request), err)
	}
	return nil
}

func (s *sender) send(ctx context.Context, requests []client.Request) error {
	marked := func(yield func(client.Request) bool) {
		for _, request := range requests {
			switch request.(type) {
			case client.Deposit, client.Withdrawal, client.Release, client.Payout, client.Reversal:
				request = client.Resent{Request: request, Loss: s.loss, ToBeReversed: s.reversed[keyOf(request)]}
			}
			if !yield(request) {
				return
			}
		}
	}
	return s.client.SendAll(ctx, marked, func(request client.Request, r client.Result) error {
		s.turn.Note(r.Err)
		if resent, ok := request.(client.Resent); ok {
			request = resent.Request
		}
		switch key, record := keyOf(request), r.Receipt.Record; {
		case errors.Is(r.Err, client.ErrConflict):
			s.fault(key, s.judgeConflict(ctx, request, r.Err))
		case errors.Is(r.Err, client.ErrInvalid):
			s.fault(key, r.Err)
		case r.Err != nil:
			return fmt.Errorf("line %d: %w", s.lines[key], r.Err)
		case key.Kind == client.KindEntry:
			s.fault(key, whyNotAccepted(r.Entry.Outcome, r.Entry.Reason))
		case key.Kind == client.KindBet && record.Outcome == client.Accepted:
			s.fault(key, fmt.Errorf("the ledger has accepted that bet, at position %d", record.Position))
		case key.Kind == client.KindBet:
		case key.Kind == client.KindChange && record.Reason == pb.Reason_REASON_MARKET_CLOSED:
			s.leaveOutOfClosed(key)
		case record.Reason == pb.Reason_REASON_UNKNOWN_BET:
			s.leftOut[s.lines[key]] = fmt.Errorf("the release is not put back, since %s has no bet %s of %s, and so none of its stake", key.Market, record.BetRequestId, key.Account)
		case record.Outcome == client.Rejected && record.Rebuilt:
			s.leftOut[s.lines[key]] = fmt.Errorf("it is not put back, since reconciling undid it with %v: pay what you owe %s under a new request id", record.Reason, key.Account)
		default:
			s.fault(key, whyNotAccepted(record.Outcome, record.Reason))
		}
		return nil
	})
}

func (s *sender) leaveOutOfClosed(key client.Key) {
	if s.voids[key.Market] != s.lines[key] { // That asks only that the market be closed.
		s.leftOut[s.lines[key]] = fmt.Errorf("it is not put back, since %s has been closed by another request", key.Market)
	}
}

// judgeConflict excuses a request that survived, and differs from its line only in what no line can say: the version that
// it named, a suspension's blanket mark, or that a release asked for all that was left, or was part of a void.
func (s *sender) judgeConflict(ctx context.Context, request client.Request, conflict error) error {
	switch change := request.(type) {
	case client.AccountChange:
		e, err := s.client.GetEntry(ctx, change.Key())
		if err != nil {
			return err
		}
		change.AccountVersion = e.AccountVersion // The ledger then compares every other term.
		again, err := s.client.SetAccountStatus(ctx, change)
		if err != nil {
			return err
		}
		return whyNotAccepted(again.Outcome, again.Reason)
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
		isReopen := r.EndsStop != 0 && !r.BeginsStop // Its status is that of the suspensions which it left.
		askedForIt := r.Status == change.Status && r.Amendment == nil && !isReopen
		if r.Outcome == client.Accepted && askedForIt {
			return nil
		}
		if m, err := s.client.ReadMarket(ctx, client.Read{Market: change.Market}); err != nil {
			return err
		} else if m.Status == client.Closed {
			s.leaveOutOfClosed(keyOf(change))
			return nil
		}
		if r.Outcome != client.Accepted {
			return whyNotAccepted(r.Outcome, r.Reason)
		}
	}
	return conflict
}

func whyNotAccepted(outcome pb.Outcome, reason pb.Reason) error {
	switch outcome {
	case client.Accepted:
		return nil
	case client.Rejected:
		return fmt.Errorf("it is rejected with %v, which is final for its request id", reason)
	}
	return errors.New("a resolve has aborted it, which is final: give it a new request id")
}

// ownerWait outlasts a change of owner. Those are common just after a salvage, as its nodes are given up.
const ownerWait = 15 * time.Second

// haltsOfLosses leaves out those that a trader began.
func (s *sender) haltsOfLosses(ctx context.Context) ([]*client.Halt, error) {
	halts, unreachable, err := s.client.ListHalts(ctx)
	for began := time.Now(); err == nil && len(unreachable) > 0 && time.Since(began) < ownerWait; {
		if err = pause.For(ctx, 100*time.Millisecond); err == nil {
			halts, unreachable, err = s.client.ListHalts(ctx)
		}
	}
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
