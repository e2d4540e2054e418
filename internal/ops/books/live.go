package books

import (
	"context"
	"errors"
	"iter"
	"maps"
	"math"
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
//
// No length of time shows that a gap which stays is a loss: a transfer stays open for as long as an outage or a backlog lasts.
// But once its sender has closed every transfer that it had open after the first pass, nothing can come to close the gap.

const (
	// patience outlasts a failover and the sweep of an abandoned debit. It is spent only while the cluster can be read.
	patience  = 15 * time.Second
	passPause = 100 * time.Millisecond
	// A pass spends no more of it than longestPass, since any longer one has waited for an owner.
	longestPass = time.Second
	// askEvery spaces the questions about open transfers. Each makes the owners count their accounts again.
	askEvery = 3 * time.Second
	// pastEveryName asks for no debts.
	pastEveryName = "~"
)

// Cluster is what is checked. A *client.Client is one.
type Cluster interface {
	ReadFeed(context.Context, client.Feed) iter.Seq2[*client.FeedPage, error]
}

// Check checks a running cluster. It reads no history. If interrupted is not nil, it is told why each node was left.
func Check(ctx context.Context, cluster Cluster, interrupted func(error)) (*Report, error) {
	c := &liveCheck{cluster: cluster, interrupted: interrupted, lone: map[uint64]*loneHalf{}, marks: map[string]uint64{}, settled: map[string]bool{}}
	if err := c.readSums(ctx); err != nil {
		return nil, err
	}
	left, waited, askAt := maps.Clone(c.unproven), time.Duration(0), askEvery
	// A pass that begins after the senders have answered has all that they had closed. Its receipts count once another has followed it.
	for lastPass := math.MaxInt; len(left) > 0 && c.passes <= lastPass; c.passes++ {
		began := time.Now()
		if err := c.readPass(ctx, c.take); err != nil {
			return nil, err
		}
		left = c.prove()
		if err := pause.For(ctx, passPause); err != nil {
			return nil, err
		}
		if waited += min(time.Since(began), longestPass); waited < askAt || len(left) == 0 || lastPass != math.MaxInt {
			continue
		}
		if err := c.askSenders(ctx); err != nil {
			return nil, err
		}
		if askAt = waited + askEvery; waited >= patience || !slices.ContainsFunc(slices.Collect(maps.Keys(left)), c.mayClose) {
			lastPass = c.passes + 2
		}
	}
	return newReport(c.shards, left, c.mayClose), nil
}

// askSenders notes which shards have closed all the transfers that they had open when it was first called.
func (c *liveCheck) askSenders(ctx context.Context) error {
	page, err := c.askForSums(ctx, pastEveryName)
	for _, m := range page.GetBooks() {
		if c.marks[m.Shard] == 0 { // A node of protocol 14 gives no serials.
			c.marks[m.Shard] = m.Serial
		}
		if mark := c.marks[m.Shard]; m.OpenTransfers == 0 || mark != 0 && m.OldestOpen > mark {
			c.settled[m.Shard] = true
		}
	}
	return err
}

// mayClose reports whether a route's gap may yet prove to be money that was on its way.
func (c *liveCheck) mayClose(r route) bool {
	return !c.settled[r.sender().String()] || c.shards[r.accounts].Reconciling || c.shards[r.markets].Reconciling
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

	// By shard: see askSenders.
	marks   map[string]uint64
	settled map[string]bool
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
		Flows: map[topology.ShardID]schema.Flows{},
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
	b.Debts.Set(ledger.Debt{Account: d.Account, Amount: d.Amount, FromReversals: d.FromReversals})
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
