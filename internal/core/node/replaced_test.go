package node

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
)

func TestWhichDiskCountsAsReplaced(t *testing.T) {
	own := catchUp{node: w1, boot: 20, disk: 1}
	renewed := own.disk.Renewed(7)
	for name, c := range map[string]struct {
		refused bool
		boot    topology.Boot
		disk    topology.Incarnation
		want    bool
	}{
		"an empty disk caught up later":          {false, 30, 2, true},
		"a copy did, and this one was refused":   {true, 30, renewed, true},
		"it may only have been put back":         {false, 30, renewed, false},
		"it is the replacement":                  {true, 10, 2, false},
		"it was refused for the sake of a spare": {true, 20, 1, false},
	} {
		if got := (ownDisk{since: own, refused: c.refused}).replacedBy(catchUp{w1, c.boot, c.disk}, lease.Intact); got != c.want {
			t.Errorf("%s: it counts as replaced: %v", name, got)
		}
	}
}

// voteFrame returns what a frame with a vote would tell South of catch-ups.
func (r *nodeRig) voteFrame() []catchUp {
	frame := payload{to: s1, elects: true}
	r.boots.tell(&frame)
	f, err := DecodeFrame(Sender{Node: r.cfg.Self}, s1, frame.bytes)
	if err != nil {
		r.Fatal(err)
	}
	return f.catchUps
}

func TestCatchUpsAreToldOnlyUnderProtocol14(t *testing.T) {
	r := newNodeRig(t, n1)
	r.exchange(newMachine, 2)
	r.registrar.newest.Protocol = catchUpsSince
	r.want("told of the newest boot", len(r.voteFrame()), 0)
	r.hearOfBoot(newestBoot{node: w1, boot: 30})
	r.want("told of an earlier one", len(r.voteFrame()), 1)
	r.registrar.newest.Protocol = catchUpsSince - 1
	r.want("told under protocol 13", len(r.voteFrame()), 0)
	r.receive(&Frame{From: Sender{Node: s1}, allReadCatchUps: true, catchUps: []catchUp{{w1, newMachine.Boot, newMachine.Incarnation}}})
	r.want("told, once a peer has shown that it is over", len(r.voteFrame()), 1)
}

func TestANewGenerationForgetsWhichMachinesWereReplaced(t *testing.T) {
	for generation, kept := range map[topology.Generation]bool{rigPlan.Generation: true, rigPlan.Generation + 1: false} {
		r := newNodeRig(t, n1)
		r.neighbors.caughtUpIn, r.neighbors.own.since.boot = 10, 10
		r.neighbors.noteCatchUp(catchUp{n1, 1000, 2})
		r.store.KeepPeerMarks(r.neighbors.appendCatchUps(r.neighbors.encodeMarks(), generation))
		r.restart()
		r.want("it counts as replaced", r.boots.replaced(lease.Intact), kept)
	}
}

func TestOnlyAReplicaThatWasVouchedForSinceItsReplacementCountsAgain(t *testing.T) {
	disk := ownDisk{since: catchUp{w1, 20, 1}, intactSince: 40}
	for name, c := range map[string]struct {
		caughtUpIn topology.Boot
		memory     lease.Memory
		want       bool
	}{
		"it was vouched for since":          {30, lease.Intact, false},
		"it is still old":                   {30, lease.Old, true},
		"the other machine caught up again": {50, lease.Intact, true},
	} {
		if got := disk.replacedBy(catchUp{w1, c.caughtUpIn, 2}, c.memory); got != c.want {
			t.Errorf("%s: it counts as replaced: %v", name, got)
		}
	}
}

// A plan makes its signers intact, whenever they enter its generation. Such a machine may have been replaced by then.
func TestANewGenerationForgetsWhenReplicasWereVouchedFor(t *testing.T) {
	for generation, want := range map[topology.Generation]topology.Boot{rigPlan.Generation: 40, rigPlan.Generation + 1: 0} {
		r := newNodeRig(t, n1)
		r.neighbors.caughtUpIn, r.neighbors.own.since.boot, r.neighbors.own.intactSince = 10, 10, 40
		r.store.KeepPeerMarks(r.neighbors.appendCatchUps(r.neighbors.encodeMarks(), generation))
		r.restart()
		r.want("the date of its intact replicas", r.neighbors.own.intactSince, want)
	}
}
