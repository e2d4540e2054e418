package sim

import (
	"bytes"
	"context"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/server/host"
	"github.com/kestrel-odds/homeward/internal/storage/archive"
	"github.com/kestrel-odds/homeward/internal/storage/archive/archivetest"
	"github.com/kestrel-odds/homeward/internal/storage/shelf"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// roundEvery stands for archive.Interval. The archivers' clock runs that much faster, from long after any record was decided.
const roundEvery = 500 * ms

// stores is the two regions' stores, in a cluster whose nodes evict each volume as soon as they may.
// A store counts as a disk of its region: it may hang and lie at any time, but loses files only while no other site is bad.
type stores struct {
	dice     // Its own, so that a run is the same without stores until a volume is evicted.
	of       map[topology.Site]*archivetest.Store
	evicted  map[volume.Summary][]shardlog.Entry // As the referee read them from a store, when a node deleted its own.
	keepsAll bool                                // Nodes that start now have keep_local = "forever".
	apart    bool                                // They cannot reach the other region's store.
}

func newStores(seed uint64) *stores {
	if seed == 0 {
		return nil
	}
	return &stores{
		dice: newDice(^seed), evicted: map[volume.Summary][]shardlog.Entry{},
		of: map[topology.Site]*archivetest.Store{topology.North: archivetest.New(2 * seed), topology.South: archivetest.New(2*seed + 1)},
	}
}

// archiving is a process's side of the stores.
type archiving struct {
	library  *archive.Library
	archiver *archive.Archiver
	inRound  bool
	hurried  *node.Job // The job that is running, if calls would stop while it waited for a store.
}

// openStores also starts the process's rounds.
func (p *process) openStores() shelf.Stores {
	site := p.id.Site()
	if p.stores == nil || !site.IsRegion() {
		return nil
	}
	own, other := p.stores.of[site], p.stores.of[site.Other()]
	if p.stores.apart {
		other = archivetest.New(0)
	}
	p.library = archive.NewLibrary(context.Background(), clusterName, watchedStore{own, p}, watchedStore{other, p})
	keep := time.Duration(0)
	if p.stores.keepsAll {
		keep = archive.Forever
	}
	var round func()
	round = func() {
		if p.dead {
			return
		} else if p.archiver == nil {
			p.archiver = p.newArchiver(own, p.library, keep, p.archiveTime, p.stores.Rand)
		}
		p.after(roundEvery, round)
		if !p.paused && !p.disk.stalled {
			p.inRound = true
			p.runNow(func() { p.archiver.Round(context.Background()) })
			p.inRound = false
		}
	}
	p.after(p.stores.upTo(roundEvery), round)
	return p.library
}

func (c *cluster) archiveTime() time.Time {
	return time.Unix(5e9, 0).Add(c.now * (archive.Interval / roundEvery))
}

func (p *process) newArchiver(store archive.Store, library *archive.Library, keep time.Duration, now func() time.Time, random *rand.Rand) *archive.Archiver {
	return archive.New(archive.Options{
		Cluster: clusterName, Shards: p.shardsPerRegion, Self: p.id, KeepLocal: keep,
		Store: store, Library: library, Node: archivingNode{p.host, p}, Disk: p.host.Disk.Shelf(),
		Now: now, Sleep: func(context.Context, time.Duration) error { return nil }, Rand: random, Log: p.logger(),
	})
}

type archivingNode struct {
	*host.Host
	p *process
}

// Confirm stands in for the feed, which the simulator does not run. It gives the least that an owner could.
func (n archivingNode) Confirm(_ context.Context, ids []topology.ShardID) map[topology.ShardID]archive.Confirmation {
	ends := map[topology.ShardID]archive.Confirmation{}
	for _, id := range ids {
		ref := n.p.replica(id).referee
		saysRedundant := func(owner *replica) bool {
			status := owner.process.host.Status().Replica(id)
			return status != nil && status.Redundant
		}
		ends[id] = archive.Confirmation{End: lastShown(ref).Index, Redundant: slices.ContainsFunc(ref.leaders(), saysRedundant)}
	}
	return ends
}

func lastShown(ref *referee) shardlog.Point {
	if len(ref.shown) == 0 {
		return shardlog.Point{}
	}
	return ref.shown[len(ref.shown)-1].Point
}

// watchedStore makes up for a simulated store's answering at once, even when it hangs. It fails any read from where a real one would hold up bets.
type watchedStore struct {
	archive.Store
	p *process
}

func (w watchedStore) Read(ctx context.Context, name string, offset, size int64) ([]byte, error) {
	if w.p.reach(ReadFromAStore); w.p.inTurn || w.p.hurried != nil {
		w.p.fail("no new bet waits for a store", "%v reads %s in a turn, or in the job %+v", w.p.id, name, w.p.hurried)
	}
	return w.Store.Read(ctx, name, offset, size)
}

func (p *process) watchJobs(jobs []*node.Job) {
	for _, j := range jobs {
		if kind, run := shard.ReadKind(j.Lane), j.Run; p.library != nil && !kind.WaitsForStore() && kind < shard.ReadKinds {
			j.Run = func() {
				p.hurried = j
				defer func() { p.hurried = nil }()
				run()
			}
		}
	}
}

// sawRemoval is told of each file that is about to leave a shard's folder.
func (n *machine) sawRemoval(file string) {
	name, ok := volume.ParseName(path.Base(file))
	if !ok || !n.up() || !n.process.inRound || n.disk.fs.Halted() {
		return
	}
	if twin := path.Join(path.Dir(file), name.AsStub(!name.Stub).String()); !slices.Contains(n.disk.fs.Files(path.Dir(file)), twin) {
		return
	} else if name.Stub {
		n.reach(VolumeRecalled)
		return
	}
	if n.reach(VolumeEvicted); !n.stores.hold(n.id.Site(), file) && !n.disk.harmed { // A recall that fails removes its volume too.
		n.fail("a region deletes only what its own store holds", "%v deletes %s", n.id, file)
	}
}

// hold reports whether a region's store has a sound volume with the range of a file on a disk.
func (s *stores) hold(site topology.Site, file string) (held bool) {
	store := s.of[site]
	entries, _, _ := strings.Cut(strings.TrimPrefix(file, volumesDir), ".")
	for _, name := range store.Names("volumes" + entries) {
		content := store.Files[name]
		r, err := volume.Open(bytes.NewReader(content), int64(len(content)))
		if err != nil || r.Scrub().Run() != nil {
			continue
		}
		if held = true; s.evicted[r.Summary] == nil {
			s.evicted[r.Summary], _ = r.Entries(r.Prev.Index+1, r.End.Index+1, int(r.Bytes))
		}
	}
	return held
}

// entriesOf is diskview.View's Stored.
func (s *stores) entriesOf(v volume.Summary) []shardlog.Entry { return s.evicted[v] }

// storeHasFailed reports whether a machine has a stub of which its region's store has lost the volume.
func (n *machine) storeHasFailed() bool { return n.hasStubMissingFrom(volumesDir, n.id.Site()) }

func (n *machine) hasStubMissingFrom(folder string, stores ...topology.Site) bool {
	return n.stores != nil && slices.ContainsFunc(n.disk.fs.Files(volumesDir), func(file string) bool {
		return strings.HasPrefix(file, folder) && strings.HasSuffix(file, ".stub") && !slices.ContainsFunc(stores, func(site topology.Site) bool { return n.stores.hold(site, file) })
	})
}

// troubleStores goes on beside a storm's other faults.
func (s *storm) troubleStores() {
	d := s.stores
	if d == nil {
		return
	}
	s.soon(d.upTo(2*time.Second), func() {
		site := pick(d.dice, topology.North, topology.South)
		store := d.of[site]
		switch d.IntN(8) {
		case 0, 1:
			s.logf("%v's store hangs", site)
			store.Hangs = 1
			s.until(d.between(100*ms, 4*time.Second), store.Calm)
		case 2, 3, 4:
			s.logf("%v's store is unreliable", site)
			store.Hangs, store.Forgets, store.Spoils, store.Lies, store.SparesFiles = 0.02, 0.2, 0.3, 0.05, true
			s.until(d.between(time.Second, 8*time.Second), store.Calm)
		case 5:
			d.keepsAll = d.oneIn(2)
		default:
			if s.plot == storms && s.mayDamage(site) {
				s.damageStore(site)
			}
		}
		s.troubleStores()
	})
}

func (s *storm) damageStore(site topology.Site) {
	d, store := s.stores.dice, s.stores.of[site]
	names := store.Names(".volume")
	if len(names) == 0 {
		return
	}
	name := pick(d, names...)
	switch s.reach(StoreDamaged); d.IntN(3) {
	case 0:
		s.logf("%v's store is emptied", site)
		clear(store.Files)
	case 1:
		s.logf("%v's store loses %s", site, name)
		delete(store.Files, name)
	default:
		s.logf("%v's store spoils %s", site, name)
		store.Rot(name)
	}
}
