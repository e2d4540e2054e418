package node

import (
	"errors"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/registry"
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

	local        *registry.Registry // The sum of the changes read from this node's own replica.
	readingLocal bool
	bookmark     *bookmark

	doubters   []func(error) // They wait for the next confirmation.
	confirming bool

	rival     rival
	kept      registry.Kept // See keepCopies.
	savedKept registry.Kept
	merging   bool
	begun     bool // A replica of the log has stood or voted for the recovery.
	recorded  bool // The log has the recovery's note.
	noteStuck bool // The note has waited in vain for a peer, which may itself be waiting to read the log.
}

func newRegistrar(cfg *Config, disk Disk, a *asker, j *jobs, ns *neighbors, out *Effects) registrar {
	g := registrar{cfg: cfg, disk: disk, asker: a, jobs: j, neighbors: ns, out: out, bookmark: new(bookmark)}
	g.local = g.founding()
	saved, err := registry.Decode(disk.Registry(), cfg.Cluster)
	if err != nil {
		saved = g.founding() // It was only a copy, and peers will send another.
	} else {
		g.kept = registry.DecodeKept(disk.Registry())
		g.savedKept = g.kept
	}
	g.newest, g.saved = saved, saved
	g.bearers = saved.Bearers()
	return g
}

func (g *registrar) founding() *registry.Registry {
	r := registry.Founding(g.cfg.Cluster, g.cfg.Founding.Nodes)
	r.Protocol = g.cfg.FirstProtocol
	return r
}

func (g *registrar) start() {
	g.publish()
	g.makeCurrent(g.asker.now)
}

func (g *registrar) publish() {
	g.out.Registry = &RegistryView{Registry: g.newest, Current: g.current, asOf: g.tokens.asOf, inTouchAt: g.tokens.inTouchAt, Rival: g.tokens.rival}
	if g.owes(g.newest) {
		g.out.Registry.asOf = shard.Time{}
	}
}

// adopt takes a registry, if it is the newest yet, and undoes nothing that a recovery is to keep.
func (g *registrar) adopt(r *registry.Registry) {
	if r = r.Whole(); r.Newer(g.newest.Stamp) && !g.owes(r) {
		g.take(r)
	}
}

func (g *registrar) take(r *registry.Registry) {
	invariant.Must(protocol.Check(r.InForce())) // It must stop before it misreads anything.
	g.newest = r
	g.bearers = r.Bearers()
	g.publishAndSave()
}

func (g *registrar) publishAndSave() {
	g.publish()
	if !g.saving {
		g.save()
	}
}

// savePause follows a save that met ErrSaveLater.
const savePause = 100 * time.Millisecond

// save goes on until the newest registry is on the disk, with any copies that are kept.
func (g *registrar) save() {
	r, kept := g.newest, g.kept
	if g.saving = r != g.saved || !g.keptAreSaved(); !g.saving {
		return
	}
	var err error
	g.jobs.start(identityLane, func() { err = g.disk.SaveRegistry(r.EncodeWith(kept)) }, func() {
		if errors.Is(err, ErrSaveLater) {
			g.asker.after(savePause, g.save)
			return
		}
		invariant.Must(err)
		if g.saved != r {
			g.out.log(Info, "the registry has changed", "position", r.Position, "nodes", r.NodesIn(registry.Active))
		}
		g.saved, g.savedKept = r, kept
		g.save()
	})
}

// gossip offers the registry to the peers that may lack some of it, and looks for new
// changes on this node's own replica, if it has one that can be read.
func (g *registrar) gossip(hasReplica bool) {
	g.noticeElection()
	for id, theirs := range g.neighbors.beating() {
		if id != g.cfg.Self && !covers(theirs.registry, g.saved.Stamp) {
			g.out.Outbox.addRegistry(id, g.saved, g.saved == g.newest && g.asker.now < g.rival.standsUntil)
		}
	}
	if !hasReplica || g.readingLocal {
		return
	}
	g.readingLocal = true
	g.catchUp(g.local, reading{local: true, deadline: g.asker.now}, func(r *registry.Registry, _ uint64, err error) {
		if g.readingLocal = false; err != nil {
			return
		}
		g.local = r
		if !registry.Rivals(r.Whole(), g.newest) { // The replica may be one that was given up.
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
		g.tokens.touch(g.tokens.lastBeat())
		g.publish()
	})
}

// peersAgree reports whether some node is under a lease, and none has a registry that this node's does not cover.
func (g *registrar) peersAgree() (underLease bool) {
	for _, theirs := range g.neighbors.beating() {
		if !covers(g.saved.Stamp, theirs.registry) && theirs.registry != g.rival.overruled {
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

var errUnsettled = errors.New("the nodes have yet to agree on the registry: try again")

func (g *registrar) confirmForDoubters() {
	doubters := g.doubters
	if g.doubters, g.confirming = nil, len(doubters) > 0; !g.confirming {
		return
	}
	began := g.tokens.lastBeat()
	g.readFromOwner(func(r *registry.Registry, _ uint64, err error) {
		if err == nil {
			g.adopt(r)
			if g.owes(r.Whole()) || registry.Rivals(g.newest, r.Whole()) {
				err = errUnsettled
			}
		}
		if err == nil {
			g.tokens.renew(began)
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

func (g *registrar) readFromOwner(done caughtUp) {
	g.refresh(g.saved, reading{deadline: g.asker.now.Add(confirmTimeout)}, done)
}

// refresh brings r up to date. It reads r's last change again, since a recovery may have given that up, and
// others taken its place. To add those to r would make a registry that no other node has, under the stamp that they have.
func (g *registrar) refresh(r *registry.Registry, how reading, done caughtUp) {
	before := g.newest
	finish := func(r *registry.Registry, version uint64, err error) {
		if err == nil && before == g.newest { // A copy that came meanwhile may be from a later recovery than the answer.
			g.dropIfGivenUp(r.Whole())
		}
		done(r, version, err)
	}
	stands := r.Position == 0
	g.readChanges(max(r.Position, 1)-1, how, func(e registry.Entry) bool {
		if stands {
			r = r.After(e)
		} else {
			stands = e.Stamp == r.Stamp
		}
		return stands
	}, func(version uint64, err error) {
		if err == nil && !stands {
			g.catchUp(g.founding(), how, finish)
		} else {
			finish(r, version, err)
		}
	})
}

// reading says how to read the registry's market.
type reading struct {
	local    bool
	deadline lease.Instant
	epoch    topology.Epoch // That of the page before, if any.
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
	}, func(version uint64, err error) { done(r, version, err) })
}

// readChanges visits the changes after a position, until there are no more or visit returns false.
func (g *registrar) readChanges(after uint64, how reading, visit func(registry.Entry) bool, done func(version uint64, err error)) {
	req := ledger.Request{Op: ledger.Read, Key: ledger.Key{Market: registry.Market}, After: after, Limit: changesPerRead, Local: how.local}
	g.asker.ask(req, how.deadline, func(a *shard.Answer, err error) {
		if err != nil || a.Code == shard.NotFound {
			done(0, err)
			return
		}
		if !how.local && how.epoch != 0 && how.epoch.Era() != a.Reading.Epoch.Era() { // The pages may be from two logs.
			done(0, errors.New("the registry was recovered while it was being read: try again"))
			return
		}
		how.epoch = a.Reading.Epoch
		for i := range a.Reading.Records {
			entry, ok, err := registry.EntryOf(&a.Reading.Records[i])
			if ok && !how.local {
				g.noticeRecovery(entry)
			}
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
