package books

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// busy is a cluster that never rests. Its accounts are in north/0, and its market in south/0.
type busy struct {
	luck         *rand.Rand
	logs         [2][]schema.Record // North's and South's.
	read         [2]int             // How far the one reader has got.
	open         []schema.Record    // The second halves that are yet to be written.
	openedAt     map[string]uint64  // The place of each first half in its log.
	stuck        []schema.Record    // Second halves that are held up until stuckUntil.
	stuckUntil   time.Time
	downFrom     time.Time // No shard can be read from then until stuckUntil is near.
	keys         int
	debtors      []string
	reconciledAt time.Time
	over         int64 // What North's balances have beyond the truth.
}

func slotOf(rec *schema.Record) int {
	if rec.OnStatement() {
		return 0
	}
	return 1
}

func (b *busy) write(rec schema.Record) { b.logs[slotOf(&rec)] = append(b.logs[slotOf(&rec)], rec) }

// begin writes a transfer's first half, and returns its second.
func (b *busy) begin(first, second schema.Kind, amount int64) schema.Record {
	b.keys++
	rec := record(first, fmt.Sprint(b.keys), amount)
	b.write(rec)
	b.openedAt[rec.RequestID] = uint64(len(b.logs[slotOf(&rec)]))
	return record(second, rec.RequestID, amount)
}

// withOpen adds what a shard says of the transfers that it has sent.
func (b *busy) withOpen(slot int, m *pb.ShardBooks) *pb.ShardBooks {
	m.Serial = uint64(len(b.logs[slot]))
	for _, second := range slices.Concat(b.open, b.stuck) {
		if isStake := second.Kind() == schema.KindBet || second.Kind() == schema.KindRefund; isStake == (slot == 0) {
			at := b.openedAt[second.RequestID]
			m.OpenTransfers, m.OldestOpen = m.OpenTransfers+1, min(cmp.Or(m.OldestOpen, at), at)
		}
	}
	return m
}

func (b *busy) run(steps int) {
	halves := [][2]schema.Kind{
		{schema.KindDebit, schema.KindBet}, {schema.KindDebit, schema.KindRefund},
		{schema.KindRelease, schema.KindReleaseCredit}, {schema.KindPayout, schema.KindPayoutCredit}, {schema.KindReversal, schema.KindCharge},
	}
	for range steps {
		if i := b.luck.IntN(20); i < len(b.open) {
			b.write(b.open[i])
			b.open = slices.Delete(b.open, i, i+1)
			continue
		}
		kinds, amount := halves[b.luck.IntN(len(halves))], 1+b.luck.Int64N(100)
		b.open = append(b.open, b.begin(kinds[0], kinds[1], amount))
	}
}

func record(kind schema.Kind, id string, amount int64) schema.Record {
	return schema.Record{Key: schema.Key{Market: "south.final", Account: "north.ana", RequestID: id}.As(kind), Amount: amount}
}

// ReadFeed gives the sums, or one pass. Either way the cluster runs on between the two shards.
func (b *busy) ReadFeed(_ context.Context, feed client.Feed) iter.Seq2[*client.FeedPage, error] {
	if !b.downFrom.IsZero() && time.Now().After(b.downFrom) {
		time.Sleep(time.Until(b.stuckUntil) - 2*time.Second)
	}
	if time.Now().After(b.stuckUntil) {
		b.open, b.stuck = append(b.open, b.stuck...), nil
	}
	page := &client.FeedPage{Cursor: "any"}
	for _, slot := range b.luck.Perm(2) {
		b.run(b.luck.IntN(30))
		if feed.Books {
			page.Books = append(page.Books, b.withOpen(slot, b.sums(slot, feed.DebtsAfter)))
		} else {
			show(page, b.logs[slot][b.read[slot]:])
		}
		if feed.DebtsAfter == "" {
			b.read[slot] = len(b.logs[slot])
		}
	}
	if feed.Books && feed.DebtsAfter == "" { // The message that has the sums may have the first records too.
		b.run(b.luck.IntN(5))
		for slot, log := range b.logs {
			show(page, log[b.read[slot]:])
			b.read[slot] = len(log)
		}
	}
	return func(yield func(*client.FeedPage, error) bool) { yield(page, nil) }
}

func show(page *client.FeedPage, records []schema.Record) {
	kinds := map[schema.Kind]pb.EntryKind{
		schema.KindDebit: pb.EntryKind_ENTRY_KIND_DEBIT, schema.KindRefund: pb.EntryKind_ENTRY_KIND_REFUND,
		schema.KindReleaseCredit: pb.EntryKind_ENTRY_KIND_CREDIT, schema.KindPayoutCredit: pb.EntryKind_ENTRY_KIND_CREDIT,
		schema.KindCharge: pb.EntryKind_ENTRY_KIND_REVERSAL,
	}
	for _, r := range records {
		if r.OnStatement() {
			page.Entries = append(page.Entries, &pb.Entry{
				Kind: kinds[r.Kind()], RecordKind: pb.RecordKind(new(r.Mirror()).Kind()),
				Market: r.Market, Account: r.Account, RequestId: r.RequestID, Outcome: client.Accepted, Amount: r.Amount,
			})
			continue
		}
		m := &pb.Record{Kind: pb.RecordKind(r.Kind()), Market: r.Market, Account: r.Account, RequestId: r.RequestID, Outcome: client.Accepted, Amount: r.Amount}
		if m.Kind == client.KindBet {
			m.Liability, m.Amount = r.Amount, 0
		}
		page.Records = append(page.Records, m)
	}
}

func (b *busy) sums(slot int, debtsAfter string) *pb.ShardBooks {
	var f schema.Flows
	for i := range b.logs[slot] {
		f.Add(&b.logs[slot][i])
	}
	flow := func(f schema.Flow) *pb.Flow { return &pb.Flow{Count: f.Count, Sum: f.Sum, Hash: f.Hash} }
	if slot == 1 {
		flows := &pb.Flows{Shard: "north/0", Stakes: flow(f.Stakes), Draws: flow(f.Draws)}
		return &pb.ShardBooks{Shard: "south/0", Escrow: int64(f.Stakes.Sum - f.Draws.Sum), Flows: []*pb.Flows{flows}}
	}
	flows := &pb.Flows{Shard: "south/0", Debits: flow(f.Debits), Credits: flow(f.Credits)}
	m := &pb.ShardBooks{Shard: "north/0", Deposited: 1e6, Balances: 1e6 + b.over + int64(f.Credits.Sum-f.Debits.Sum), Flows: []*pb.Flows{flows}}
	m.Reconciling = time.Now().Before(b.reconciledAt)
	for _, account := range b.debtors {
		if m.MoreDebts = len(m.Debts) == 2; account > debtsAfter && !m.MoreDebts {
			m.Debts = append(m.Debts, &pb.Debt{Account: account, Amount: 5, Reversed: 7})
		}
	}
	return m
}

func check(t *testing.T, seed uint64, plant func(*busy)) (report *Report) {
	synctest.Test(t, func(t *testing.T) {
		b := &busy{luck: rand.New(rand.NewPCG(seed, 0)), openedAt: map[string]uint64{}}
		plant(b)
		b.run(100)
		var err error
		if report, err = Check(t.Context(), b, nil); err != nil {
			t.Fatal(err)
		}
	})
	return report
}

func TestSoundBooksBalanceThoughNoTwoShardsAreReadAtOnce(t *testing.T) {
	for seed := range uint64(300) {
		r := check(t, seed, func(*busy) {})
		if r.Err() != nil || int64(r.Deposited) != r.Balances+r.Escrow+r.InTransit {
			t.Fatalf("seed %d: %+v", seed, r)
		}
	}
}

func TestOnePennyIsFoundUnderLoad(t *testing.T) {
	stakes := func(n, amount int64) Gap { return Gap{"stakes", "north/0", "south/0", n, amount, false} }
	payouts := func(n, amount int64) Gap { return Gap{"payouts", "south/0", "north/0", n, amount, false} }
	for name, c := range map[string]struct {
		planted []schema.Record
		want    Gap
	}{
		"a bet without its debit":       {[]schema.Record{record(schema.KindBet, "x", 1)}, stakes(-1, -1)},
		"a debit without its bet":       {[]schema.Record{record(schema.KindDebit, "x", 1)}, stakes(1, 1)},
		"a payout without its credit":   {[]schema.Record{record(schema.KindPayout, "x", 1)}, payouts(1, 1)},
		"a credit without its payout":   {[]schema.Record{record(schema.KindPayoutCredit, "x", 1)}, payouts(-1, -1)},
		"a reversal without its charge": {[]schema.Record{record(schema.KindReversal, "x", 1)}, payouts(1, -1)},
		"two errors that cancel out":    {[]schema.Record{record(schema.KindBet, "x", 1), record(schema.KindDebit, "y", 1)}, stakes(0, 0)},
	} {
		for seed := range uint64(4) {
			r := check(t, seed, func(b *busy) {
				for _, rec := range c.planted {
					b.write(rec)
				}
			})
			if r.Verdict != NotBalanced || r.Err() == nil || !slices.Equal(r.Gaps, []Gap{c.want}) {
				t.Errorf("%s, seed %d: %+v", name, seed, r)
			}
		}
	}
}

func TestMoneyThatIsHeldUpIsNeverCalledLost(t *testing.T) {
	for name, c := range map[string]struct {
		heldFor time.Duration
		outage  bool
		want    Verdict
	}{
		"briefly":             {patience / 2, false, Balanced},
		"by a long outage":    {4 * patience, true, Balanced},
		"by an endless queue": {time.Hour, false, CannotTell},
	} {
		for seed := range uint64(20) {
			r := check(t, seed, func(b *busy) {
				b.stuck = []schema.Record{b.begin(schema.KindDebit, schema.KindRefund, 400), b.begin(schema.KindPayout, schema.KindPayoutCredit, 7)}
				if b.stuckUntil = time.Now().Add(c.heldFor); c.outage {
					b.downFrom = time.Now().Add(time.Second)
				}
			})
			if r.Verdict != c.want || errors.Is(r.Err(), ErrCannotTell) != (c.want == CannotTell) {
				t.Fatalf("%s, seed %d: %+v", name, seed, r)
			}
		}
	}
}

func TestALossIsFoundBesideAnotherShardsTransferThatIsHeldUp(t *testing.T) {
	r := check(t, 1, func(b *busy) {
		b.write(record(schema.KindPayout, "lost", 1))
		b.stuck, b.stuckUntil = []schema.Record{b.begin(schema.KindDebit, schema.KindBet, 400)}, time.Now().Add(time.Hour)
	})
	want := []Gap{{"stakes", "north/0", "south/0", 1, 400, true}, {"payouts", "south/0", "north/0", 1, 1, false}}
	if r.Verdict != NotBalanced || !slices.Equal(r.Gaps, want) {
		t.Errorf("%+v", r)
	}
}

func TestEveryDebtAndImbalanceIsNamed(t *testing.T) {
	for want, plant := range map[string]func(*busy){
		"north.d has a debt of 5.\nnorth.e has a debt of 5.":           func(b *busy) { b.debtors = strings.Fields("north.a north.b north.c north.d north.e") },
		"After a loss, north.a had 7 of releases and payouts reversed": func(b *busy) { b.debtors = []string{"north.a"} },
		"The balances of north/0 differ by +1":                         func(b *busy) { b.over = 1 },
	} {
		var text strings.Builder
		r := check(t, 1, plant)
		if err := r.Print(&text); err != nil || r.Err() == nil || !strings.Contains(text.String(), want) {
			t.Errorf("got %v and\n%s", r.Err(), &text)
		}
	}
}

func TestReconcilingIsWaitedForAndThenFailsTheCheck(t *testing.T) {
	for takes, passes := range map[time.Duration]bool{patience / 2: true, 2 * patience: false} {
		if r := check(t, 1, func(b *busy) { b.reconciledAt = time.Now().Add(takes) }); (r.Err() == nil) != passes {
			t.Errorf("if it takes %v: %+v", takes, r)
		}
	}
}

// script is a cluster that gives each call of ReadFeed the pages that a function returns. Calls count from 0.
type script struct {
	calls int
	pages func(call int) []*client.FeedPage
}

func (s *script) ReadFeed(context.Context, client.Feed) iter.Seq2[*client.FeedPage, error] {
	s.calls++
	return func(yield func(*client.FeedPage, error) bool) {
		for _, page := range s.pages(s.calls - 1) {
			if !yield(page, nil) {
				return
			}
		}
	}
}

func TestACheckThatIsPausedCountsWhatArrivedMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b busy
		b.write(record(schema.KindDebit, "x", 400))
		r, err := Check(t.Context(), &script{pages: func(call int) []*client.FeedPage {
			page := &client.FeedPage{Cursor: "any"}
			switch call {
			case 0:
				page.Books = []*pb.ShardBooks{b.sums(0, ""), b.sums(1, "")}
			case 2:
				time.Sleep(2 * patience)
			case 3:
				show(page, []schema.Record{record(schema.KindBet, "x", 400)})
			}
			return []*client.FeedPage{page}
		}}, nil)
		if err != nil || r.Err() != nil {
			t.Fatalf("got %+v and %v", r, err)
		}
	})
}

func TestBooksMayComeInPartsAndBeginAgain(t *testing.T) {
	sound, stale := new(busy), &busy{over: 1}
	r, err := Check(t.Context(), &script{pages: func(int) []*client.FeedPage {
		return []*client.FeedPage{
			{Books: []*pb.ShardBooks{stale.sums(0, "")}},
			{Books: []*pb.ShardBooks{sound.sums(0, "")}},
			{Books: []*pb.ShardBooks{sound.sums(1, "")}},
			{Cursor: "any"},
		}
	}}, nil)
	if err != nil || r.Err() != nil || r.Deposited != 1e6 {
		t.Fatalf("got %+v and %v", r, err)
	}
}

func TestTheRequestsBehindAGapAreNamed(t *testing.T) {
	lone := record(schema.KindPayout, "lone", 9)
	r := check(t, 1, func(b *busy) { b.write(lone) })
	history := new(client.FeedPage)
	show(history, []schema.Record{record(schema.KindPayoutCredit, "whole", 4), lone, record(schema.KindPayout, "whole", 4)})
	err := r.NameFromFeed(t.Context(), &script{pages: func(int) []*client.FeedPage { return []*client.FeedPage{history} }}, nil)
	if err != nil || !slices.Equal(r.Unmatched, []Request{{"payout", "south.final", "north.ana", "lone", 9}}) {
		t.Errorf("got %v and %v", r.Unmatched, err)
	}
}
