package node

import (
	"errors"
	"fmt"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// amendment is one change to the registry, on its way. Its methods are its steps, in order.
type amendment struct {
	*registrar
	router *router
	change registry.Change
	how    reading
	done   func(error)
}

// Amend makes a change to the registry. When done gets nil, the change is durable in two
// sites, and the nodes that this one hears have it too, unless they are slow. After an
// error that is not registry.ErrRefused, it may or may not have been made.
func (n *Node) Amend(c registry.Change, done func(error)) {
	a := &amendment{&n.registrar, &n.router, c, reading{deadline: n.now.Mono.Add(amendTimeout)}, done}
	create := ledger.Request{Op: ledger.Create, Key: ledger.Key{Market: registry.Market}, Rules: ledger.Rules{Selections: 1}}
	n.asker.ask(create, a.how.deadline, func(_ *shard.Answer, err error) {
		if err != nil {
			done(err)
		} else {
			a.catchUp(a.founding(), a.how, a.write)
		}
	})
}

// write records the change, but only if the market is still at the version that was checked.
func (a *amendment) write(r *registry.Registry, version uint64, err error) {
	if err == nil && version == 0 { // A request without a version would be malformed.
		err = errors.New("a recovery has just given up the registry's records: try again")
	}
	if err == nil {
		err = checkChange(a.cfg, a.router, r, a.change)
	}
	if err != nil {
		a.done(err)
		return
	}
	key := ledger.Key{Market: registry.Market, RequestID: fmt.Sprintf("%x-%d", uint64(a.cfg.Boot), a.asker.lastTag)}
	req := ledger.Request{Op: ledger.SetStatus, Key: key, Status: ledger.Open, MarketVersion: version, Note: r.Note(a.change)}
	a.asker.ask(req, a.how.deadline, func(answer *shard.Answer, err error) {
		if err != nil {
			a.done(err)
		} else if entry, made, _ := registry.EntryOf(&answer.Record); made {
			a.spread(r.After(entry))
		} else if a.asker.now < a.how.deadline {
			a.catchUp(r, a.how, a.write) // Another change got there first.
		} else {
			a.done(errors.New("other changes to the registry kept getting there first: try again"))
		}
	})
}

func (a *amendment) spread(r *registry.Registry) {
	a.adopt(r)
	a.asker.await(spreadTimeout, func() bool {
		for _, theirs := range a.neighbors.beating() {
			if r.Newer(theirs.registry) {
				return false
			}
		}
		return true
	}, func(bool) { a.asker.after(tickEvery, func() { a.done(nil) }) }) // By then the host has published the new status.
}

// checkChange adds to the registry's rules those that only a running node can judge.
func checkChange(cfg *Config, routes *router, r *registry.Registry, c registry.Change) error {
	if err := r.Check(c, registry.Shape{Copies: cfg.Founding.Copies, Seats: cfg.Founding.Seats, TokenHashes: cfg.TokenHashes}); err != nil {
		return err
	}
	id := c.Node.ID
	// Its peers would look for it somewhere else, as when a founder's name is used again on another host.
	if listed, ok := cfg.Addresses[id]; ok && c.Kind == registry.NodeAdded && listed.Peer != c.Node.PeerAddress {
		return fmt.Errorf("%w: the configuration of %v has %v at %s: choose another name, or first give every node the new homeward.toml and restart it",
			registry.ErrRefused, cfg.Self, id, listed.Peer)
	}
	if c.Kind == registry.NodeRemoved && r.Node(id).State == registry.Draining && !routes.allPlaced(r.Stamp) {
		return fmt.Errorf("%w: not every shard is known to have left %v: drain it, and wait until that is complete", registry.ErrRefused, id)
	}
	return nil
}

// History gives done up to limit of the registry's changes after a position, oldest
// first. It gives fewer only at the end.
func (n *Node) History(after uint64, limit int, done func([]registry.Entry, error)) {
	var entries []registry.Entry
	n.registrar.readChanges(after, reading{deadline: n.now.Mono.Add(amendTimeout)}, func(e registry.Entry) bool {
		entries = append(entries, e)
		return len(entries) < limit
	}, func(_ uint64, err error) { done(entries, err) })
}
