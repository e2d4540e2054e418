package service

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

func TestABetInItsAccountsShardSharesAnEntryWithItsDebit(t *testing.T) {
	r := newFundsRig(t)
	r.errands = nil
	r.offer(fundedBet("b", 60))
	r.turn()
	r.want("after one entry", r.told["b"], "accepted")
	r.work()
	r.want("errands", r.errands, []schema.Op{schema.Settle})
	r.wantMoney(40, 0)
}

// The next owner may lack the debit, and would place the bet for nothing.
func TestAWaitingBetNeverKeepsTheVerdictOfAnUnreleasedDebit(t *testing.T) {
	r := newFundsRig(t)
	r.offer(fundedBet("b", 60))
	r.TakeCalls(r.now)
	r.want("records in flight", r.service.inFlight(), 2)
	r.service.calls.waiting.rewind(r.now.Mono)
	var waits call.Call
	r.service.calls.waiting.next().Read(&waits)
	r.want("it still needs a debit", waits.Request.NeedsDebit(), true)
}

func TestABetIsSentAheadOnlyFromItsAccountsHome(t *testing.T) {
	for account, want := range map[string][]topology.NodeID{"south.ben": {north}, ana: nil} {
		r, req := newSouthRig(t), fundedBet("b", 1)
		r.cfg.Shard, req.Account = topology.Shard(topology.North, 1), account
		r.take(&call.Call{Request: req})
		r.want(account+": debits", len(r.effects.Calls), 1)
		r.want(account+": sent to", receivers[*message.Forward](r), want)
	}
}

func TestANodeThatIsShortOfCPUSendsNoBetAheadToTheOtherRegion(t *testing.T) {
	r, req := newSouthRig(t), fundedBet("b", 1)
	r.cfg.Shard, req.Account = topology.Shard(topology.North, 1), "south.ben"
	r.cfg.ShortOfCPU = func() bool { return true }
	r.take(&call.Call{Request: req})
	r.want("debits", len(r.effects.Calls), 1)
	r.want("forwards", len(receivers[*message.Forward](r)), 0)
}

func TestAnOwnerPlacesABetThatWasSentAheadOnlyOnceItIsDebited(t *testing.T) {
	for escrow, debit := range map[int]call.Answer{0: {Code: call.Unavailable}, 10: recorded(schema.Accepted)} {
		r, req := newFundsRig(t), fundedBet("b", 10)
		req.Account = "south.ben"
		r.hear(south, forwardOf(0, req))
		r.work()
		r.southSays(debit)
		market, _ := r.service.ledger.Head("north.m")
		r.want("the escrow", market.Escrow, escrow)
	}
}
