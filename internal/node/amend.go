package node

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

const (
	// askTime is how long a change to the registry waits for its shard.
	askTime = 10 * time.Second
	// spreadTime is how long it then waits for the other nodes to have it.
	spreadTime = time.Second
)

var errStopping = errors.New("the node is stopping")

// Amend makes a change to the registry. When it returns nil, the change is durable
// in two sites, and the nodes that this one hears have it too, unless they are slow.
// After an error that is not registry.ErrRefused, it may or may not have been made.
func (n *Node) Amend(ctx context.Context, c registry.Change) error {
	ctx, cancel := context.WithTimeout(ctx, askTime)
	defer cancel()
	market := ledger.Key{Market: registry.Market}
	if _, err := n.insist(ctx, ledger.Request{Op: ledger.Create, Key: market, Rules: ledger.Rules{Selections: 1}}); err != nil {
		return err
	}
	// The note is written only if the market is still at the version that was checked.
	for r := n.foundingRegistry(); ; {
		var version uint64
		var err error
		if r, version, err = n.catchUp(ctx, r, false); err != nil {
			return err
		}
		if err := n.check(r, c); err != nil {
			return err
		}
		market.RequestID = rand.Text()
		answer, err := n.insist(ctx, ledger.Request{
			Op: ledger.SetStatus, Key: market, Status: ledger.Open, MarketVersion: version, Note: r.Note(c),
		})
		if err != nil {
			return err
		}
		if entry, made, _ := registry.EntryOf(&answer.Record); made {
			n.adoptRegistry(r.After(entry))
			n.awaitSpread(ctx, entry.Stamp)
			return nil
		}
	}
}

// check adds to the registry's rules those that only a running node can judge.
func (n *Node) check(r *registry.Registry, c registry.Change) error {
	err := r.Check(c, registry.Shape{Copies: n.Config.Copies, Seats: n.Config.Seats, TokenHashes: n.Config.TokenHashes})
	switch {
	case err != nil:
		return err
	case c.Kind == registry.NodeAdded:
		return n.checkAddress(c.Node)
	case c.Kind == registry.NodeRemoved && r.Node(c.Node.ID).State == registry.Draining:
		return n.checkDrained(r, c.Node.ID)
	}
	return nil
}

// checkAddress refuses a node that its peers would look for somewhere else, as
// when a founder's name is used again on another host.
func (n *Node) checkAddress(added registry.Node) error {
	if listed, ok := n.Config.Node(added.ID); ok && listed.PeerAddress != added.PeerAddress {
		return fmt.Errorf("%w: the configuration of %v has %v at %s: choose another name, or first give every node the new homeward.toml and restart it",
			registry.ErrRefused, n.Self, added.ID, listed.PeerAddress)
	}
	return nil
}

// checkDrained goes only by routes that were planned under r. Older ones may tell
// of an earlier drain, which has since been undone.
func (n *Node) checkDrained(r *registry.Registry, id topology.NodeID) error {
	plan := n.router.plan.Load()
	if plan.roster.Stamp != r.Stamp || slices.ContainsFunc(plan.routes, func(r route) bool { return !r.Placed }) {
		return fmt.Errorf("%w: not every shard is known to have left %v: drain it, and wait until that is complete", registry.ErrRefused, id)
	}
	return nil
}

func (n *Node) awaitSpread(ctx context.Context, stamp registry.Stamp) {
	ctx, cancel := context.WithTimeout(ctx, spreadTime)
	defer cancel()
	for behind := true; behind && n.pause(ctx, watchEvery) == nil; {
		behind = false
		for _, theirs := range n.neighbors.pulses() {
			behind = behind || stamp.Newer(theirs.registry)
		}
	}
}

// History returns up to limit of the changes after a position, oldest first.
// It returns fewer only at the end.
func (n *Node) History(ctx context.Context, after uint64, limit int) (entries []registry.Entry, err error) {
	ctx, cancel := context.WithTimeout(ctx, askTime)
	defer cancel()
	_, err = n.readChanges(ctx, after, false, func(e registry.Entry) bool {
		entries = append(entries, e)
		return len(entries) < limit
	})
	return entries, err
}

// catchUp applies the changes that r lacks, and returns the market's version too.
func (n *Node) catchUp(ctx context.Context, r *registry.Registry, local bool) (_ *registry.Registry, version uint64, err error) {
	version, err = n.readChanges(ctx, r.Position, local, func(e registry.Entry) bool {
		r = r.After(e)
		return true
	})
	return r, version, err
}

// readChanges visits changes until there are no more or visit returns false.
func (n *Node) readChanges(ctx context.Context, after uint64, local bool, visit func(registry.Entry) bool) (version uint64, err error) {
	const page = 100
	for {
		answer, err := n.insist(ctx, ledger.Request{Op: ledger.Read, Key: ledger.Key{Market: registry.Market}, After: after, Limit: page, Local: local})
		if err != nil || answer.Code == shard.NotFound {
			return 0, err
		}
		for i := range answer.Reading.Records {
			entry, ok, err := registry.EntryOf(&answer.Reading.Records[i])
			if err != nil || ok && !visit(entry) {
				return 0, err
			}
		}
		if after += page; after >= answer.Reading.Position {
			return answer.Reading.Version, nil
		}
	}
}

// insist makes a request of the node's own, again and again while it is undecided.
func (n *Node) insist(ctx context.Context, req ledger.Request) (shard.Answer, error) {
	for answers := make(ownCaller, 1); ; {
		n.Submit([]shard.Call{{Request: req, Ticket: shard.Ticket{Caller: answers}}})
		select {
		case <-n.ctx.Done():
			return shard.Answer{}, errStopping
		case answer := <-answers:
			if answer.Code != shard.Unavailable && answer.Code != shard.Overloaded {
				return answer, nil
			}
			if n.pause(ctx, answer.RetryAfter) != nil {
				return answer, fmt.Errorf("the registry cannot be reached: %s", answer.Detail)
			}
		}
	}
}

// ownCaller has room for the answer to one call.
type ownCaller chan shard.Answer

func (c ownCaller) Answer(_ uint64, a *shard.Answer) { c <- *a }
