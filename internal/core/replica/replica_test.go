package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

func TestWhatKeepsAReplicaThatHasMovedOutAwake(t *testing.T) {
	movedOut := func(t *testing.T) *replicaRig { return newReplicaRig(t, south3) }
	outcomes(t, movedOut, func(r *replicaRig) any { return fmt.Sprint(r.Needed(r.now, false), r.Needed(r.now, true)) }, map[string]func(*replicaRig){
		"nothing: false false":                 func(*replicaRig) {},
		"a call: true true":                    func(r *replicaRig) { r.place("a") },
		"a chunk of old entries: true true":    func(r *replicaRig) { r.history.load(ReadCatchUp, 1) },
		"a renewal that it refused: true true": func(r *replicaRig) { r.trust.level = lease.Suspect; r.hear(north, r.renewal(message.Cursors{})) },
		"an owner that it follows: true true":  func(r *replicaRig) { r.following.owner = north },
		"an epoch that it leads: true true":    func(r *replicaRig) { r.tenure = new(tenure) },
		"a log: false true":                    func(r *replicaRig) { r.log.last = 1 },
		"being asked: false true":              func(r *replicaRig) { r.hear(north, &message.Report{Asking: true}) },
	})
}

func TestAReplicaRefusesToStartFromStorageThatMakesNoSense(t *testing.T) {
	for name, saved := range map[string][]byte{
		"a newer format":          append([]byte{shardlog.ChainedState + 1}, new(shardlog.State).Encode()[1:]...),
		"a commit beyond the log": (&shardlog.State{Committed: at(1, 1), Members: three}).Encode(),
	} {
		if _, err := newJoined(Config{Self: north}, shardlog.Stored{State: saved}, nil, ledgertest.NewMemIndex(), Time{}, new(Effects)); err == nil {
			t.Errorf("it started with %s", name)
		}
	}
}

// Otherwise a promise could be dated before its renewal, or an owner could act on a lease that had run out.
func TestEveryEntryPointGoesByTheTimeThatItIsGiven(t *testing.T) {
	for name, enter := range map[string]func(*replicaRig, Time){
		"Receive": func(s *replicaRig, now Time) {
			s.Receive(now, message.Message{From: south, Boot: 1, Body: new(message.Ack)})
		},
		"Submit":    func(s *replicaRig, now Time) { s.Submit(now, &call.Call{Request: bet("a")}) },
		"Synced":    func(s *replicaRig, now Time) { s.saver.began(0, 0); s.Synced(now) },
		"Finish":    func(s *replicaRig, now Time) { s.Finish(now, &Read{Then: func() {}}) },
		"Recover":   func(s *replicaRig, now Time) { s.Recover(now, lease.Permission{}) },
		"Seal":      func(s *replicaRig, now Time) { s.Seal(now) },
		"Flush":     func(s *replicaRig, now Time) { s.Flush(now) },
		"Tick":      (*replicaRig).Tick,
		"TakeCalls": func(r *replicaRig, now Time) { r.TakeCalls(now) },
		"HandOver":  (*replicaRig).HandOver,
	} {
		r := newOwnerRig(t)
		enter(r, Time{Mono: r.now.Mono.Add(time.Minute), Awake: r.now.Awake.Add(time.Minute)})
		r.want("it leads a minute later, after "+name, r.tenure != nil, false)
	}
}
