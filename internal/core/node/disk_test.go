package node

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// copyingDisk has a copy of any entry, and counts the copies that it is offered.
type copyingDisk struct {
	fakeDisk
	filled int
}

func (d *copyingDisk) Entries(_ topology.ShardID, first, _ uint64, _ int) ([]shardlog.Entry, error) {
	return []shardlog.Entry{{Point: shardlog.Point{Index: first, Epoch: 1}}}, nil
}

func (d *copyingDisk) Fill(topology.ShardID, []shardlog.Entry) { d.filled++ }

func TestCopyJobsAreBoundedAndGiveTheirPlacesBack(t *testing.T) {
	out := Effects{Outbox: *newOutbox()}
	disk := new(copyingDisk)
	d := newDiskWatch(disk, new(newJobs(&out, 0)), &out)
	for round := range 3 {
		d.receive(&Frame{From: Sender{Node: s1}, holes: make([]Hole, maxCopyJobs/2), copies: slices.Repeat([]copies{{entries: []shardlog.Entry{{Point: shardlog.Point{Index: 1, Epoch: 1}}}}}, maxCopyJobs)})
		disk.filled = 0
		finishJobs(&out)
		sent := 0
		for _, f := range drain(t, &out.Outbox, Bulk) {
			sent += len(f.copies)
		}
		if sent != maxCopyJobs/2 || disk.filled != maxCopyJobs/2 {
			t.Fatalf("round %d: it sent %d copies and took %d, want %d of each", round, sent, disk.filled, maxCopyJobs/2)
		}
	}
}

// A restart costs the node its vote. While a region is dead, that would stop the shards.
func TestARestartThatCanWaitIsTakenOnlyWhileEveryNodeIsSound(t *testing.T) {
	postponed := errors.New("the index needs room")
	for name, c := range map[string]struct {
		peer *heartbeat
		want any
	}{
		"the peer is sound":               {&heartbeat{verified: true}, postponed},
		"it has yet to read its log back": {new(heartbeat), nil},
		"it has a hole that nobody fills": {&heartbeat{lastingHoles: true}, postponed},
		"it has yet to catch up":          {&heartbeat{verified: true, vitals: peers.Vitals{Condition: peers.Condition{CatchingUp: true}}}, nil},
		"it is silent":                    {nil, nil},
	} {
		n := &Node{out: &Effects{Outbox: *newOutbox()}, neighbors: *newNeighbors(n1), roster: &roster{members: []Member{{ID: n1}, {ID: s1}}}}
		n.jobs = newJobs(n.out, 0)
		n.disk = newDiskWatch(&fakeDisk{state: DiskState{Postponed: postponed}}, &n.jobs, n.out)
		n.neighbors.hear(n1, &heartbeat{verified: true})
		if c.peer != nil {
			n.neighbors.hear(s1, c.peer)
		}
		func() {
			defer func() {
				if got := recover(); got != c.want {
					t.Errorf("%s: the node stopped with %v, want %v", name, got, c.want)
				}
			}()
			n.watchDisk()
		}()
	}
}

// Otherwise a bettor is told that this disk is full while its node says that it has room, and is ready.
func TestTheStatusSaysThatTheDiskIsFullAsSoonAsTheReplicasKnow(t *testing.T) {
	disk := new(fakeDisk)
	n := &Node{view: new(peers.View), cfg: new(Config), out: &Effects{Outbox: *newOutbox()}, roster: &roster{Registry: new(registry.Registry)}}
	n.fence.node, n.jobs = n, newJobs(n.out, 0)
	n.disk = newDiskWatch(disk, &n.jobs, n.out)
	for _, full := range []bool{true, false} {
		disk.state.Full, n.now.Mono = full, n.now.Mono.Add(inspectEvery)
		n.watchDisk()
		finishJobs(n.out)
		n.watchDisk()
		if n.publishStatus(); n.out.Status == nil || n.out.Status.Disk.Full != full {
			t.Fatalf("full is %t, and the status is %+v", full, n.out.Status)
		}
	}
}

// An older build could not read such a heartbeat, and one for a large disk should stay short.
func TestOnlyASmallDiskSaysWhatItCanSpare(t *testing.T) {
	spare := peers.Spare{Resolves: 4000, Markets: 800}
	for name, c := range map[string]struct {
		small bool
		want  peers.Spare
	}{
		"a small disk": {true, spare},
		"a large disk": {false, peers.Spare{}},
	} {
		for _, state := range []DiskState{{}, {DiskStatus: DiskStatus{Full: true}}, {DiskStatus: DiskStatus{Full: true}, RoomForResolves: true}} {
			r := bootNodeRig(t, n1, 1)
			state.Small, state.Spare = c.small, spare
			r.store.state = state
			r.run(3 * inspectEvery)
			if got := r.told(s1).vitals; got.Spare != c.want || got.Full != state.Full || got.RoomForResolves != state.RoomForResolves {
				t.Errorf("%s: of %+v, the node says %+v", name, state, got.Condition)
			}
		}
	}
}

// logDisk has one shard's log, in which an entry with no data has rotted.
type logDisk struct {
	Disk
	log    []shardlog.Entry
	filled bool
}

func (d *logDisk) Fill(topology.ShardID, []shardlog.Entry) { d.filled = true }

func (d *logDisk) Entries(_ topology.ShardID, first, _ uint64, _ int) ([]shardlog.Entry, error) {
	if first > uint64(len(d.log)) || d.log[first-1].Data == nil {
		return nil, ledger.ErrMending
	}
	return d.log[first-1 : first], nil
}

// Both ledgers have only epoch 1, so an entry of one has the index and epoch of the other's.
func TestAHoleIsNotFilledFromAnotherLedger(t *testing.T) {
	logOf := func(batches string) (log []shardlog.Entry) {
		end := shardlog.Root
		for _, batch := range strings.Fields(batches) {
			log = append(log, shardlog.Link(end, 1, []byte(batch)))
			end = log[len(log)-1].Place()
		}
		return log
	}
	disk := &logDisk{Disk: new(fakeDisk), log: logOf("a b c d")}
	disk.log[1].Data, disk.log[2].Data = nil, nil
	for theirs, want := range map[string]bool{"a b c d": true, "a b": true, "x b c": false, "a x c d": false, "a b x d": false} {
		out := Effects{Outbox: *newOutbox()}
		d := newDiskWatch(disk, new(newJobs(&out, 0)), &out)
		d.receive(&Frame{From: Sender{Node: s1}, copies: []copies{{entries: logOf(theirs)[1:]}}})
		disk.filled = false
		if finishJobs(&out); disk.filled != want {
			t.Errorf("copies from %q are taken: %v", theirs, disk.filled)
		}
	}
}
