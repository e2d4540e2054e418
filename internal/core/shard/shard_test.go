package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

func TestWhatKeepsAReplicaThatHasMovedOutAwake(t *testing.T) {
	movedOut := func(t *testing.T) *replicaRig { return newReplicaRig(t, south3) }
	outcomes(t, movedOut, func(r *replicaRig) any { return fmt.Sprint(r.Needed(r.now, false), r.Needed(r.now, true)) }, map[string]func(*replicaRig){
		"nothing: false false":                 func(*replicaRig) {},
		"a call: true true":                    func(r *replicaRig) { r.place("a") },
		"a read from its disk: true true":      func(r *replicaRig) { r.service.calls.lookUp(new(queued)) },
		"a chunk of old entries: true true":    func(r *replicaRig) { r.history.load(ReadCatchUp, 1) },
		"a renewal that it refused: true true": func(r *replicaRig) { r.trust.level = lease.Suspect; r.hear(north, r.renewal(Cursors{})) },
		"an owner that it follows: true true":  func(r *replicaRig) { r.following.owner = north },
		"an epoch that it leads: true true":    func(r *replicaRig) { r.tenure = new(tenure) },
		"a log: false true":                    func(r *replicaRig) { r.log.last = 1 },
		"being asked: false true":              func(r *replicaRig) { r.hear(north, &Report{Asking: true}) },
	})
}

func TestAReplicaRefusesToStartFromStorageThatMakesNoSense(t *testing.T) {
	for name, saved := range map[string][]byte{
		"a newer format":          append([]byte{shardlog.ChainedState + 1}, new(shardlog.State).Encode()[1:]...),
		"a commit beyond the log": (&shardlog.State{Committed: at(1, 1), Members: three}).Encode(),
	} {
		if _, err := New(Config{Self: north}, shardlog.Stored{State: saved}, nil, ledgertest.NewMemIndex(), Time{}, new(Effects)); err == nil {
			t.Errorf("it started with %s", name)
		}
	}
}

// Otherwise a promise could be dated before its renewal, or an owner could act on a lease that had run out.
func TestEveryEntryPointGoesByTheTimeThatItIsGiven(t *testing.T) {
	for name, enter := range map[string]func(*Shard, Time){
		"Receive":   func(s *Shard, now Time) { s.Receive(now, Message{From: south, Boot: 1, Body: new(Ack)}) },
		"Submit":    func(s *Shard, now Time) { s.Submit(now, SlabOf(&call.Call{Request: bet("a")})) },
		"Synced":    func(s *Shard, now Time) { s.saver.began(0, 0); s.Synced(now) },
		"Finish":    func(s *Shard, now Time) { s.Finish(now, &Read{then: func() {}}) },
		"Recover":   func(s *Shard, now Time) { s.Recover(now, lease.Permission{}) },
		"Seal":      func(s *Shard, now Time) { s.Seal(now) },
		"Flush":     func(s *Shard, now Time) { s.Flush(now) },
		"Tick":      (*Shard).Tick,
		"TakeCalls": (*Shard).TakeCalls,
		"HandOver":  (*Shard).HandOver,
	} {
		r := newOwnerRig(t)
		enter(r.Shard, Time{Mono: r.now.Mono.Add(time.Minute), Awake: r.now.Awake.Add(time.Minute)})
		r.want("it leads a minute later, after "+name, r.tenure != nil, false)
	}
}
