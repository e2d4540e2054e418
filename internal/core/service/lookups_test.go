package service

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/replica"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// busyDisk serves the reads of a node's replicas in order, sixteen at a time, as the node's lane does.
type busyDisk struct {
	replicas []*callsRig
	queue    []diskRead
}

type diskRead struct {
	*replica.Read
	left time.Duration
}

const (
	oldKeys        = 50
	timePerSearch  = 4 * time.Millisecond
	readsAtOnce    = 16
	searchesPerSec = readsAtOnce * int(time.Second/timePerSearch)
)

func newBusyDisk(t *testing.T, shards int) *busyDisk {
	d := new(busyDisk)
	for range shards {
		r := newCallsRig(t)
		for i := range oldKeys {
			r.ask(bet(fmt.Sprint(i)))
		}
		r.release()
		r.answers()
		d.replicas = append(d.replicas, r)
	}
	return d
}

// run offers old keys, spread over the shards, and returns how many calls were answered.
func (d *busyDisk) run(length time.Duration, op schema.Op, perMS int) (answered int) {
	for ms := range int(length / time.Millisecond) {
		unfinished := d.queue[:0]
		for i, read := range d.queue {
			if i < readsAtOnce {
				read.left -= time.Millisecond
			}
			if read.left > 0 {
				unfinished = append(unfinished, read)
				continue
			}
			read.Run()
			read.Then()
		}
		d.queue = unfinished
		for i := range perMS {
			req := bet(fmt.Sprint((ms + i) % oldKeys))
			req.Op = op
			d.replicas[(ms*perMS+i)%len(d.replicas)].submit(&call.Call{Request: req}, 0)
		}
		for _, r := range d.replicas {
			answered += d.turn(r)
		}
	}
	return answered
}

func (d *busyDisk) turn(r *callsRig) (answered int) {
	r.ask()
	r.pass(time.Millisecond)
	batches := r.lookups[replica.ReadKey].running
	batches = batches[len(batches)-len(r.effects.Reads):]
	for i, read := range r.effects.Reads {
		d.queue = append(d.queue, diskRead{read, time.Duration(len(batches[i].calls)) * timePerSearch})
	}
	for _, reply := range r.effects.Replies {
		if reply.Answer.Code == call.OK {
			answered++
		}
	}
	r.effects.Reads, r.effects.Replies = nil, nil
	return answered
}

func TestADiskThatIsOfferedTooManyOldKeysAnswersAllThatItCan(t *testing.T) {
	for _, shards := range []int{1, 24} {
		d := newBusyDisk(t, shards)
		d.run(9*time.Second, schema.Resolve, 10)
		if got := d.run(2*time.Second, schema.Resolve, 10) / 2; got < searchesPerSec*3/4 {
			t.Errorf("%d shards answer %d a second, from a disk that makes %d searches", shards, got, searchesPerSec)
		}
	}
}

func TestAFloodThatWaitsForTheDiskHoldsUpNoResolveOrSuspension(t *testing.T) {
	for flood, req := range map[schema.Op]schema.Request{
		schema.Place:   as(schema.Resolve, "in-doubt"),
		schema.Resolve: {Op: schema.SetStatus, Key: schema.Key{Market: "north.m", RequestID: "s"}, Status: schema.Suspended},
	} {
		d := newBusyDisk(t, 1)
		r := d.replicas[0]
		r.decided = nil
		d.run(time.Second, flood, 30)
		r.lookUp(queuedOf(call.Call{Request: req}, r.now))
		d.run(time.Second/2, flood, 30)
		r.want(r.decided, "["+req.RequestID+"]")
	}
}

func TestOldKeysShareAReadOnlyWhileTheDiskIsQuick(t *testing.T) {
	r := newBusyDisk(t, 1).replicas[0]
	reads := func(taking time.Duration) int {
		for i := range 10 {
			r.submit(&call.Call{Request: bet(fmt.Sprint(i))}, 0)
		}
		r.ask()
		started := r.effects.Reads
		r.effects.Reads = nil
		r.pass(taking)
		for _, read := range started {
			read.Run()
			read.Then()
		}
		return len(started)
	}
	got := [...]int{reads(time.Millisecond), reads(time.Millisecond), reads(20 * time.Millisecond), reads(time.Millisecond)}
	if want := [...]int{10, 1, 1, 10}; got != want {
		t.Errorf("they took %v reads, want %v", got, want)
	}
}
