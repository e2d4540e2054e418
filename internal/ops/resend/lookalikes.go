package resend

import (
	"context"

	"github.com/kestrel-odds/homeward/internal/ops/payments"
)

// readNames takes the marks off a line's names, and refuses one that a spreadsheet respells.
// Each kind has columns of its own, since each may have come from another system.
func (r *row) readNames(names *payments.Names, line int) (err error) {
	for i, name := range []*string{&r.account, &r.requestID, &r.bet, &r.payout} {
		if *name, err = names.Read(line, r.kind+"'s "+[]string{"account", "request id", "bet_request_id", "payout_request_id"}[i], *name); err != nil {
			return err
		}
	}
	return nil
}

// claim makes one batch of all the files that are sent after one loss. It has the turn of each market that it pays from.
func (s *sender) claim() payments.Claim {
	claim := payments.Claim{Batch: s.batch, EndsHalt: true}
	for kind, requests := range s.byKind {
		for _, request := range requests {
			claim.Add(kind, request)
		}
	}
	for _, request := range s.requests("payout", "reversal", "void") {
		claim.Markets = append(claim.Markets, keyOf(request).Market)
	}
	for line := range s.payments {
		claim.Cover(line)
	}
	return claim
}

func (f *File) payments(yield func(payments.Payment) bool) {
	for key, line := range f.lines {
		if !yield(payments.Payment{Key: key, Amount: f.amounts[key], Line: line}) {
			return
		}
	}
}

// findLookalikes refuses a line that may be a request which survived, and would pass for a lost one.
func (s *sender) findLookalikes(ctx context.Context) error {
	return s.batch.CheckTwins(ctx, s.client, s.payments, func(string) bool { return false }, s.Others)
}
