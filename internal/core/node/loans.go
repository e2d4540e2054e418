package node

import (
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// This file carries the entries that an owner borrows from a witness. shard/loan.go says why. Neither node keeps any state about it.

type loan struct {
	copies
	base shardlog.Place
}

func (rb *rebuilder) askForLoans(r *replica) {
	n := rb.node
	r.Upkeep().AskForLoans(func(witness topology.NodeID, first, last uint64) {
		appendHole(n.out.Outbox.frames.begin(witness, Bulk, itemLoanWanted), Hole{Shard: r.ID(), First: first, Last: last})
	})
}

// receiveLoans takes a frame's requests for loans, and the answers to this node's own.
func (rb *rebuilder) receiveLoans(f *Frame) {
	n := rb.node
	for _, h := range f.loansWanted {
		if slot, ok := n.cfg.slot(h.Shard); ok {
			rb.lend(f.From.Node, h, n.replicas[slot].Upkeep().Base())
		}
	}
	for _, l := range f.loans {
		if slot, ok := n.cfg.slot(l.shard); ok {
			n.wake(n.replicas[slot]).Upkeep().Borrow(f.From.Node, shard.Loan{Base: l.base, Entries: l.entries})
		}
	}
}

func (rb *rebuilder) lend(to topology.NodeID, wanted Hole, base shardlog.Place) {
	n := rb.node
	l := loan{copies{shard: wanted.Shard}, base}
	n.disk.copyJob(copyLane, func() {
		if base.Index < wanted.First && wanted.First <= wanted.Last {
			l.entries, _ = n.disk.disk.Entries(wanted.Shard, wanted.First, wanted.Last, shard.LoanBytes) // The owner will ask again.
		}
	}, func() {
		b := n.out.Outbox.frames.begin(to, Bulk, itemLoan)
		appendCopies(b, l.copies)
		*b = append(wire.Uint(wire.Uint(*b, base.Index), base.Epoch), base.Hash[:]...)
	})
}

func readLoan(r *wire.Reader) loan {
	l := loan{copies: readCopies(r)}
	l.base.Point = shardlog.Point{Index: r.Uint(), Epoch: topology.Epoch(r.Uint())}
	copy(l.base.Hash[:], r.Take(uint64(len(l.base.Hash))))
	return l
}
