package service

import (
	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// A funded bet that is past its notAfter, or whose market has closed, is doomed. Behind a backlog most are, and to
// debit and refund them would keep the backlog there. So such a bet goes the way of a plain one, and is rejected unpaid.
//
// The replica that takes the call only guesses. If the owner finds that the bet may yet be accepted, it asks for the debit itself,
// as it does for a bet that was sent ahead.
//
// Another attempt may have been debited, or may still be. Its debit then loses the key, as it could always do to a resolve, and is
// refunded in the same way. Unlike an abort, the rejection has terms, and they need not be that debit's: see hidesItsTerms.
// model/funds.pml checks this.

// unpaidSince is the first protocol whose replicas know that a record may not have its debit's terms.
// An older one would tell a bettor that their own terms were in conflict.
const unpaidSince protocol.Version = 15

func looksDoomed(c *calls, bet *schema.Request) bool {
	return ledger.Doomed(c.ledger, bet, c.host.wall()) && speaks(c, unpaidSince)
}

// judgeUnpaid returns a copy of a doomed bet that is ready to be decided. The call keeps no verdict, since the next owner may judge
// otherwise. The time may not be agreed, but then clockIsAgreed refuses any bet that has a notAfter.
func judgeUnpaid(sv *Service, bet *schema.Request) (unpaid schema.Request, doomed bool) {
	verdict, doomed := ledger.JudgeUnpaid(sv.draft, bet, sv.intakeNow().now)
	if !doomed || before(sv, unpaidSince) {
		return unpaid, false
	}
	unpaid = *bet
	unpaid.Heard = verdict
	return unpaid, true
}

// hidesItsTerms reports whether a call cannot be compared with its key's record. The call gave up its own terms for those of
// a rival's debit, and the record has yet others, which may be the call's own. A retry has those again, and finds the record at once.
func hidesItsTerms(sent *queued, record *schema.Record) bool {
	return sent.OtherTerms && sent.Request.Conflicts(record)
}
