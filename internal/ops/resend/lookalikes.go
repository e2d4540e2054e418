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

// claim makes one batch of all the files that are sent after one loss. It takes no market's turn:
// a file of payouts that waits for the halt to end has that turn, and only this command ends the halt.
func (f *File) claim() payments.Claim {
	claim := payments.Claim{Batch: "books resend"}
	for kind, requests := range f.byKind {
		for _, request := range requests {
			claim.Add(kind, request)
		}
	}
	return claim
}

// findLookalikes refuses a line that may be a request which survived, and would pass for a lost one.
func (s *sender) findLookalikes(ctx context.Context) error {
	var lines []payments.Payment
	for key, line := range s.lines {
		lines = append(lines, payments.Payment{Key: key, Amount: s.amounts[key], Line: line})
	}
	return payments.CheckTwins(ctx, s.client, lines, func(string) bool { return false }, s.Others)
}
