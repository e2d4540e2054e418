package service

import (
	"fmt"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

func TestAMarketThatNeedsAStoreHoldsUpNoOtherMarketsFundedBets(t *testing.T) {
	r := newFundsRig(t)
	onAnother := func(id string) schema.Request {
		debit := southDebit(id, 1)
		debit.Market += "-replay"
		return debit
	}
	for i := range maxOverdue {
		r.call(southDebit(fmt.Sprint(i), 1))
	}
	r.wait(resolveAfter)
	r.southSays(call.Answer{Code: call.Unavailable})
	r.want("while the shard is silent, a debit for another market", r.call(onAnother("early")), "undecided")
	r.wait(sweepEvery)
	r.southSays(call.Answer{Code: call.Unavailable, Subcode: call.LacksStore})
	r.want("overdue", r.Status().OverdueTransfers, maxOverdue)
	r.want("a debit for that market", r.call(southDebit("more", 1)), "undecided")
	r.want("one for another", r.call(onAnother("later")), "accepted")
	r.wait(sweepEvery)
	r.southSays(recorded(schema.Aborted))
	r.want("a debit for it, once a store is back", r.call(southDebit("more", 1)), "accepted")
}
