package books

import (
	"cmp"
	"context"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// Logs is a beginning of every shard's log, which has no transfer's second half without its first. A *backup.Cut is one.
type Logs interface {
	ShardsPerHome() int
	// EachBatch visits each shard's batches in order, and may visit different shards' side by side.
	EachBatch(context.Context, func(topology.ShardID, topology.Epoch, []byte) error) error
}

// CheckLogs checks a copy of the logs. A transfer is on its way only if its sender has it open, since only
// then would a restored cluster finish it. If any is, a second reading sees whether it has arrived. The
// shards may come one after another, so to do that in the first would take memory for every transfer.
func CheckLogs(ctx context.Context, logs Logs) (*Report, error) {
	replays, shards := map[topology.ShardID]*replay{}, map[topology.ShardID]*ledger.Books{}
	for _, id := range topology.Shards(logs.ShardsPerHome()) {
		replays[id] = newReplay()
	}
	err := logs.EachBatch(ctx, func(id topology.ShardID, epoch topology.Epoch, batch []byte) error {
		return cmp.Or(ledger.Scan(epoch, batch, replays[id].add), ledger.ScanSettlements(epoch, batch, replays[id].settle))
	})
	if err != nil {
		return nil, err
	}
	open := map[uint64]bool{}
	for id, r := range replays {
		shards[id] = r.finish()
		for name := range r.serials {
			open[name] = true
		}
	}
	left := gapsBetween(shards)
	if len(open) > 0 {
		err = leaveOut(ctx, logs, open, left)
	}
	return newReport(shards, left, nil), err
}

// leaveOut takes out of the gaps those of some open transfers that have been sent once, and not received.
func leaveOut(ctx context.Context, logs Logs, open map[uint64]bool, g gaps) error {
	var mu sync.Mutex
	sums := map[uint64]half{}
	err := logs.EachBatch(ctx, func(_ topology.ShardID, epoch topology.Epoch, batch []byte) error {
		return ledger.Scan(epoch, batch, func(rec *schema.Record) {
			if !rec.IsHalf() || !open[schema.FlowOf(rec).Hash] {
				return
			}
			var f schema.Flows
			f.Add(rec)
			key := rec.Key
			if key.OnStatement() {
				key = key.Mirror()
			}
			h := halfOf(key, rec.Amount+rec.Liability, int64(f.Debits.Count+f.Draws.Count-f.Stakes.Count-f.Credits.Count), logs.ShardsPerHome())
			mu.Lock()
			defer mu.Unlock()
			h.sent += sums[h.flow.Hash].sent
			sums[h.flow.Hash] = h
		})
	})
	for _, h := range sums {
		if h.sent == 1 {
			g.add(h.route, h.flow, -1)
		}
	}
	return err
}

// replay works out one shard's books from its records.
type replay struct {
	ledger.Books
	// balances goes by a hash of the name, so that a hundred million leave nothing for the garbage collector to follow.
	balances map[xxh3.Uint128]balance
	debtors  map[string]balance
	escrows  map[string]int64 // The funded ones that are not empty.
	serial   uint64           // Of the last money record.
	// The open transfers that moved money: each one's serial by its hash, and the other way round.
	serials, hashes map[uint64]uint64
	takenBack       *ledger.TakenBack // Nil but from a loss to the end of its hold.
}

// balance is as an account's newest entry states it.
type balance struct {
	amount  int64
	charged bool
}

func newReplay() *replay {
	return &replay{
		Books:    ledger.Books{Flows: map[topology.ShardID]schema.Flows{}},
		balances: map[xxh3.Uint128]balance{}, debtors: map[string]balance{}, escrows: map[string]int64{}, serials: map[uint64]uint64{}, hashes: map[uint64]uint64{},
	}
}

func (r *replay) add(rec *schema.Record) {
	if rec.Leap != 0 && r.takenBack == nil {
		r.takenBack = new(ledger.TakenBack)
	} else if rec.ResumesFunds() {
		r.takenBack = nil
	}
	if !rec.MovesFunds() {
		return
	}
	r.serial++
	r.Deposited += uint64(max(rec.Deposited(), 0))
	r.Withdrawn += uint64(max(-rec.Deposited(), 0))
	if rec.OnStatement() && rec.Position > 0 {
		r.setBalance(rec)
	}
	if rec.IsHalf() {
		r.addHalf(rec)
	}
}

func (r *replay) setBalance(rec *schema.Record) {
	name := xxh3.HashString128(rec.Account)
	old := r.balances[name]
	b := balance{rec.Balance, rec.LeavesCharged(old.amount, old.charged)}
	if r.takenBack != nil && r.takenBack.Add(rec) {
		b.charged = true
	}
	r.balances[name], r.Balances = b, r.Balances+b.amount-old.amount
	if b.amount < 0 {
		r.debtors[strings.Clone(rec.Account)] = b
	} else if old.amount < 0 {
		delete(r.debtors, rec.Account)
	}
}

func (r *replay) addHalf(rec *schema.Record) {
	r.Undone.Add(rec)
	flows := r.Flows[rec.Needs.Shard]
	flows.Add(rec)
	r.Flows[rec.Needs.Shard] = flows
	if !rec.OnStatement() {
		r.Escrow += rec.Liability - rec.Drawn()
		if r.escrows[strings.Clone(rec.Market)] += rec.Liability - rec.Drawn(); r.escrows[rec.Market] == 0 {
			delete(r.escrows, rec.Market)
		}
	}
	switch rec.Kind() {
	case schema.KindDebit, schema.KindRelease, schema.KindPayout, schema.KindReversal:
		if rec.Rebuilt {
			return // Its other half came first.
		}
		hash := schema.FlowOf(rec).Hash
		r.serials[hash], r.hashes[r.serial] = r.serial, hash
	case schema.KindRefund:
		r.settle(r.serials[schema.FlowOf(rec).Hash])
	}
}

func (r *replay) settle(serial uint64) {
	delete(r.serials, r.hashes[serial])
	delete(r.hashes, serial)
}

func (r *replay) finish() *ledger.Books {
	r.Accounts, r.OpenTransfers = len(r.balances), len(r.serials)
	for account, b := range r.debtors {
		r.Debts.Set(ledger.Debt{Account: account, Amount: -b.amount, FromReversals: b.charged})
	}
	for market, escrow := range r.escrows {
		if escrow < 0 {
			r.SetOverdrawn(market, -escrow)
		}
	}
	return &r.Books
}
