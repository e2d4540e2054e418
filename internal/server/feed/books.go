package feed

import (
	"iter"
	"maps"
	"slices"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/transport/peer"
)

const (
	// The shards of one fetch share maxDebts, and each debt that a shard may give allows it debtBytes. So a fetch
	// has about 768 KiB of them, which crosses a link of 10 Mbit/s in time. An owner of protocol 14 goes by their number.
	maxDebts, debtBytes = 1 << 13, 96
	// A later page of debts takes fetchesPerPage, and so is that much longer. Each page has the shards count their accounts again.
	fetchesPerPage = 8
	// fullBooks is the size at which books are sent without waiting for the rest. It keeps a message
	// under the 4 MiB that gRPC clients accept by default, and a stream within the memory that it has paid for.
	fullBooks = 2 << 20
)

// planBooks sets how many of the open shards the next fetch asks for their books, by the size of those that the last one got.
// Those that do not fit a frame are worked out in vain, and asked for again: see fitFrame.
func (s *Stream) planBooks(open int) {
	const first = 24
	if s.booksAsked == 0 || s.largestBooks > 0 {
		s.booksAsked, s.largestBooks = max(min(max(2*s.booksAsked, first), peer.MaxPayload/2/max(s.largestBooks, 1)), 1), 0
	}
	if s.Books.DebtsAfter != "" {
		s.booksAsked = min(s.booksAsked, max(len(s.shards)/fetchesPerPage, 1))
	}
	s.Books.MaxDebts = max(maxDebts/min(s.booksAsked, open), 1)
}

// WantBooks asks an owner for its shard's funded money. The zero value does not.
type WantBooks struct {
	MaxDebts   int
	DebtsAfter string
}

// BooksFrom asks for the books of each of a cluster's shards, with the debts of the accounts that follow a name.
func BooksFrom(debtsAfter string) WantBooks {
	return WantBooks{MaxDebts: maxDebts, DebtsAfter: debtsAfter}
}

// encodeBooks returns a homeward.v1.ShardBooks, which is how the books travel between nodes too.
func encodeBooks(id topology.ShardID, b *ledger.Books, want WantBooks) []byte {
	m := &pb.ShardBooks{
		Shard: id.String(), Accounts: uint64(b.Accounts), OpenTransfers: uint64(b.OpenTransfers),
		Deposited: b.Deposited, Withdrawn: b.Withdrawn, Balances: b.Balances, Escrow: b.Escrow, Reconciling: b.Reconciling, OnHold: b.OnHold,
		Serial: b.Serial, OldestOpen: b.OldestOpen,
	}
	for _, with := range slices.Sorted(maps.Keys(b.Flows)) {
		f := b.Flows[with]
		m.Flows = append(m.Flows, &pb.Flows{
			Shard: with.String(), Stakes: encodeFlow(f.Stakes), Debits: encodeFlow(f.Debits), Draws: encodeFlow(f.Draws), Credits: encodeFlow(f.Credits),
		})
	}
	size := 0
	for debt := range debtsAfter(b, want.DebtsAfter) {
		if m.MoreDebts = size >= want.MaxDebts*debtBytes; m.MoreDebts {
			break
		}
		undone := b.Undone[debt.Account]
		d := &pb.Debt{Account: debt.Account, Amount: debt.Amount, Refunded: undone.Refunded, Reversed: undone.Reversed, FromReversals: debt.FromReversals}
		m.Debts, size = append(m.Debts, d), size+d.SizeVT()
		if amount := b.Overdrawn[d.Account]; amount != 0 {
			o := &pb.Overdraft{Market: d.Account, Amount: amount}
			m.Overdrafts, size = append(m.Overdrafts, o), size+o.SizeVT()
		}
	}
	encoded, _ := m.MarshalVT() // It has nothing that could fail.
	return encoded
}

// debtsAfter yields the debts that follow a name, in order. An overdrawn market, or an account that has only had
// something undone, gets an empty one, since a reader pages on from the last of these.
func debtsAfter(b *ledger.Books, name string) iter.Seq[ledger.Debt] {
	others := slices.AppendSeq(slices.Collect(maps.Keys(b.Undone)), maps.Keys(b.Overdrawn))
	others = slices.DeleteFunc(others, func(other string) bool { return other <= name })
	slices.Sort(others)
	others = slices.Compact(others)
	return func(yield func(ledger.Debt) bool) {
		for debt := range b.Debts.After(name) {
			for ; len(others) > 0 && others[0] <= debt.Account; others = others[1:] {
				if others[0] != debt.Account && !yield(ledger.Debt{Account: others[0]}) {
					return
				}
			}
			if !yield(debt) {
				return
			}
		}
		for _, other := range others {
			if !yield(ledger.Debt{Account: other}) {
				return
			}
		}
	}
}

func encodeFlow(f schema.Flow) *pb.Flow { return &pb.Flow{Count: f.Count, Sum: f.Sum, Hash: f.Hash} }

// keepBooks holds a shard's books for TellBooks. If that makes a message's worth, or the reader would otherwise take the node for
// dead, it sends them with no cursor: a reader who is cut off before it has every shard's books must begin again.
func (s *Stream) keepBooks(p *progress, books []byte) error {
	p.books, s.largestBooks = books, max(s.largestBooks, len(books))
	if s.booksBytes += len(books); s.booksBytes == 0 || s.booksBytes < fullBooks && time.Now().Before(s.slowBeatDue()) {
		return nil
	}
	s.sentAt = time.Now()
	return s.Send(nil, "")
}

// TellBooks is for Send. It returns each shard's books once, as they stood where the stream began.
func (s *Stream) TellBooks() (all []*pb.ShardBooks, err error) {
	if s.booksBytes == 0 {
		return nil, nil
	}
	s.booksBytes = 0
	for i := range s.shards {
		p := &s.shards[i]
		if p.books == nil {
			continue
		}
		books := new(pb.ShardBooks)
		if err := books.UnmarshalVT(p.books); err != nil {
			return nil, err
		}
		all, p.books = append(all, books), nil
	}
	return all, nil
}
