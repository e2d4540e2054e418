package books

import (
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// Each owner sums up its shard at a moment of its own. So under load some transfers have one half in those
// sums and not the other, and the flows differ. The other half of each is in the feed that follows the sums.
// There it stands alone, whereas a transfer that began later shows both halves, and they cancel.
//
// The feed is read in passes, each of which has all that was acknowledged before it began. Money is sent
// before it is received, so if the sums have it as received, the first pass has its sending. A lone
// sending in a later pass is a new transfer, and is left out. One in the first pass may be new too,
// and then cancels within seconds. A route is proven as soon as the lone halves close its gap exactly.

const (
	// patience outlasts a failover and the sweep of an abandoned debit.
	patience  = 15 * time.Second
	passPause = 100 * time.Millisecond
)

// Cluster is what is checked. A *client.Client is one.
type Cluster interface {
	ReadFeed(context.Context, client.Feed) iter.Seq2[*client.FeedPage, error]
}

// Check checks a running cluster. It reads no history. If interrupted is not nil, it is told why each node was left.
func Check(ctx context.Context, cluster Cluster, interrupted func(error)) (*Report, error) {
	c := &liveCheck{cluster: cluster, interrupted: interrupted, lone: map[uint64]*loneHalf{}}
	if err := c.readSums(ctx); err != nil {
		return nil, err
	}
	left := maps.Clone(c.unproven)
	var deadline time.Time
	// Only a pass that begins after the deadline is sure to have all that arrived in time, however
	// slow its reader. The receipts in that pass count once another has followed it.
	for late := 0; len(left) > 0 && late < 2; c.passes++ {
		if c.passes > 0 && time.Now().After(deadline) {
			late++
		}
		if err := c.readPass(ctx, c.take); err != nil {
			return nil, err
		}
		if c.passes == 0 {
			deadline = time.Now().Add(patience)
		}
		left = c.prove()
		if err := pause.For(ctx, passPause); err != nil {
			return nil, err
		}
	}
	return newReport(c.shards, left), nil
}

type liveCheck struct {
	cluster     Cluster
	interrupted func(error)

	shards   map[topology.ShardID]*ledger.Books
	cursor   string
	passes   int
	unproven gaps                 // As the sums have them.
	lone     map[uint64]*loneHalf // Since the sums, by the transfer's hash.
	rebuilt  []Request
}

type loneHalf struct {
	half
	key  schema.Key
	pass int // In which it came.
}

// mayPairWithTheSums takes the pass that has just ended. A receipt counts only once a later pass has shown no sending for it.
func (h *loneHalf) mayPairWithTheSums(ended int) bool {
	if h.sent > 0 {
		return h.pass == 0
	}
	return h.pass < ended
}

func (c *liveCheck) readSums(ctx context.Context) error {
	page, err := c.awaitReconciled(ctx)
	if err != nil {
		return err
	}
	ids := map[string]topology.ShardID{}
	for _, id := range topology.Shards(len(page.Books) / 2) {
		ids[id.String()] = id
	}
	c.shards = map[topology.ShardID]*ledger.Books{}
	for _, m := range page.Books {
		c.shards[ids[m.Shard]] = decodeBooks(m, ids)
	}
	c.unproven = gapsBetween(c.shards)
	c.take(page) // Its records follow the sums.
	for {
		var listedUpTo string // Every debt up to this name has been seen. Empty if all have.
		for _, m := range page.Books {
			for _, d := range m.Debts {
				decodeDebt(c.shards[ids[m.Shard]], d)
			}
			for _, o := range m.Overdrafts {
				c.shards[ids[m.Shard]].SetOverdrawn(o.Market, o.Amount)
			}
			if m.MoreDebts && (listedUpTo == "" || m.Debts[len(m.Debts)-1].Account < listedUpTo) {
				listedUpTo = m.Debts[len(m.Debts)-1].Account
			}
		}
		if listedUpTo == "" {
			return nil
		}
		if page, err = c.askForSums(ctx, listedUpTo); err != nil {
			return err
		}
	}
}

// awaitReconciled returns the sums once no shard is reconciling, or patience has run out. Until
// then they have gaps that are about to close, and lack the debts which that will make.
func (c *liveCheck) awaitReconciled(ctx context.Context) (*client.FeedPage, error) {
	for began := time.Now(); ; {
		last := time.Since(began) > patience // An answer may be much older than the moment at which it is read.
		page, err := c.askForSums(ctx, "")
		if err != nil || last || !slices.ContainsFunc(page.Books, (*pb.ShardBooks).GetReconciling) {
			return page, err
		}
		if err := pause.For(ctx, passPause); err != nil {
			return nil, err
		}
	}
}

// askForSums joins the messages that have the books, up to the first cursor. If the feed begins again at another node, the newer books count.
func (c *liveCheck) askForSums(ctx context.Context, debtsAfter string) (*client.FeedPage, error) {
	ask := client.Feed{FromNow: true, AllKinds: true, Entries: true, Books: true, DebtsAfter: debtsAfter, Interrupted: c.interrupted}
	books := map[string]*pb.ShardBooks{}
	for page, err := range c.cluster.ReadFeed(ctx, ask) {
		if err != nil {
			return nil, err
		}
		for _, m := range page.Books {
			books[m.Shard] = m
		}
		if page.Cursor != "" && len(books) > 0 {
			page.Books = slices.Collect(maps.Values(books))
			return page, nil
		}
	}
	return nil, errors.New("the cluster sent no books: it runs a release that has no funded accounts")
}

func decodeBooks(m *pb.ShardBooks, ids map[string]topology.ShardID) *ledger.Books {
	b := &ledger.Books{
		Accounts: int(m.Accounts), OpenTransfers: int(m.OpenTransfers), Deposited: m.Deposited, Withdrawn: m.Withdrawn,
		Balances: m.Balances, Escrow: m.Escrow, Reconciling: m.Reconciling, OnHold: m.OnHold,
		Flows: map[topology.ShardID]schema.Flows{}, Debts: map[string]int64{},
	}
	flow := func(f *pb.Flow) schema.Flow {
		return schema.Flow{Count: f.GetCount(), Sum: f.GetSum(), Hash: f.GetHash()}
	}
	for _, f := range m.Flows {
		b.Flows[ids[f.Shard]] = schema.Flows{Stakes: flow(f.Stakes), Debits: flow(f.Debits), Draws: flow(f.Draws), Credits: flow(f.Credits)}
	}
	return b
}

func decodeDebt(b *ledger.Books, d *pb.Debt) {
	if d.Amount != 0 {
		b.SetDebt(d.Account, d.Amount, d.FromReversals)
	}
	if d.Refunded|d.Reversed != 0 {
		b.Undone.Set(d.Account, ledger.Undone{Refunded: d.Refunded, Reversed: d.Reversed})
	}
}

// sentBy says what each kind of entry does to its transfer.
var sentBy = map[pb.EntryKind]int64{
	pb.EntryKind_ENTRY_KIND_DEBIT: 1, pb.EntryKind_ENTRY_KIND_REFUND: -1,
	pb.EntryKind_ENTRY_KIND_CREDIT: -1, pb.EntryKind_ENTRY_KIND_REVERSAL: 1,
}

func (c *liveCheck) readPass(ctx context.Context, takers ...func(*client.FeedPage)) error {
	for page, err := range c.cluster.ReadFeed(ctx, client.Feed{After: c.cursor, AllKinds: true, Entries: true, Interrupted: c.interrupted}) {
		if err != nil {
			return err
		}
		for _, take := range takers {
			take(page)
		}
	}
	return nil
}

func (c *liveCheck) take(page *client.FeedPage) {
	for _, r := range page.Records {
		key := keyOf(r)
		if r.Outcome != client.Accepted || !key.MovesFunds() {
			continue
		}
		amount, sent := r.Amount, int64(1)
		if r.Kind == client.KindBet {
			amount, sent = r.Liability, -1
		}
		c.see(key, amount, sent)
		if r.Rebuilt {
			c.rebuilt = append(c.rebuilt, requestOf(key, amount))
		}
	}
	for _, e := range page.Entries {
		if sent := sentBy[e.Kind]; sent != 0 && e.Outcome == client.Accepted {
			if e.RecordKind == pb.RecordKind_RECORD_KIND_REVERSAL { // It travels as a payout does, with a sum below zero.
				sent = -sent
			}
			c.see(transferOf(e), e.Amount, sent)
		}
	}
	c.cursor = page.Cursor
}

func (c *liveCheck) see(key schema.Key, amount, sent int64) {
	h := halfOf(key, amount, sent, len(c.shards)/2)
	if _, unproven := c.unproven[h.route]; !unproven {
		return
	}
	lone := c.lone[h.flow.Hash]
	if lone == nil {
		c.lone[h.flow.Hash] = &loneHalf{h, key, c.passes}
	} else if lone.sent += sent; lone.sent == 0 {
		delete(c.lone, h.flow.Hash)
	}
}

// prove forgets the routes whose gaps the lone halves close, and returns what is left of the others'.
func (c *liveCheck) prove() gaps {
	left := maps.Clone(c.unproven)
	for name, h := range c.lone {
		if _, unproven := c.unproven[h.route]; !unproven {
			delete(c.lone, name)
		} else if h.mayPairWithTheSums(c.passes) {
			left.add(h.route, h.flow, h.sent)
		}
	}
	maps.DeleteFunc(c.unproven, func(r route, _ schema.Flow) bool { return left[r] == schema.Flow{} })
	return left
}
