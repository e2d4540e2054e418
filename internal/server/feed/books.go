package feed

import (
	"maps"
	"slices"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/transport/peer"
)

const (
	// maxDebts is shared evenly by the shards. It keeps the debts in one message under 1 MiB.
	maxDebts = 1 << 13
	// maxFlowsBytes is the most that a shard's books take for each other shard. So a cluster's books grow with the square of its shards.
	maxFlowsBytes = 160
	// fullBooks is the size at which books are sent without waiting for the rest. It keeps a message
	// under the 4 MiB that gRPC clients accept by default, and a stream within the memory that it has paid for.
	fullBooks = 2 << 20
)

// booksPerFetch returns how many shards' books are sure to fit one frame between nodes.
func booksPerFetch(shards int) int { return max(peer.MaxPayload/2/(shards*maxFlowsBytes), 1) }

// WantBooks asks an owner for its shard's funded money. The zero value does not.
type WantBooks struct {
	MaxDebts   int
	DebtsAfter string
}

// BooksFrom asks for the books of each of a cluster's shards, with the debts of the accounts that follow a name.
func BooksFrom(debtsAfter string, shardsPerHome int) WantBooks {
	return WantBooks{MaxDebts: max(maxDebts/(2*shardsPerHome), 1), DebtsAfter: debtsAfter}
}

// encodeBooks returns a homeward.v1.ShardBooks, which is how the books travel between nodes too.
func encodeBooks(id topology.ShardID, b *ledger.Books, want WantBooks) []byte {
	m := &pb.ShardBooks{
		Shard: id.String(), Accounts: uint64(b.Accounts), OpenTransfers: uint64(b.OpenTransfers),
		Deposited: b.Deposited, Withdrawn: b.Withdrawn, Balances: b.Balances, Escrow: b.Escrow, Reconciling: b.Reconciling, OnHold: b.OnHold,
	}
	for _, with := range slices.Sorted(maps.Keys(b.Flows)) {
		f := b.Flows[with]
		m.Flows = append(m.Flows, &pb.Flows{
			Shard: with.String(), Stakes: encodeFlow(f.Stakes), Debits: encodeFlow(f.Debits), Draws: encodeFlow(f.Draws), Credits: encodeFlow(f.Credits),
		})
	}
	debtors := slices.AppendSeq(slices.Collect(maps.Keys(b.Debts)), maps.Keys(b.Undone))
	debtors = slices.AppendSeq(debtors, maps.Keys(b.Overdrawn))
	slices.Sort(debtors)
	debtors = slices.DeleteFunc(slices.Compact(debtors), func(account string) bool { return account <= want.DebtsAfter })
	m.MoreDebts = len(debtors) > want.MaxDebts
	for _, name := range debtors[:min(len(debtors), want.MaxDebts)] {
		undone := b.Undone[name] // A market's name gets an empty Debt, since a reader pages on from the last of those.
		m.Debts = append(m.Debts, &pb.Debt{Account: name, Amount: b.Debts[name], Refunded: undone.Refunded, Reversed: undone.Reversed, FromReversals: b.Charged[name]})
		if debt := b.Overdrawn[name]; debt != 0 {
			m.Overdrafts = append(m.Overdrafts, &pb.Overdraft{Market: name, Amount: debt})
		}
	}
	encoded, _ := m.MarshalVT() // It has nothing that could fail.
	return encoded
}

func encodeFlow(f schema.Flow) *pb.Flow { return &pb.Flow{Count: f.Count, Sum: f.Sum, Hash: f.Hash} }

// keepBooks holds a shard's books for TellBooks. If that makes a message's worth, it sends them with no
// cursor: a reader who is cut off before it has every shard's books must begin again.
func (s *Stream) keepBooks(p *progress, books []byte) error {
	p.books = books
	if s.booksBytes += len(books); s.booksBytes < fullBooks {
		return nil
	}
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
