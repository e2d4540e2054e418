package node

import (
	"errors"
	"slices"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// A plain account's bets are taken on trust, and it differs from a funded one only by a prefix. So in a cluster that
// holds customers' money, a client that sent "ana" for "north.ana" would bet with none. Such a cluster rejects every
// plain bet, unless its operator has chosen both kinds.
//
// No shard can tell by itself whether another has had a deposit. The registry says so, from when a node finds an accepted one,
// in a replica or in an answer. Such an answer waits until the nodes have heard, so no plain bet that is sent after it gets in.

// earlyDeposits holds the answers that wait for that record. The line bounds their number.
type earlyDeposits struct {
	node      *Node
	waiting   []earlyDeposit
	recording bool
}

type earlyDeposit struct {
	call.Reply
	since lease.Instant
}

func (d *earlyDeposits) endPlainBets() bool {
	return d.node.registrar.safeguards().PlainAccounts != registry.PlainAlways
}

// fundedOnly reports whether plain bets are to be rejected.
func (d *earlyDeposits) fundedOnly() bool { return d.node.registrar.newest.Funded && d.endPlainBets() }

// unrecorded reports whether a deposit would have to be recorded in the registry.
func (d *earlyDeposits) unrecorded() bool {
	r := d.node.registrar.newest
	return !r.Funded && r.InForce() >= registry.FundedSince && d.endPlainBets()
}

// withhold takes an answer to a client, and reports true, if it must wait. Only one that moves funds has a stamp, so no plain bet's is decoded.
func (d *earlyDeposits) withhold(r *call.Reply) bool {
	if r.Answer.Stamp == (schema.Stamp{}) || !d.recording && !d.unrecorded() || r.Answer.Record.Unpack().Deposited() <= 0 {
		return false
	}
	held := earlyDeposit{*r, d.node.now.Mono}
	held.Answer.Record = r.Answer.Record.CopyTo(new([]byte))
	d.waiting = append(d.waiting, held)
	d.record()
	return true
}

// record makes one attempt, and then gives the waiting answers. If it has failed, tick begins another.
func (d *earlyDeposits) record() {
	if d.recording {
		return
	}
	d.recording = true
	n := d.node
	finish := func(error) {
		if d.recording = false; d.unrecorded() {
			return
		}
		for _, held := range d.waiting {
			n.out.Replies = append(n.out.Replies, held.Reply)
		}
		d.waiting = nil
	}
	n.Amend(registry.Change{Kind: registry.FirstDeposit, By: n.cfg.Self.String()}, func(err error) {
		if errors.Is(err, registry.ErrRefused) { // Another node was first, and its record may still be on its way to some.
			n.registrar.spread(n.registrar.newest, finish)
		} else {
			finish(err)
		}
	})
}

func (d *earlyDeposits) tick() {
	n := d.node
	d.waiting = slices.DeleteFunc(d.waiting, func(held earlyDeposit) bool {
		expired := n.now.Mono.Since(held.since) > shard.MaxWait
		if expired {
			n.reply(&call.Reply{Ticket: held.Ticket, Answer: unavailable("the cluster's first deposit waits for the registry's shard, which has not answered: send it again")})
		}
		return expired
	})
	hadDeposit := func(r *replica) bool { return r.Books().HadDeposit() }
	if len(d.waiting) > 0 || d.unrecorded() && n.registrar.current && slices.ContainsFunc(n.replicas, hadDeposit) {
		d.record()
	}
}
