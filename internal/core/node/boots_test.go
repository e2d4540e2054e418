package node

import (
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

var (
	oldMachine = Sender{Node: w1, Boot: 10, Incarnation: 1, Mark: 5}
	newMachine = Sender{Node: w1, Boot: 20, Incarnation: 2, Mark: 1}
)

// exchange has a process of the witness send some heartbeats, each of which confirms all that it
// has been sent. It reports whether the last was taken.
func (r *nodeRig) exchange(from Sender, beats int) (taken bool) {
	delete(r.beats, from.Node)
	for range beats {
		r.run(2 * peers.Beat)
		h := inRole(shard.Seat)
		h.vitals.Contacts = []peers.Contact{{Node: r.cfg.Self}}
		h.vitals.Confirms[Control] = r.now.Awake.Add(-peers.Beat)
		f := &Frame{From: from, Generation: rigPlan.Generation, heartbeat: &h}
		r.events.Packets = append(r.events.Packets, &Packet{From: from, Frames: []*Frame{f}})
		r.turn(tickEvery)
		taken = !f.Dropped
	}
	return taken
}

func (r *nodeRig) restart() {
	cfg := *r.cfg
	cfg.Boot++
	r.effects, r.events = Effects{}, Events{}
	var err error
	if r.Node, err = New(cfg, &r.store, r.now, &r.effects); err != nil {
		r.Fatal(err)
	}
}

func (r *nodeRig) toldOfEnded(to topology.NodeID, e endedBoot) bool {
	return slices.ContainsFunc(r.sent[to], func(p *Packet) bool {
		return slices.ContainsFunc(p.Frames, func(f *Frame) bool { return slices.Contains(f.ended, e) })
	})
}

func TestAReplacedMachineThatComesBackIsRefused(t *testing.T) {
	clone := oldMachine
	clone.Boot = 30
	for name, replacement := range map[string]Sender{"on an empty disk": newMachine, "on a copy of its disk": clone} {
		r := newNodeRig(t, n1)
		r.want(name+": the old machine, at first", r.exchange(oldMachine, 2), true)
		r.restart()
		r.want(name+": the new one", r.exchange(replacement, 2), true)
		r.want(name+": the old one, when it comes back", r.exchange(oldMachine, 3), false)
		r.restart()
		r.want(name+": the old one, after this node has restarted", r.exchange(oldMachine, 3), false)
		r.want(name+": the new one, still", r.exchange(replacement, 1), true)
	}
}

func TestOneLateHeartbeatSupersedesNobody(t *testing.T) {
	r := newNodeRig(t, n1)
	r.exchange(newMachine, 2)
	r.exchange(oldMachine, 1)
	r.want("the running process is taken", r.exchange(newMachine, 1), true)
}

func TestAReplacedMachineThatRestartsIsToldThatItsDiskIsOld(t *testing.T) {
	r := newNodeRig(t, n1)
	r.exchange(oldMachine, 2)
	r.exchange(newMachine, 2)
	restarted := oldMachine
	restarted.Boot++
	r.want("it is taken", r.exchange(restarted, 2), true)
	r.want("it is told of a later mark", r.neighbors.get(w1).markToTell().mark > restarted.Mark, true)
}

func TestASupersededProcessIsToldOnceTheProtocolAllowsAndStops(t *testing.T) {
	r := newNodeRig(t, n1)
	r.exchange(oldMachine, 2)
	r.exchange(newMachine, 2)
	r.exchange(oldMachine, 1)
	r.want("told, in protocol 12", r.toldOfEnded(w1, endedBoot{w1, oldMachine.Boot}), false)
	r.roster.Protocol = tellsOfEndedBoots
	r.exchange(oldMachine, 1)
	r.want("told, in protocol 13", r.toldOfEnded(w1, endedBoot{w1, oldMachine.Boot}), true)

	defer func() { r.want("a node that is told so stops with", recover(), ErrSuperseded) }()
	r.receive(&Frame{From: Sender{Node: s1}, ended: []endedBoot{{n1, r.cfg.Boot}}})
}

func TestANodeOnANewDiskTakesItsPeersWordForAReplacedMachine(t *testing.T) {
	r := newNodeRig(t, n1)
	r.receive(&Frame{From: Sender{Node: s1}, ended: []endedBoot{{w1, oldMachine.Boot}}})
	r.want("the old machine is taken", r.exchange(oldMachine, 3), false)
}

func TestAPeerThatRestartsIsToldOfReplacedMachines(t *testing.T) {
	r := newNodeRig(t, n1)
	r.roster.Protocol = tellsOfEndedBoots
	r.exchange(Sender{Node: s1, Boot: 7, Incarnation: 3, Mark: 9}, 2)
	r.exchange(oldMachine, 2)
	r.exchange(newMachine, 2)
	r.exchange(Sender{Node: s1, Boot: 8, Incarnation: 3, Mark: 2}, 2)
	r.want("it is told", r.toldOfEnded(s1, endedBoot{w1, oldMachine.Boot}), true)
}

func TestAPeersOlderListPushesOutNoLaterBoot(t *testing.T) {
	r := newNodeRig(t, n1)
	list := func(first topology.Boot) (ended []endedBoot) {
		for i := range topology.Boot(maxEndedBoots) {
			ended = append(ended, endedBoot{w1, first + i})
		}
		return ended
	}
	for _, first := range []topology.Boot{1001, 1003, 1001} {
		bootWatch{r.Node}.hearOfEnded(list(first))
	}
	if !r.neighbors.refuses(Sender{Node: w1, Boot: 1002 + maxEndedBoots}) {
		t.Errorf("it remembers %v", r.neighbors.get(w1).boots.ended)
	}
}
