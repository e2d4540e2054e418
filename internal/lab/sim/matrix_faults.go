package sim

import (
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

const (
	// A restarted or wiped node is down for as long as a service manager leaves it.
	downTime = failurePause
	// A starved node runs a tenth of the time, in the same slices as under `homeward fault slow`.
	starvedRun  = 20 * ms
	starvedStop = 180 * ms
	// starvedShare is the percentage of the load that it can then take in, since the
	// peak keeps a healthy node busy for about a third of the time.
	starvedShare = 30
	// thinShare is the percentage of what the load needs that a thin link carries.
	thinShare = 10
	slowSync  = 150 * ms
	lateBy    = 400 * ms
	// A burst, or a flap, lasts burstTime in every burstPeriod.
	burstTime   = 2 * time.Second
	burstPeriod = 9 * time.Second
	bursts      = 10
)

// faultKind is what a lasting fault does.
type faultKind string

const (
	dead       faultKind = "dead"
	restarted  faultKind = "restarted"
	wiped      faultKind = "wiped"
	starved    faultKind = "starved"
	slowDisk   faultKind = "slow-disk"
	burstyDisk faultKind = "bursty-disk"
	uplinkCut  faultKind = "uplink-cut" // A node's uplink is its links to and from the other sites.
	uplinkThin faultKind = "uplink-thin"
	linkCut    faultKind = "cut"
	oneWayCut  faultKind = "one-way-cut"
	linkThin   faultKind = "thin"
	linkLate   faultKind = "late"
	flapping   faultKind = "flapping"
)

var (
	nodeFaults = []faultKind{dead, restarted, wiped, starved, slowDisk, burstyDisk, uplinkCut, uplinkThin}
	siteFaults = []faultKind{dead, starved}
	linkFaults = []faultKind{linkCut, oneWayCut, linkThin, linkLate, flapping}
)

// slow reports whether the part still works, after a fashion.
func (k faultKind) slow() bool {
	return slices.Contains([]faultKind{starved, slowDisk, burstyDisk, uplinkThin, linkThin, linkLate, flapping}, k)
}

// narrows reports whether the part takes in less than the load, and so falls ever further behind.
func (k faultKind) narrows() bool { return k == starved || k == uplinkThin || k == linkThin }

func (k faultKind) periodic() bool { return k == burstyDisk || k == flapping }
func (k faultKind) reboots() bool  { return k == restarted || k == wiped }
func (k faultKind) onUplink() bool { return k == uplinkCut || k == uplinkThin }

// lastingFault befalls one node, a whole site, or the link between two sites.
type lastingFault struct {
	kind faultKind
	node topology.NodeID // Zero unless it befalls one node.
	site topology.Site
	far  topology.Site // Zero unless it befalls the link from site to here.
}

// lastingFaults lists all that can befall a layout. Each region is home to one shard, so a
// region's first node is an owner, and the other shard's heir. Its second node only follows.
func (l Layout) lastingFaults() []lastingFault {
	var faults []lastingFault
	for _, id := range l.voters() {
		for _, kind := range nodeFaults {
			faults = append(faults, lastingFault{kind: kind, node: id, site: id.Site()})
		}
	}
	for _, site := range allSites {
		for _, kind := range siteFaults {
			if slices.Contains(l.voters(), topology.Node(site, 2)) { // Otherwise the site is its one node.
				faults = append(faults, lastingFault{kind: kind, site: site})
			}
		}
		for _, far := range allSites {
			for _, kind := range linkFaults {
				if site < far || site > far && kind == oneWayCut {
					faults = append(faults, lastingFault{kind: kind, site: site, far: far})
				}
			}
		}
	}
	return faults
}

func (f lastingFault) String() string {
	switch {
	case f.node != 0:
		return string(f.kind) + "@" + f.node.String()
	case f.far != 0:
		return string(f.kind) + "@" + f.site.String() + ":" + f.far.String()
	}
	return string(f.kind) + "@" + f.site.String()
}

// mirrored swaps North and South.
func (f lastingFault) mirrored() lastingFault {
	if f.site.IsRegion() {
		f.site = f.site.Other()
	}
	if f.far.IsRegion() {
		f.far = f.far.Other()
	}
	if f.node != 0 {
		f.node = topology.Node(f.site, f.node.Number())
	}
	if f.far != 0 && f.far < f.site && f.kind != oneWayCut {
		f.site, f.far = f.far, f.site
	}
	return f
}

// addsTo is false if the earlier fault has left this one nothing to do.
func (f lastingFault) addsTo(earlier lastingFault) bool {
	if f == earlier {
		return f.kind.reboots()
	}
	return earlier.kind != dead || f.node == 0 || !earlier.hitsNode(f.node)
}

// hitsNode reports whether the fault befalls a node itself, and not its links.
func (f lastingFault) hitsNode(id topology.NodeID) bool {
	return f.far == 0 && !f.kind.onUplink() && f.isNear(id)
}

// hitsLink reports whether the fault befalls the frames that one node sends to another.
func (f lastingFault) hitsLink(from, to topology.NodeID) bool {
	return f.leadsOut(from, to) || f.kind != oneWayCut && f.leadsOut(to, from)
}

// leadsOut reports whether a link is one of the fault's, seen from its near end.
func (f lastingFault) leadsOut(from, to topology.NodeID) bool {
	return f.isNear(from) && (to.Site() == f.far || f.kind.onUplink() && to.Site() != f.site)
}

func (f lastingFault) isNear(id topology.NodeID) bool {
	return id == f.node || f.node == 0 && id.Site() == f.site
}

// saboteur inflicts lasting faults. Two may befall the same disk or link, so it
// keeps those that are in force, and works out the state of each part from them all.
type saboteur struct {
	*cluster
	inForce  []lastingFault
	needs    map[*link]int64 // What the load puts on each link in health, in bytes a second.
	starving []*machine
	over     bool
}

// measureNeeds runs a healthy cluster for a second.
func (s *saboteur) measureNeeds() {
	s.needs = map[*link]int64{}
	s.network.intercept = func(p *packet) *packet {
		s.needs[s.network.link(p.from, p.to)] += bytesAtThePeak(p)
		return p
	}
	s.runFor(time.Second)
	s.network.intercept = nil
}

func (s *saboteur) inflict(f lastingFault) {
	s.logf("the fault %v begins", f)
	for _, n := range s.where(func(n *machine) bool { return f.hitsNode(n.id) }) {
		switch f.kind {
		case dead:
			n.crash(powerLost)
		case restarted, wiped:
			s.reboot(n, f.kind == wiped)
		case starved:
			s.starve(n)
		}
	}
	switch {
	case f.kind == uplinkThin || f.kind == linkThin:
		s.thin(f.leadsOut)
		s.thin(func(from, to topology.NodeID) bool { return f.leadsOut(to, from) })
	case f.kind.periodic():
		s.burst(f, bursts)
	default:
		s.enforce(append(s.inForce, f))
	}
}

func (s *saboteur) reboot(n *machine, wipe bool) {
	n.crash(powerLost)
	if wipe {
		n.wipe()
	}
	s.later(downTime, n.start)
}

// starve stops and resumes a node's process, in this boot and in any later one. A simulated
// turn takes no time, so the lack of throughput is played by limiting what the node takes in.
func (s *saboteur) starve(n *machine) {
	if slices.Contains(s.starving, n) {
		return
	}
	s.starving = append(s.starving, n)
	narrow(s.linksWhere(func(_, to topology.NodeID) bool { return to == n.id }), peakBytes*starvedShare/100)
	var stop func()
	stop = func() {
		n.pause()
		s.later(starvedStop, n.resume)
		s.later(starvedStop+starvedRun, stop)
	}
	s.later(s.upTo(starvedStop), stop)
}

// thin has some links share one bottleneck, which is a tenth of what the load needs of them. Health
// does not show that for a link that is then idle. Any needs room for one shard's log, and one that
// leads to the witness for every log at each of its nodes, as when it stands in.
func (s *saboteur) thin(pass func(from, to topology.NodeID) bool) {
	links := s.linksWhere(pass)
	var inHealth, standingIn int64
	for _, l := range links {
		inHealth += s.needs[l]
	}
	for _, seat := range s.site(topology.Witness) {
		if slices.ContainsFunc(s.installed, func(from *machine) bool { return pass(from.id, seat.id) }) {
			standingIn += peakBytes
		}
	}
	narrow(links, max(inHealth, standingIn, peakBytes/int64(len(s.shards)))*thinShare/100)
}

func (s *saboteur) burst(f lastingFault, left int) {
	s.logf("a burst of %v begins", f)
	s.enforce(append(s.inForce, f))
	s.later(burstTime, func() {
		s.logf("the burst of %v ends", f)
		s.enforce(slices.DeleteFunc(s.inForce, func(other lastingFault) bool { return other == f }))
	})
	if left > 1 {
		s.later(burstPeriod, func() { s.burst(f, left-1) })
	}
}

// enforce sets every disk and link as the faults would have it.
func (s *saboteur) enforce(faults []lastingFault) {
	s.inForce = faults
	for _, n := range s.installed {
		n.disk.slowBy = 0
		for _, f := range faults {
			if f.hitsNode(n.id) && (f.kind == slowDisk || f.kind == burstyDisk) {
				n.disk.slowBy = slowSync
			}
		}
		for _, to := range s.installed {
			s.enforceOnLink(n, to)
		}
	}
}

// enforceOnLink holds frames back during a cut, and sends them on after it, as TCP would.
func (s *saboteur) enforceOnLink(from, to *machine) {
	l := s.network.link(from, to)
	l.cut = false
	l.parks = true
	l.slowBy = 0
	for _, f := range s.inForce {
		switch {
		case !f.hitsLink(from.id, to.id):
		case f.kind == linkLate:
			l.slowBy = lateBy
		default:
			l.cut = true
		}
	}
	parked := l.parked
	l.parked = nil
	for _, p := range parked {
		s.network.carry(p)
	}
}

// relent ends every fault.
func (s *saboteur) relent() {
	s.logf("the faults end")
	s.over = true
	s.calmAt = s.now
	s.network.each(s.installed, s.installed, (*link).widen)
	s.enforce(nil)
	for _, n := range s.installed {
		n.resume()
		n.start()
	}
}

// later does something after a while, unless the faults have ended by then.
func (s *saboteur) later(d time.Duration, do func()) {
	s.after(d, func() {
		if !s.over {
			do()
		}
	})
}

func (s *saboteur) linksWhere(pass func(from, to topology.NodeID) bool) []*link {
	var links []*link
	for _, from := range s.installed {
		for _, to := range s.installed {
			if from != to && pass(from.id, to.id) {
				links = append(links, s.network.link(from, to))
			}
		}
	}
	return links
}
