package node

import (
	"cmp"
	"errors"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// registrar keeps the node's registry up to date. A node that has a replica of the
// registry's market reads the changes there. Nodes also gossip the result, which needs no
// owner and no route.
type registrar struct {
	cfg       *Config
	disk      Disk
	asker     *asker
	jobs      *jobs
	neighbors *neighbors
	out       *Effects

	// newest decides which tokens are valid, since a revocation must not wait for the disk.
	newest  *registry.Registry
	bearers registry.Bearers // Those of newest.
	// saved decides where shards go. Otherwise one could move to a node whose address
	// nobody knew after a power cut.
	saved   *registry.Registry
	saving  bool
	current bool // See RegistryView.
	tokens  tokenClock
	// inDoubt is set while the node has lost its saved registry, and the registry's owner has not made that good. It has no token that can do anything but see the status.
	inDoubt *registry.Registry
	// brought is as in generation.Saved. If there are any, doubtingBrought is newest, with those tokens in doubt too.
	brought         []string
	doubtingBrought *registry.Registry

	readingLocal bool

	doubters   []func(error) // They wait for the next confirmation.
	confirming bool
}

// newRegistrar knows only the configuration, until begin.
func newRegistrar(cfg *Config, disk Disk, a *asker, j *jobs, ns *neighbors, out *Effects) registrar {
	r := registry.Founding(cfg.Cluster, cfg.Founding.Nodes)
	return registrar{cfg: cfg, disk: disk, asker: a, jobs: j, neighbors: ns, out: out, newest: r, saved: r, bearers: r.Bearers()}
}

// begin is called once the node has a generation.
func (g *registrar) begin(saved generation.Saved) {
	g.brought = saved.Brought
	g.load(saved.Current)
	g.publish()
	g.makeCurrent(g.asker.now)
}

// load takes the copy on the disk, if that is of the plan's generation. Otherwise it starts from the plan's own,
// and peers will send another. If the copy was lost, any of the plan's tokens may have been revoked.
func (g *registrar) load(plan *generation.Plan) {
	r, err := registry.Decode(g.disk.Registry(), g.cfg.Cluster)
	if err != nil || r.Generation != plan.Registry.Generation {
		r = plan.Registry
	}
	g.setNewest(r)
	g.saved, g.tokens.asOf = r, shard.Time{}
	if g.disk.RegistryLost() || registry.SavedInDoubt(g.disk.Registry()) {
		g.out.log(Error, "homeward.registry was lost or damaged, so this node trusts no token until the registry's shard has an owner. "+
			"If that needs recover or salvage, remove that file and homeward.amended, and restart: it then trusts any token that its peers do not know to be revoked")
		g.inDoubt = r.Doubting(g.cfg.TokenHashes)
		g.inDoubt.Tokens = nil
	}
}

// endDoubt is called once the registry's owner has shown that the newest registry lacks no revocation.
func (g *registrar) endDoubt() {
	if g.inDoubt == nil {
		return
	}
	g.inDoubt = nil
	g.newest = new(*g.newest) // So that it is saved over the bad file, even if it has no change.
	if !g.saving {
		g.save()
	}
}

// settleDoubt asks the registry's owner until it answers. No peer's copy will do: that peer may have
// been down during a revocation, and this node the only one in reach that had saved it.
func (g *registrar) settleDoubt() {
	if g.inDoubt != nil {
		g.confirm(func(error) { g.settleDoubt() })
	}
}

// setNewest takes a registry for the newest, with all that follows from it.
func (g *registrar) setNewest(r *registry.Registry) {
	g.newest, g.bearers = r, r.Bearers()
	if len(g.brought) > 0 {
		g.doubtingBrought = r.Doubting(g.brought)
	}
}

// trustedOperators returns the hashes of the configured tokens that this node does not doubt.
// It returns none in a cluster's first generation, where a node that joins doubts none either.
func (g *registrar) trustedOperators() (hashes []string) {
	if !g.newest.Inherited {
		return nil
	}
	for _, t := range cmp.Or(g.inDoubt, g.doubtingBrought, g.newest).Accepted(g.cfg.TokenHashes) {
		if t.Role == registry.Steward {
			hashes = append(hashes, t.Hash)
		}
	}
	return hashes
}

// ForTokens returns the registry by which callers are judged.
func (v *RegistryView) ForTokens() *registry.Registry { return cmp.Or(v.inDoubt, v.Registry) }

func (g *registrar) publish() {
	g.out.Registry = &RegistryView{Registry: g.newest, Current: g.current, asOf: g.tokens.asOf, inTouchAt: g.tokens.inTouchAt(), inDoubt: cmp.Or(g.inDoubt, g.doubtingBrought)}
}

// receiveRegistry takes the copy that a peer gossips. The peer goes on sending it until this node's is as new.
func (g *registrar) receiveRegistry(encoded []byte) {
	if r, err := registry.Decode(encoded, g.cfg.Cluster); err != nil {
		g.out.log(Error, "dropped a registry from a peer", "error", err)
	} else {
		g.adopt(r)
	}
}

// adopt takes a registry, if it is the newest yet.
func (g *registrar) adopt(r *registry.Registry) {
	if r.Generation != g.newest.Generation || !r.Newer(g.newest.Stamp) {
		return
	}
	invariant.Must(protocol.Check(r.InForce())) // It must stop before it misreads anything.
	g.setNewest(r)
	g.publish()
	if !g.saving {
		g.save()
	}
}

func (g *registrar) protocolInForce() protocol.Version { return g.newest.InForce() }

func (g *registrar) safeguards() registry.Safeguards { return g.newest.SafeguardsFor(g.cfg.Safeguards) }

// savePause follows a save that met ErrSaveLater.
const savePause = 100 * time.Millisecond

// save goes on until the newest registry is on the disk.
func (g *registrar) save() {
	r := g.newest
	if g.saving = r != g.saved; !g.saving {
		return
	}
	encode := r.Encode
	if g.inDoubt != nil {
		encode = r.EncodeInDoubt // Or a restart would end the doubt.
	}
	var err error
	g.jobs.start(identityLane, func() { err = g.disk.SaveRegistry(encode()) }, func() {
		if errors.Is(err, ErrSaveLater) {
			g.asker.after(savePause, g.save)
			return
		}
		invariant.Must(err)
		g.out.log(Info, "the registry has changed", "position", r.Position, "nodes", r.NodesIn(registry.Active))
		g.saved = r
		g.save()
	})
}

// gossip offers the registry to the peers that may lack some of it, and looks for new
// changes on this node's own replica, if it has one that can be read.
func (g *registrar) gossip(hasReplica bool) {
	for id, theirs := range g.neighbors.beating() {
		if id != g.cfg.Self && g.saved.Newer(theirs.registry) && g.neighbors.get(id).generation != 0 {
			g.out.Outbox.addRegistry(id, g.saved)
		}
	}
	if !hasReplica || g.readingLocal || g.inDoubt != nil { // After a restart, the replica may not have applied the last revocation.
		return
	}
	g.readingLocal = true
	g.catchUp(g.newest, reading{local: true, deadline: g.asker.now}, func(r *registry.Registry, _ uint64, err error) {
		if g.readingLocal = false; err == nil {
			g.adopt(r)
		}
	})
}

// makeCurrent asks the registry's owner. If that cannot be reached, the other shards must
// not wait for it. The node then takes the word of peers that have been under some lease
// for so long that any change would have reached them.
func (g *registrar) makeCurrent(agreedSince lease.Instant) {
	g.confirm(func(err error) {
		if !g.peersAgree() {
			agreedSince = g.asker.now
		}
		if err != nil && g.asker.now.Since(agreedSince) < hearsayAfter {
			g.makeCurrent(agreedSince)
			return
		}
		g.current = true
		g.tokens.hearsayAt = g.tokens.lastBeat()
		g.publish()
		g.settleDoubt()
	})
}

// peersAgree reports whether some node is under a lease, and none has a newer registry.
func (g *registrar) peersAgree() (underLease bool) {
	for _, theirs := range g.neighbors.beating() {
		if theirs.registry.Newer(g.saved.Stamp) {
			return false
		}
		underLease = underLease || theirs.underLease()
	}
	return underLease
}

// ConfirmRegistry calls done with nil once the node's RegistryView holds every change that
// was made before now. Heartbeats cannot show that: they may have waited out a pause or a cut.
func (n *Node) ConfirmRegistry(done func(error)) { n.registrar.confirm(done) }

// confirm makes one owner read at a time, for all who asked before it began.
func (g *registrar) confirm(done func(error)) {
	if g.doubters = append(g.doubters, done); !g.confirming {
		g.confirmForDoubters()
	}
}

func (g *registrar) confirmForDoubters() {
	doubters := g.doubters
	if g.doubters, g.confirming = nil, len(doubters) > 0; !g.confirming {
		return
	}
	began := g.tokens.lastBeat()
	g.catchUp(g.newest, reading{deadline: g.asker.now.Add(confirmTimeout)}, func(r *registry.Registry, _ uint64, err error) {
		if err == nil {
			g.adopt(r)
			g.tokens.renew(began)
			g.endDoubt()
			g.publish()
		}
		// The host publishes the new view at the end of this turn, so the doubters wait for a later one.
		g.asker.after(confirmGap, func() {
			for _, done := range doubters {
				done(err)
			}
			g.confirmForDoubters()
		})
	})
}

// reading says how to read the registry's market.
type reading struct {
	local    bool
	deadline lease.Instant
}

// changesPerRead is the most records in one page of the registry's market.
const changesPerRead = 100

// caughtUp receives a registry, and the version of the market that it was read from.
type caughtUp func(r *registry.Registry, version uint64, err error)

// catchUp applies the changes that r lacks.
func (g *registrar) catchUp(r *registry.Registry, how reading, done caughtUp) {
	g.readChanges(r.Position, how, func(e registry.Entry) bool {
		r = r.After(e)
		return true
	}, func(version uint64, err error) {
		if err == nil && r.Generation != g.newest.Generation { // The changes belong on the plan's registry, which r is not.
			err = errors.New("this node has joined a generation meanwhile: try again")
		}
		done(r, version, err)
	})
}

// readChanges visits the changes after a position, until there are no more or visit returns false.
func (g *registrar) readChanges(after uint64, how reading, visit func(registry.Entry) bool, done func(version uint64, err error)) {
	req := schema.Request{Op: schema.Read, Key: schema.Key{Market: registry.Market}, After: after, Limit: changesPerRead, Local: how.local}
	g.asker.ask(req, how.deadline, func(a *call.Answer, err error) {
		if err != nil || a.Code == call.NotFound {
			done(0, err)
			return
		}
		for i := range a.Reading.Records {
			entry, ok, err := registry.EntryOf(&a.Reading.Records[i])
			if err != nil || ok && !visit(entry) {
				done(0, err)
				return
			}
		}
		if end := a.Reading.Position; after >= end || end-after <= changesPerRead { // A client chooses after, so a sum could wrap.
			done(a.Reading.Version, nil)
		} else {
			g.readChanges(after+changesPerRead, how, visit, done)
		}
	})
}
