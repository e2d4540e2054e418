package node

import (
	"errors"
	"slices"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// A plain account's bets are taken on trust, and it differs from a funded one only by a prefix. So in a cluster that
// holds customers' money, a client that sent "ana" for "north.ana" would bet with none. Such a cluster rejects every
// plain bet, unless its operator has chosen both kinds.
//
// No shard can tell by itself whether another has had a deposit. The registry says so, and the first deposits wait
// until the nodes have heard. Money that is already there, as after an upgrade or a restore, is recorded when it is found.

// earlyDeposits holds the deposits that wait for that record. Their windows bound their number.
type earlyDeposits struct {
	node      *Node
	waiting   []earlyDeposit
	recording bool
}

// earlyDeposit is a slab that has one. Its other calls come from the same token, and wait with it.
type earlyDeposit struct {
	*call.Slab
	arrivedAt lease.Instant
}

// fundedOnly reports whether plain bets are to be rejected.
func (d *earlyDeposits) fundedOnly() bool {
	return d.node.registrar.newest.Funded && !d.node.cfg.KeepsPlain
}

// unrecorded reports whether a deposit would first have to be recorded in the registry.
func (d *earlyDeposits) unrecorded() bool {
	r := d.node.registrar.newest
	return !r.Funded && !d.node.cfg.KeepsPlain && r.InForce() >= registry.FundedSince
}

// mustDelay lets a doubted deposit pass, since it can only find a record that exists.
func (d *earlyDeposits) mustDelay(slab *call.Slab) bool {
	if !slab.HasDeposit() || slab.Doubted {
		return false
	}
	return d.recording || d.unrecorded()
}

func (d *earlyDeposits) delay(slab *call.Slab, arrivedAt lease.Instant) {
	d.waiting = append(d.waiting, earlyDeposit{slab, arrivedAt})
	d.record()
}

// record makes one attempt, and then routes the waiting deposits again. If it has failed, they begin another.
func (d *earlyDeposits) record() {
	if d.recording {
		return
	}
	d.recording = true
	n := d.node
	resume := func(error) {
		waiting := d.waiting
		d.waiting, d.recording = nil, false
		for i := range waiting {
			n.route(waiting[i].Slab, waiting[i].arrivedAt)
		}
	}
	n.Amend(registry.Change{Kind: registry.FirstDeposit, By: n.cfg.Self.String()}, func(err error) {
		if errors.Is(err, registry.ErrRefused) { // Another node was first, and its record may still be on its way to some.
			n.registrar.spread(n.registrar.newest, resume)
		} else {
			resume(err)
		}
	})
}

func (d *earlyDeposits) tick() {
	n := d.node
	d.waiting = slices.DeleteFunc(d.waiting, func(c earlyDeposit) bool {
		expired := n.now.Mono.Since(c.arrivedAt) > shard.MaxWait
		if expired {
			refuseAll(n, c.Slab, "the cluster's first deposit waits for the registry's shard, which has not answered: send it again")
		}
		return expired
	})
	hadDeposit := func(r *replica) bool { return r.Books().HadDeposit() }
	if d.unrecorded() && n.registrar.current && slices.ContainsFunc(n.replicas, hadDeposit) {
		d.record()
	}
}
