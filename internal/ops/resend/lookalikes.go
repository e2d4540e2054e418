package resend

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"

	"golang.org/x/sync/errgroup"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/ops/payments"
)

// booksAtOnce is how many accounts or markets are read side by side.
const booksAtOnce = 16

// book is where the ledger keeps a request's key: in a market, or else on an account's statement.
type book struct{ account, market string }

func bookOf(key client.Key) book {
	if key.Market == "" {
		return book{account: key.Account}
	}
	return book{market: key.Market}
}

// batchOfLoss makes one batch of all the files that are sent after one loss, which begins a generation. So the operator names none.
func (f *File) batchOfLoss(ctx context.Context, c *client.Client) (*payments.Batch, error) {
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	return payments.NewBatch(fmt.Sprint("books resend in generation ", status.GetGeneration().GetId()), maps.Keys(f.lines)), nil
}

// keysInDoubt yields those that have a name which a spreadsheet may have written.
func (f *File) keysInDoubt(yield func(client.Key) bool) {
	for key := range f.lines {
		inDoubt := payments.MayBeSaved(key.RequestID) || payments.MayBeSaved(key.Account)
		if inDoubt && !yield(key) {
			return
		}
	}
}

// findLookalikes refuses a line whose names a spreadsheet may have changed, as it saves 007 as 7. If its request survived, it would
// pass for a lost one and be made again. If that was lost, it would go to another account, or be made again when its sender retries.
func (s *sender) findLookalikes(ctx context.Context) error {
	inDoubt := map[book][]client.Key{}
	keys := s.keysInDoubt
	if s.batch.HasUnlisted() { // Any line could be that one under other names.
		keys = maps.Keys(s.lines)
	}
	for key := range keys {
		inDoubt[bookOf(key)] = append(inDoubt[bookOf(key)], key)
	}
	var mu sync.Mutex
	var doubts payments.Doubts
	anyNew := false
	byKind := map[string][]payments.Line{} // Each of the file's kinds may have come from another system.
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(booksAtOnce)
	for b, keys := range inDoubt {
		group.Go(func() error {
			held, err := b.read(ctx, s.client)
			if err != nil && !errors.Is(err, client.ErrNotFound) {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			for kind, lines := range s.linesOf(keys, held) {
				doubts.Compare(lines, s.unlisted(held, kind), held.bettors)
				for _, l := range lines {
					byKind[s.kinds[l.Number]] = append(byKind[s.kinds[l.Number]], l)
					anyNew = anyNew || !l.Made
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil || !anyNew {
		return err
	}
	for _, lines := range byKind {
		doubts.NoteLost(lines)
	}
	return doubts.Err(s.Others)
}

func (f *File) linesOf(keys []client.Key, held contents) map[pb.RecordKind][]payments.Line {
	lines := map[pb.RecordKind][]payments.Line{}
	for _, key := range keys {
		_, made := held.amounts[key]
		lines[key.Kind] = append(lines[key.Kind], payments.Line{Number: f.lines[key], Account: key.Account, RequestID: key.RequestID, Amount: f.amounts[key], Made: made})
	}
	return lines
}

// contents is what a book has accepted.
type contents struct {
	amounts map[client.Key]int64 // Of all but bets.
	bettors map[string]bool
}

// unlisted returns a book's requests of one kind that no line accounts for.
func (s *sender) unlisted(held contents, kind pb.RecordKind) (lines []payments.Line) {
	for key, amount := range held.amounts {
		if _, listed := s.lines[key]; key.Kind == kind && !listed {
			ofBatch := amount > 0 && s.batch.IsUnlisted(key) // A second stop moves no money, and a later file may well have one.
			lines = append(lines, payments.Line{Account: key.Account, RequestID: key.RequestID, Amount: amount, OfBatch: ofBatch})
		}
	}
	return lines
}

func (b book) read(ctx context.Context, c *client.Client) (contents, error) {
	held := contents{map[client.Key]int64{}, map[string]bool{}}
	if b.account == "" {
		return held, held.addMarket(ctx, c, b.market)
	}
	for e, err := range c.Statement(ctx, b.account, 0) {
		if err != nil {
			return held, err
		} else if e.Market == "" && e.Outcome == client.Accepted {
			held.amounts[client.Key{Account: b.account, RequestID: e.RequestId, Kind: client.KindEntry}] = e.Amount
		}
	}
	return held, nil
}

func (c contents) addMarket(ctx context.Context, from *client.Client, market string) error {
	head, err := from.ReadMarket(ctx, client.Read{Market: market})
	if err != nil {
		return err
	}
	for r, err := range from.RecordsBackward(ctx, market, head.Position) {
		switch {
		case err != nil:
			return err
		case r.Outcome != client.Accepted:
		case r.Kind == client.KindBet:
			c.bettors[r.Account] = true
		default:
			c.amounts[client.Key{Market: market, Account: r.Account, RequestID: r.RequestId, Kind: r.Kind}] = r.Amount
		}
	}
	return nil
}
