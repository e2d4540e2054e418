package node

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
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
		h.vitals.Mono = r.now.Mono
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

func (r *nodeRig) toldOfBoot(to topology.NodeID, b newestBoot) bool {
	return slices.ContainsFunc(r.framesTo(to), func(f *Frame) bool { return slices.Contains(f.boots, b) })
}

func (r *nodeRig) hearOfBoot(b newestBoot) {
	r.receive(&Frame{From: Sender{Node: s1}, boots: []newestBoot{b}})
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
	rebooted := oldMachine
	rebooted.Boot = 30
	r.want("it is taken", r.exchange(rebooted, 2), true)
	r.want("it is told of a later mark", r.neighbors.get(w1).markToTell().mark > rebooted.Mark, true)
}

func TestASupersededProcessIsToldWhetherItsSuccessorIsInTouch(t *testing.T) {
	r := newNodeRig(t, n1)
	r.exchange(newMachine, 2)
	r.receive(&Frame{From: oldMachine, heartbeat: new(heartbeat)})
	r.run(tickEvery)
	r.want("told to stand aside", r.toldOfBoot(w1, newestBoot{node: w1, boot: newMachine.Boot, gone: false}), true)
	r.exchange(oldMachine, 10)
	r.want("told that it is gone", r.toldOfBoot(w1, newestBoot{node: w1, boot: newMachine.Boot, gone: true}), true)
}

func TestASupersededProcessTakesNoPartUntilItsSuccessorIsGone(t *testing.T) {
	r := bootNodeRig(t, n1, 1, func(c *Config) { c.Boot = 10 })
	r.hearOfBoot(newestBoot{node: n1, boot: 10, gone: true}) // The answer to a late frame of an earlier boot.
	r.want("stopped by its own boot", r.fence.stopped(), false)
	r.hearOfBoot(newestBoot{node: n1, boot: 20, gone: false})
	r.want("stopped by a later boot", r.fence.stopped(), true)
	r.run(standAsideFor - time.Second)
	r.hearOfBoot(newestBoot{node: n1, boot: 20, gone: true})
	r.run(time.Second)
	defer func() { r.want("it ends with", recover(), Superseded{20}) }()
	r.hearOfBoot(newestBoot{node: n1, boot: 20, gone: true})
}

func TestMarksWithBootsOfNoOrderAreRecalled(t *testing.T) {
	var saved, ns neighbors
	saved.get(w1).noteMark(diskMark{boot: 91, incarnation: 1, mark: 5})
	saved.noteBoot(w1, newMachine.Boot)
	saved.plan = []byte("plan")
	const metBootRecord = planRecord + 1<<16 // f1015449 ended its marks with these.
	ns.recallMarks(wire.Word(wire.Uint(saved.encodeMarks(), metBootRecord|uint64(w1)), uint64(91)))
	if !bytes.Equal(ns.encodeMarks(), saved.encodeMarks()) || !ns.refuses(oldMachine) || ns.refuses(newMachine) {
		t.Errorf("it recalls %+v", ns.get(w1))
	}
}

func TestNothingMakesANodeForgetAReplacedMachine(t *testing.T) {
	clone := oldMachine
	clone.Boot = 30
	for name, learn := range map[string]func(*nodeRig, Sender){
		"met":      func(r *nodeRig, s Sender) { r.exchange(s, 1) },
		"heard of": func(r *nodeRig, s Sender) { r.hearOfBoot(newestBoot{node: w1, boot: s.Boot}) },
	} {
		for _, again := range []Sender{newMachine, clone} {
			r := newNodeRig(t, n1) // It has never met the old machine.
			for range 200 {
				learn(r, again)
				again.Boot = again.Boot.Next(0, 0)
			}
			for stale := range topology.Boot(200) {
				r.hearOfBoot(newestBoot{node: w1, boot: stale})
			}
			r.run(peers.Beat)
			r.restart()
			r.want("it is taken, by a node that has "+name+" its replacement", r.exchange(oldMachine, 3), false)
		}
	}
}

func TestABootSendsOnlyProbesUntilAPacketHasReachedIt(t *testing.T) {
	r := quiet(bootNodeRig(t, n1, 1))
	r.run(time.Second)
	r.want("it sends probes", slices.ContainsFunc(r.sent[s1], func(p *Packet) bool { return p.probe != nil }), true)
	r.want("who is sent a frame", r.gotOne(func(*Frame) bool { return true }), "[]")
	r.events.Packets = append(r.events.Packets, &Packet{From: Sender{Node: w1}, probe: new(peers.Probe)})
	r.want("it sends a heartbeat, after one probe from another", r.told(s1) != nil, true)
}

func TestEachBootOfAPeerIsToldOfTheNewestUntilItKnows(t *testing.T) {
	r := newNodeRig(t, n1)
	r.exchange(newMachine, 2)
	south, newest := Sender{Node: s1, Boot: 2}, newestBoot{node: w1, boot: newMachine.Boot, asks: true}
	told := func(b newestBoot) bool { r.exchange(south, 2); return r.toldOfBoot(s1, b) }
	r.want("told", told(newest), true)
	r.want("told again", told(newest), true)
	r.receive(&Frame{From: south, Generation: rigPlan.Generation, boots: []newestBoot{newest}})
	r.run(peers.Beat)
	r.want("answered", r.toldOfBoot(s1, newestBoot{node: w1, boot: newMachine.Boot}), true)
	r.want("told, once it knows", told(newest), false)
	south.Boot += 2
	r.want("told, after it has restarted", told(newest), true)
}
