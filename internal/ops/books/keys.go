package books

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// The shards keep only sums in memory. This file reads the history, to name the requests behind them.

// statementsAtOnce is how many accounts are read side by side.
const statementsAtOnce = 16

// Request is one bet, release or payout.
type Request struct {
	Kind      string `json:"kind"`
	Market    string `json:"market"`
	Account   string `json:"account"`
	RequestID string `json:"request_id"`
	Amount    int64  `json:"amount,string"`
}

func requestOf(key schema.Key, amount int64) Request {
	kind := strings.ToLower(strings.TrimPrefix(pb.RecordKind(key.Kind()).String(), "RECORD_KIND_"))
	return Request{kind, key.Market, key.Account, key.RequestID, amount}
}

func (r Request) String() string {
	return fmt.Sprintf("the %s %s of %s on %s, for %d", r.Kind, r.RequestID, r.Account, r.Market, r.Amount)
}

func sortRequests(all []Request) {
	slices.SortFunc(all, func(a, b Request) int {
		return cmp.Or(cmp.Compare(a.Market, b.Market), cmp.Compare(a.Account, b.Account), cmp.Compare(a.RequestID, b.RequestID), cmp.Compare(a.Kind, b.Kind))
	})
}

func keyOf(r *client.Record) schema.Key {
	return schema.Key{Market: r.Market, Account: r.Account, RequestID: r.RequestId}.As(schema.Kind(r.Kind))
}

// transferOf returns the key of the bet, release or payout that an entry belongs to.
func transferOf(e *client.Entry) schema.Key {
	return schema.Key{Market: e.Market, Account: e.Account, RequestID: e.RequestId}.As(schema.Kind(e.RecordKind))
}

// Statements is where entries are read. A *client.Client is one.
type Statements interface {
	ReadAccount(context.Context, client.AccountRead) (*client.Account, error)
	Statement(ctx context.Context, account string, after uint64) iter.Seq2[*client.Entry, error]
}

// NameUndone fills in the Requests of each of the report's Undone.
func (r *Report) NameUndone(ctx context.Context, c Statements) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(statementsAtOnce)
	for i := range r.Undone {
		group.Go(func() error { return r.Undone[i].name(ctx, c) })
	}
	return group.Wait()
}

// name reads the statement back from its end, until it has found all that the sums tell of.
func (u *Undone) name(ctx context.Context, c Statements) error {
	head, err := c.ReadAccount(ctx, client.AccountRead{Account: u.Account})
	if err != nil {
		return err
	}
	const refund, reversal = pb.EntryKind_ENTRY_KIND_REFUND, pb.EntryKind_ENTRY_KIND_REVERSAL
	unnamed := map[pb.EntryKind]int64{refund: u.Refunded, reversal: u.Reversed}
	for end := head.Position; end > 0 && (unnamed[refund] > 0 || unnamed[reversal] > 0); {
		size := min(end, schema.MaxPage)
		end -= size
		for e, err := range c.Statement(ctx, u.Account, end) { // It asks for shorter pages if they come from a store.
			if err != nil {
				return err
			}
			completesReversal := e.Kind == reversal && e.RecordKind == pb.RecordKind_RECORD_KIND_REVERSAL // It undoes no request.
			if e.Rebuilt && (e.Kind == refund || e.Kind == reversal) && !completesReversal {
				unnamed[e.Kind] -= e.Amount
				u.Requests = append(u.Requests, requestOf(transferOf(e), e.Amount))
			}
			if e.Position == end+size {
				break
			}
		}
	}
	if unnamed[refund] > 0 || unnamed[reversal] > 0 {
		return fmt.Errorf("the statement of %s lacks some of its refunds or reversals", u.Account)
	}
	sortRequests(u.Requests)
	return nil
}

// NameFromFeed fills in the report's Unmatched, Rebuilt and LostRejections, by reading the whole feed. It keeps
// each transfer between two shards with a gap in memory until its other half comes. Under load it also names some that are only on their way.
func (r *Report) NameFromFeed(ctx context.Context, cluster Cluster, interrupted func(error)) error {
	c := &liveCheck{cluster: cluster, interrupted: interrupted, shards: r.shards, unproven: r.left, lone: map[uint64]*loneHalf{}}
	refused := newRejections()
	if err := c.readPass(ctx, c.take, refused.take); err != nil {
		return err
	}
	// A record is made before its refund, so one that the first pass came too early for is in the next.
	if err := c.readPass(ctx, refused.takeRecords); err != nil {
		return err
	}
	r.LostRejections = slices.Collect(maps.Values(refused.lost))
	sortRequests(r.LostRejections)
	for _, h := range c.lone {
		r.Unmatched = append(r.Unmatched, requestOf(h.key, h.sent*int64(h.flow.Sum)))
	}
	sortRequests(r.Unmatched)
	r.Rebuilt = c.rebuilt
	sortRequests(r.Rebuilt)
	return nil
}
