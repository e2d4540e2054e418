package sim

import (
	"fmt"
	"io"
	"maps"
	"math/bits"
	"path"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// patience is how long a cluster gets to make progress.
const patience = 10 * time.Second

// progressAtRest is the promise that it then does.
const progressAtRest = "progress once faults end"

// scrubTime is how long a node may take to read all of a small log and its index again.
const scrubTime = 3 * time.Second

// Result describes one run.
type Result struct {
	Seed      uint64
	Shape     string // The cluster that the seed drew.
	Simulated time.Duration
	Calls     int
	Elections int
	Reached   Reached
	Hash      uint64     // Of every frame and answer, when each happened, and the disks at the end.
	Violation *Violation // Nil if every promise held.
}

// Violation is a broken promise.
type Violation struct {
	Check  string // The promise.
	At     time.Duration
	Detail string

	limit State // Unless it is empty, the run has met a case that the promises leave out. See referee_limits.go.
}

func (v *Violation) Error() string {
	return fmt.Sprintf("%q failed at %.6f s: %s", v.Check, v.At.Seconds(), v.Detail)
}

// Run plays one seed. Three in four have funded accounts beside their plain ones, and two in three have stores.
// Those thin their indexes, and half of them do not wait for volumes to be evicted first.
// The funded accounts of odd seeds have limits. Unless trace is nil, it gets a line for every step.
func Run(seed uint64, trace io.Writer) Result { return playSeed(seed, seed%4 != 0, seed%3 != 0, trace) }

func playSeed(seed uint64, funds, stores bool, trace io.Writer) Result {
	d := newDice(seed)
	s := drawShape(d)
	if stores {
		s.storeSeed, s.indexTuning.ThinAtOnce = seed, seed%3 == 2
	}
	if s.funds = funds; funds && seed%2 == 1 {
		s.midnightAt = time.Duration(2+seed/4%8) * time.Second
	}
	return play(seed, newEmptyCluster(s, d, trace))
}

// onlyNamedHolesStopShards reports whether some shards have not come to rest, and each has an entry that the salvage
// named as unreadable. An empty node cannot always catch up past that, so such a shard may never return. Every other must.
func (c *cluster) onlyNamedHolesStopShards() (some bool) {
	for _, ref := range c.referees {
		if ref.unfinished() == "" {
			continue
		}
		if some = slices.ContainsFunc(c.namedHoles, func(h generation.Hole) bool { return h.Shard == ref.shard }); !some {
			return false
		}
	}
	return some
}

func play(seed uint64, c *cluster) Result {
	c.play()
	if v := c.violation; v != nil && (v.Check == statusCures || v.Check == progressAtRest) && c.onlyNamedHolesStopShards() {
		c.excuse(StoppedByANamedHole)
	}
	if v := c.violation; v != nil && v.limit != "" {
		c.logf("no promise covers this, since %s: %v", v.limit, v)
		c.violation = nil
		c.reach(v.limit)
	}
	for _, n := range c.installed {
		c.hash ^= bits.RotateLeft64(n.disk.fs.Digest(), n.number)
	}

	result := Result{
		Seed: seed, Shape: c.shape.String(), Simulated: c.now, Calls: len(c.client.calls),
		Reached: c.reached, Hash: c.hash, Violation: c.violation,
	}
	for _, h := range c.histories {
		for _, ref := range h.referees {
			result.Elections += ref.elections
		}
	}
	return result
}

// play takes a new cluster through its faults, and audits it once they are over.
func (c *cluster) play() {
	if c.found(); c.violation != nil {
		return
	}
	w, s := newWorkload(c), newStorm(c)
	c.operator.watch()
	c.keepsCopies = s.rollsBack
	if c.plot != storms || !c.oneIn(10) { // Otherwise the storm meets a cluster that has never had an owner.
		c.requireRest()
	}
	w.run()
	s.troubleStores()
	switch c.plot {
	case storms:
		if w.gap <= 5*ms && c.oneIn(2) {
			s.leaveBehind()
		}
		s.rage(2*time.Second + c.upTo(10*time.Second))
	case greyFailure:
		s.endure(w)
	case disaster:
		s.disaster()
	case exodus:
		s.exodus()
	case ruin:
		s.ruin()
	case schism:
		s.schism()
	}
	w.left = 0
	c.requireRest()
	if c.fixtures {
		c.auditKeys(w.markets)
	}
	c.audit(w.markets)
}

// found sometimes meets faults of its own.
func (c *cluster) found() {
	s := &storm{cluster: c}
	if c.oneIn(8) {
		s.disturbCommands()
	}
	c.operator.found()
	s.calm()
}

// requireRest gives a cluster without faults a limited time to finish its work.
func (c *cluster) requireRest() {
	began := c.now
	what := c.await(patience, func() string {
		if c.now-began >= time.Second { // Until then, the status may speak of earlier boots.
			c.operator.attend()
		}
		return c.unfinished()
	})
	if what != "" {
		c.fail(progressAtRest, "after %v, %s", patience, what)
	}
}

// unfinished says what the cluster has yet to do, if anything.
func (c *cluster) unfinished() string {
	for _, ref := range c.referees {
		if what := ref.unfinished(); what != "" {
			return what
		}
	}
	for _, n := range c.members() {
		if what := n.unfinished(); what != "" {
			return fmt.Sprintf("%v %s", n.id, what)
		}
	}
	if c.operator.changing > 0 {
		return fmt.Sprintf("%d changes to the registry are undecided", c.operator.changing)
	}
	if c.client.undecided > 0 {
		return fmt.Sprintf("%d requests are undecided", c.client.undecided)
	}
	for _, ref := range c.referees {
		if what := ref.unsettled(); what != "" {
			return what
		}
	}
	return ""
}

// unfinished is empty once a member has the newest registry, a sound disk, a route to each
// shard's owner, and no call to answer.
func (n *machine) unfinished() string {
	if !n.up() {
		return "is down"
	} else if n.process.generation != n.cluster.plan.Name() {
		return fmt.Sprintf("is of generation %v", n.process.generation)
	} else if open := n.process.unanswered(); len(open) > 0 {
		return fmt.Sprintf("has not answered %v", open[0])
	}
	st := n.process.host.Status()
	switch inService := n.active() && n.id.Site() != n.registry.Emptied; {
	case n.process.leaving:
		return "is about to stop"
	case st.Registry != n.registry.Stamp:
		return fmt.Sprintf("follows the registry at %+v, and not %+v", st.Registry, n.registry.Stamp)
	case n.disk.harmed && n.now < n.calmAt+scrubTime:
		return "may not have noticed the harm to its disk yet"
	case !st.Disk.Verified || st.Disk.DamagedRuns > 0 || n.hidesWrites():
		return fmt.Sprintf("has not mended its disk: %+v", st.Disk)
	case st.Ready != inService:
		return fmt.Sprintf("is ready: %v, and in service: %v", st.Ready, inService)
	}
	for slot, r := range n.replicas {
		if route := st.Routes[slot]; route.Owner != r.referee.rank[0] || !route.Placed {
			return fmt.Sprintf("has the route %+v", route)
		} else if r.core().HasCalls() {
			return "is behind with its calls"
		} else if r.role == shard.Unvouched && !r.lostData() {
			return fmt.Sprintf("has a replica of %v that is neither vouched for nor retired", r.referee.shard)
		}
	}
	return ""
}

// hidesWrites reports whether the next boot would find damage, or less than the node has written.
func (n *machine) hidesWrites() bool {
	contents := n.disk.view.Look(n.disk.fs)
	return contents.Damage != nil || slices.ContainsFunc(n.replicas, func(r *replica) bool { return contents.Replica(r.referee.shard).Last != r.written.last() })
}

// unfinished is empty once the shard has the owner and the members that placement
// wants, all vouched for and holding the same log.
func (ref *referee) unfinished() string {
	want := ref.rank
	home := ref.node(want[0]).replica(ref.shard)
	for _, id := range want {
		r := ref.node(id).replica(ref.shard)
		if !r.up() {
			return fmt.Sprintf("%v is down", r)
		}
		st, last := r.core().Status(), home.written.last()
		if st.Role == shard.Unvouched || st.Owner != home.id || st.Applied != last || r.synced.last() != last {
			return fmt.Sprintf("%v is %v under %v in epoch %d, has applied %d and synced %d of %v's %d: %s",
				r, st.Role, st.Owner, st.Epoch, st.Applied, r.synced.last(), home.id, last, st.Waiting)
		}
		if id.Site().IsRegion() && (r.skipped() || !r.synced.holds(home.written.point(last))) {
			return fmt.Sprintf("%v has another log than %v", r, home.id)
		}
	}
	st := home.core().Status()
	if !st.Redundant || slices.ContainsFunc(st.Followers, func(f shard.Follower) bool { return !slices.Contains(want, f.Node) }) {
		return fmt.Sprintf("%v has followers %v, and should have %v", home, st.Followers, want[1:])
	}
	return ""
}

// audit reads every market and statement whole, from the owner and from every other full
// replica. The referee holds what they show against all that clients were told.
func (c *cluster) audit(markets []string) {
	for moved := true; moved && c.violation == nil; { // A request whose client has gone may still land.
		before := c.countPostings()
		for _, book := range c.books(markets) {
			ref := c.keeperOf(book)
			for i, id := range ref.rank[:2*c.copies] {
				r := c.node(id).replica(ref.shard)
				c.readWhole(r, r.epoch, schema.Request{Op: schema.Read, Key: book, Limit: schema.MaxPage, Local: i > 0})
			}
		}
		if c.funds {
			c.askForBooks()
		}
		c.requireRest()
		moved = c.countPostings() != before
	}
	for _, market := range markets {
		c.refereeOf(market).checkBooks(market)
	}
	if c.funds {
		c.checkConservation()
	}
	c.requireNoLeaks()
}

func (c *cluster) askForBooks() {
	for _, ref := range c.referees {
		c.client.undecided++
		c.client.askHorizon(c.node(ref.rank[0]), ref, func(*call.Answer) { c.client.undecided-- })
	}
}

// books returns the keys of some markets, and of every account that has a statement.
func (c *cluster) books(markets []string) (books []schema.Key) {
	for _, market := range markets {
		books = append(books, marketKey(market))
	}
	for _, ref := range c.referees {
		for _, account := range slices.Sorted(maps.Keys(ref.money.statements)) {
			books = append(books, accountKey(account))
		}
	}
	return books
}

func (c *cluster) countPostings() (count int) {
	for _, ref := range c.referees {
		count += len(ref.money.postings)
	}
	return count
}

// readWhole reads a book from a replica that was at rest in epoch. A fault's last
// messages can still cost the owner that epoch. Or a store may just have lost a volume that the other has
// yet to get, so that peers must send its entries. Nothing else excuses an Unavailable.
func (c *cluster) readWhole(r *replica, epoch topology.Epoch, req schema.Request) {
	newest, itsVolumes := r.referee.newestIn(req.Key), path.Join(volumesDir, volume.Folder(r.referee.shard))+"/"
	c.client.undecided++
	c.client.call(r.machine, req, func(a *call.Answer) {
		c.client.undecided--
		switch {
		case a.Code == call.NotFound && newest == 0:
		case a.Code == call.Unavailable && (req.Local || r.leads && r.epoch == epoch) && !r.machine.hasStubMissingFrom(itsVolumes, topology.North, topology.South):
			c.fail(progressAtRest, "%v cannot read %s: %s", r, req.Book(), a.Detail)
		case a.Code == call.Unavailable:
			c.client.undecided++
			c.after(50*ms, func() {
				c.client.undecided--
				c.readWhole(r, epoch, req)
			})
		case a.Code != call.OK || a.Reading.Position < newest:
			c.fail(nothingLost, "%v shows %s as %s, and a client saw position %d", r.id, req.Book(), outcome(a), newest)
		case a.Reading.Position > req.After+schema.MaxPage:
			req.After += schema.MaxPage
			c.readWhole(r, epoch, req)
		case !req.Local:
			r.referee.audited[req.Key] = a.Reading.View
		}
	})
}
