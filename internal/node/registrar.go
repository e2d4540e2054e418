package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/transport/peer"
)

// registrar keeps the node's registry up to date. A node that has a replica of
// the registry's market reads the changes there. Every node passes what it has to
// peers that have less, which needs no owner and no route.
type registrar struct {
	offered chan *registry.Registry // By a peer, who will offer it again if it finds no room.
	doubts  chan chan<- error       // From those who wait in ConfirmRegistry.
	// newest may be ahead of the roster, which waits for the disk. A revocation must not.
	newest  atomic.Pointer[registry.Registry]
	adopt   sync.Mutex
	current atomic.Bool // See Registry.
}

// Registry returns the newest that this node knows. Until it has been made current,
// once in each boot, it may come from an old disk.
func (n *Node) Registry() (r *registry.Registry, current bool) {
	current = n.registrar.current.Load()
	return n.newestRegistry(), current
}

func (n *Node) newestRegistry() *registry.Registry {
	saved := n.roster.Load().Registry
	if heard := n.registrar.newest.Load(); heard != nil && heard.Newer(saved.Stamp) {
		return heard
	}
	return saved
}

// hearOf puts a registry's tokens into effect at once, if it is the newest yet.
func (r *registrar) hearOf(next *registry.Registry) {
	for {
		if old := r.newest.Load(); old != nil && !next.Newer(old.Stamp) || r.newest.CompareAndSwap(old, next) {
			return
		}
	}
}

func (n *Node) foundingRegistry() *registry.Registry {
	return registry.Founding(n.Config.Cluster, n.Config.FounderIDs())
}

func (n *Node) savedRegistry() *registry.Registry {
	if r, err := registry.Decode(n.disk.Registry(), n.Config.Cluster); err == nil {
		return r
	}
	return n.foundingRegistry()
}

// adoptRegistry saves a newer registry before it moves anything. Otherwise a shard
// could move to a node whose address nobody knew after a power cut.
func (n *Node) adoptRegistry(r *registry.Registry) {
	n.registrar.hearOf(r)
	n.registrar.adopt.Lock()
	defer n.registrar.adopt.Unlock()
	if r = n.newestRegistry(); n.ctx.Err() != nil || !r.Newer(n.roster.Load().Stamp) {
		return
	}
	if err := n.disk.SaveRegistry(r.Encode()); err != nil {
		n.stop(err)
		return
	}
	n.follow(n.newRoster(r))
	n.Log.Info("the registry has changed", "position", r.Position, "nodes", r.NodesIn(registry.Active))
}

// tradeRegistries takes newer registries from peers, and gives them older ones.
func (n *Node) tradeRegistries() {
	ticker := time.NewTicker(pulseEvery)
	defer ticker.Stop()
	for {
		select {
		case <-n.ctx.Done():
			return
		case r := <-n.registrar.offered:
			n.adoptRegistry(r)
		case <-ticker.C:
			n.offerRegistry()
		}
	}
}

func (n *Node) offerRegistry() {
	r, s := n.roster.Load(), n.takeScratch()
	defer s.finish()
	for id, theirs := range n.neighbors.pulses() {
		if id != n.Self && r.Newer(theirs.registry) {
			s.add(id, peer.Control, itemRegistry, func(b []byte) []byte { return wire.Bytes(b, r.Encode()) })
		}
	}
}

func (n *Node) receiveRegistry(encoded []byte) {
	r, err := registry.Decode(encoded, n.Config.Cluster)
	if err != nil {
		n.Log.Error("dropped a registry from a peer", "error", err)
		return
	}
	n.registrar.hearOf(r)
	select {
	case n.registrar.offered <- r:
	default:
	}
}

// readRegistry follows the registry's market on this node's own replica.
func (n *Node) readRegistry() {
	own, r := n.replicas[n.slotOfMarket(registry.Market)], n.foundingRegistry()
	for n.pause(n.ctx, pulseEvery) == nil {
		if unpackPost(own.post.Load()).role < shard.Ownerless {
			continue
		}
		if next, _, err := n.catchUp(n.ctx, r, true); err == nil {
			r = next
			n.adoptRegistry(r)
		}
	}
}

// makeRegistryCurrent asks the registry's owner. If that cannot be reached, the other
// shards must not wait for it. It then takes the word of peers that have been under
// some lease for so long that any change would have reached them.
func (n *Node) makeRegistryCurrent() {
	const hearsayAfter = 2 * confirmTime
	for doubtedAt := time.Now(); n.confirmRegistry() != nil; {
		if n.pause(n.ctx, confirmRest) != nil {
			return
		}
		if !n.peersAgree() {
			doubtedAt = time.Now()
		} else if time.Since(doubtedAt) >= hearsayAfter {
			break
		}
	}
	n.registrar.current.Store(true)
}

// peersAgree reports whether some node is in touch, and none has a newer registry.
func (n *Node) peersAgree() (inTouch bool) {
	ours := n.roster.Load().Stamp
	for _, theirs := range n.neighbors.pulses() {
		if theirs.registry.Newer(ours) {
			return false
		}
		inTouch = inTouch || theirs.inTouch()
	}
	return inTouch
}

// pause waits, and returns an error if ctx or the node ends first.
func (n *Node) pause(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-n.ctx.Done():
		return errStopping
	}
}
