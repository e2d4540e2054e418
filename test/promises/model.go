package main

import (
	"fmt"
	"slices"
	"strings"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// Chance is what the faults leave of a shard. These are the classes of docs/promises.md.
type Chance uint8

const (
	none     Chance = iota
	slowly          // a safe majority that only slow parts complete
	majority        // one even with every slow part taken as dead
)

// nodeState is what the nemesis has done to a node.
type nodeState struct {
	dead, paused, slow, starved, termed bool
	wrongTime, wrongRate                bool      // of its clocks
	trueSince                           time.Time // when those were last set right
	slowDisk, full                      bool
	snapshot                            bool
	installing                          bool      // its folder is being made, so only that add may start it
	started                             time.Time // views from before this are of another boot
	lost, old                           bool      // it was given an empty or damaged disk, or an old one, and the cluster has not been whole since
	rotten                              bool      // lost to rot, of which it may not know yet
	vouched                             [48]uint8 // by shard: the frames, up to a few, for which it has been vouched for since it lost its disk
}

const settled = 8

// lacks says whether its disk may still be empty or damaged, as far as a shard is concerned.
func (s nodeState) lacks(shard int) bool { return s.rotten || s.lost && s.vouched[shard] < settled }

func (s *nodeState) lose() { s.lost, s.vouched = true, [48]uint8{} }

type linkState struct{ cut, thin bool }

// Frame is a tenth of a second, as the model sees it.
type Frame struct {
	At          Tick
	Chances     []Chance // by shard
	Voters      []uint16 // by shard, a bit for each node
	Dead        uint16
	WrongClocks uint16  // or set right within the last second
	AllUp       bool    // every member runs, and no link is cut
	Lags        [3]Tick // see Rig.lags
	Late        Tick    // the worst lateness of its turns that any node reports, but for those that were slowed on purpose
}

// frame works out each shard's chance from the faults applied. From the nodes it takes only who votes, and who has been vouched for
// and has caught up. It counts no path through a third node, so it errs on Homeward's side.
func (n *Nemesis) frame() {
	c := n.cluster
	c.mu.Lock()
	heard, silent, members := slices.Clone(c.heard), make([]bool, len(c.Nodes)), make([]bool, len(c.Nodes))
	for i := range c.Nodes {
		silent[i], members[i] = c.views[i] == nil, c.member(i)
	}
	c.mu.Unlock()
	n.mu.Lock()
	defer n.mu.Unlock()

	f := Frame{At: n.now(), AllUp: true}
	for i := range f.Lags {
		f.Lags[i] = Tick(n.lags[i].Swap(0))
	}
	up, replicas := make([]bool, len(c.Nodes)), make([]map[string]*pb.Replica, len(c.Nodes))
	for i, s := range n.state {
		up[i] = !s.dead && !s.paused && !s.full && !s.wrongRate && !((n.restarting || s.rotten) && silent[i]) // rot may restart a node
		if s.dead {
			f.Dead |= 1 << i
		}
		if s.wrongTime || time.Since(s.trueSince) < time.Second {
			f.WrongClocks |= 1 << i
		}
		if members[i] && (!up[i] || slices.ContainsFunc(n.links[i], func(l linkState) bool { return l.cut })) {
			f.AllUp = false
		}
		replicas[i] = map[string]*pb.Replica{}
		for _, r := range heard[i].GetReplicas() {
			replicas[i][r.Shard] = r
			if members[i] && !silent[i] && strings.Contains(r.Waiting, "homeward recover") && heard[i].asked.After(n.advised[i]) {
				n.advised[i] = heard[i].asked
				n.Advice = append(n.Advice, Advice{ticks(heard[i].asked.Sub(n.Start)), f.At, r.Shard, c.Nodes[i].Name + " says of " + r.Shard + ": " + r.Waiting})
			}
		}
		if up[i] && !s.slow && !s.starved && !s.slowDisk && !silent[i] {
			f.Late = max(f.Late, ticks(heard[i].GetSpeed().GetTurnLateness().AsDuration()))
		}
	}

	for shard := range 2 * n.Shards {
		name := shardName(shard, n.Shards)
		var best *pb.Replica
		for i := range c.Nodes {
			if r := replicas[i][name]; r != nil && len(r.Voters) > 0 && r.Role != pb.Role_ROLE_UNVOUCHED && (best == nil || r.Committed > best.Committed) {
				best = r
			}
		}
		if best != nil && best.Committed >= n.voters[shard].GetCommitted() {
			n.voters[shard] = best
			n.countVoters(name, best)
		}
		var sets [][]int
		var voters uint16
		for _, names := range [][]string{n.voters[shard].GetVoters(), n.voters[shard].GetOutgoingVoters()} {
			var set []int
			for _, name := range names {
				set, voters = append(set, c.index(name)), voters|1<<c.index(name)
			}
			if set != nil {
				sets = append(sets, set)
			}
		}
		role := func(i int) pb.Role {
			if r := replicas[i][name]; r != nil && heard[i].asked.After(n.state[i].started) {
				return r.Role
			}
			return pb.Role_ROLE_UNVOUCHED
		}
		for i := range n.state {
			if s := &n.state[i]; up[i] && !silent[i] && role(i) != pb.Role_ROLE_UNVOUCHED {
				s.vouched[shard] = min(s.vouched[shard]+1, settled)
			}
		}
		// leads says whether a regional replica, with those that it reaches, is enough.
		leads := func(leader int, quick bool) bool {
			reaches := func(i int) bool {
				s, there, back := n.state[i], n.links[leader][i], n.links[i][leader]
				slowDisk := s.slowDisk && c.Nodes[i].Site != "witness" // the 10 s are promised with a slow disk at the witness
				slow := s.slow || s.starved || slowDisk || there.thin || back.thin || role(i) == pb.Role_ROLE_BEHIND
				return up[i] && !there.cut && !back.cut && !(quick && slow)
			}
			if c.Nodes[leader].region() == 2 || voters&(1<<leader) == 0 || !reaches(leader) {
				return false
			}
			vouched, everyone := role(leader) != pb.Role_ROLE_UNVOUCHED, true
			for _, set := range sets {
				votes, across := 0, false
				for _, i := range set {
					if reaches(i) && role(i) != pb.Role_ROLE_UNVOUCHED {
						votes, across = votes+1, across || c.Nodes[i].region() == 1-c.Nodes[leader].region()
					}
					everyone = everyone && reaches(i) && !(n.state[i].lacks(shard) && role(i) == pb.Role_ROLE_UNVOUCHED)
				}
				vouched = vouched && 2*votes > len(set) && (across || !n.Never)
			}
			for i := range c.Nodes { // such an election also waits for any node that the shard may be moving to
				everyone = everyone && (!n.changing || !members[i] || reaches(i) && !n.state[i].lost)
			}
			return vouched || everyone
		}
		chance := none
		for leader := range c.Nodes {
			if leads(leader, true) {
				chance = majority
			} else if leads(leader, false) {
				chance = max(chance, slowly)
			}
		}
		f.Chances, f.Voters = append(f.Chances, chance), append(f.Voters, voters)
	}
	n.Frames = append(n.Frames, f)
}

// countVoters notes a shard that has fewer voters in a site than it began with.
func (n *Nemesis) countVoters(shard string, r *pb.Replica) {
	var in [3]int
	for _, name := range r.Voters {
		in[n.cluster.Nodes[n.cluster.index(name)].region()]++
	}
	if in[0] < n.copies() || in[1] < n.copies() || in[2] < n.witnesses() {
		n.Shrunk = append(n.Shrunk, fmt.Sprint(shard, " has only ", r.Voters))
	}
}
