package node

import (
	"slices"
	"testing"
	"time"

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
	rebooted := oldMachine
	rebooted.Boot++
	r.want("it is taken", r.exchange(rebooted, 2), true)
	r.want("it is told of a later mark", r.neighbors.get(w1).markToTell().mark > rebooted.Mark, true)
}

func TestASupersededProcessIsToldOnceTheProtocolAllowsAndStops(t *testing.T) {
	r := newNodeRig(t, n1)
	r.exchange(oldMachine, 2)
	r.exchange(newMachine, 2)
	r.exchange(oldMachine, 1)
	r.want("told, in protocol 12", r.toldOfEnded(w1, endedBoot{w1, oldMachine.Boot, restarted}), false)
	r.roster.Protocol = tellsOfEndedBoots
	r.exchange(oldMachine, 1)
	r.want("told, in protocol 13", r.toldOfEnded(w1, endedBoot{w1, oldMachine.Boot, restarted}), true)

	defer func() { r.want("a node that is told so stops with", recover(), ErrSuperseded) }()
	r.receive(&Frame{From: Sender{Node: s1}, ended: []endedBoot{{n1, r.cfg.Boot, restarted}}})
}

func TestANodeOnANewDiskTakesItsPeersWordForAReplacedMachine(t *testing.T) {
	r := newNodeRig(t, n1)
	r.receive(&Frame{From: Sender{Node: s1}, ended: []endedBoot{{w1, oldMachine.Boot, restarted}}})
	r.want("the old machine is taken", r.exchange(oldMachine, 3), false)
}

func TestAPeerThatRestartsIsToldOfReplacedMachines(t *testing.T) {
	r := newNodeRig(t, n1)
	r.roster.Protocol = tellsOfEndedBoots
	r.exchange(Sender{Node: s1, Boot: 7, Incarnation: 3, Mark: 9}, 2)
	r.exchange(oldMachine, 2)
	r.exchange(newMachine, 2)
	r.exchange(Sender{Node: s1, Boot: 8, Incarnation: 3, Mark: 2}, 2)
	r.want("it is told", r.toldOfEnded(s1, endedBoot{w1, oldMachine.Boot, restarted}), true)
}

// hearOfMany has South tell of more of the witness's boots than any list holds.
func (r *nodeRig) hearOfMany(how ending) {
	f := &Frame{From: Sender{Node: s1}}
	for i := range topology.Boot(2 * maxEndedBoots) {
		f.ended = append(f.ended, endedBoot{w1, 1000 + i, how})
	}
	r.receive(f)
}

func TestHearsayPushesOutNothingThatANodeSawItself(t *testing.T) {
	clone := oldMachine
	clone.Boot = 30
	for _, replacement := range []Sender{newMachine, clone} {
		r := newNodeRig(t, n1)
		r.exchange(oldMachine, 2)
		r.exchange(replacement, 2)
		r.hearOfMany(restarted)
		r.hearOfMany(replaced)
		r.run(peers.Beat)
		r.restart()
		r.want("the old machine is taken", r.exchange(oldMachine, 3), false)
	}
}

func TestNoNumberOfRestartsPushesOutAReplacedMachine(t *testing.T) {
	for name, learn := range map[string]func(*nodeRig){
		"seen": func(r *nodeRig) { r.exchange(oldMachine, 2) },
		"heard of": func(r *nodeRig) {
			r.receive(&Frame{From: Sender{Node: s1}, ended: []endedBoot{{w1, oldMachine.Boot, replaced}}})
		},
	} {
		r := newNodeRig(t, n1)
		learn(r)
		for again := newMachine; again.Boot < newMachine.Boot+2*maxEndedBoots; again.Boot++ {
			r.exchange(again, 2)
		}
		r.hearOfMany(restarted)
		r.run(peers.Beat)
		r.restart()
		r.want("a machine that was "+name+" is taken", r.exchange(oldMachine, 3), false)
	}
}

func TestAPeerThatNeverRestartsIsToldOfAReplacedMachineAgainAndAgain(t *testing.T) {
	r := newNodeRig(t, n1)
	r.roster.Protocol = tellsOfEndedBoots
	r.exchange(oldMachine, 2)
	r.exchange(newMachine, 2)
	for range 2 {
		r.run(remindEvery + peers.Beat)
		r.want("it is told", r.toldOfEnded(s1, endedBoot{w1, oldMachine.Boot, replaced}), true)
	}
}

func TestAReplacedMachineThatRestartedIsToldWhenItsReplacementLastRan(t *testing.T) {
	r := newNodeRig(t, n1)
	clear(r.beats) // Their clocks stand still.
	r.restart()
	r.roster.Protocol = tellsOfEndedBoots
	r.exchange(oldMachine, 2)
	r.exchange(newMachine, 2)
	met := r.now.Mono
	r.exchange(newMachine, 3)
	silent := r.now.Mono
	rebooted := oldMachine
	rebooted.Boot++
	r.exchange(rebooted, 1)
	r.want("it is told", slices.ContainsFunc(r.sent[w1], func(p *Packet) bool {
		return slices.ContainsFunc(p.Frames, func(f *Frame) bool {
			return f.rival != nil && f.rival.of == rebooted.Boot && met < f.rival.ranAfter && f.rival.ranAfter < silent
		})
	}), true)
	r.want("the replacement is taken", r.exchange(newMachine, 1), true)
}

func TestAMachineStopsOnlyIfItRanBesideItsReplacement(t *testing.T) {
	r := newNodeRig(t, n1)
	began := r.boots.startedAt
	r.receive(&Frame{From: Sender{Node: s1}, rival: &rival{r.cfg.Boot, began.Add(-time.Second)}})
	r.receive(&Frame{From: Sender{Node: s1}, rival: &rival{r.cfg.Boot + 1, began.Add(time.Second)}})
	defer func() { r.want("it stops with", recover(), ErrSuperseded) }()
	r.receive(&Frame{From: Sender{Node: s1}, rival: &rival{r.cfg.Boot, began.Add(time.Second)}})
}
