package replica

import (
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// The tests run a replica with its real service. That imports this package, so join_test.go sets these from outside it.
var (
	Join    func(*Replica) Joined
	LabelOf func(*call.Call) call.Label
)

// Joined is the events that concern both halves of a shard.
type Joined interface {
	Receive(Time, message.Message)
	Tick(Time)
	Flush(Time) bool
	Submit(Time, *call.Slab)
	TakeCalls(Time) bool
	Seal(Time) bool
	Unsealed() bool
	HandOver(Time)
	Backlog(func(string, int))
}

// core puts the replica's methods behind those of Joined, in a rig that embeds both.
type core struct{ *Replica }

// newJoined is New, for a test that gives the service no calls.
func newJoined(cfg Config, stored shardlog.Stored, disk shardlog.Log, index ledger.Index, now Time, out *Effects) (*Replica, error) {
	r, err := New(cfg, stored, disk, index, now, out)
	if err == nil {
		Join(r)
	}
	return r, err
}

func (r *replicaRig) boot(cfg Config, stored shardlog.Stored, disk shardlog.Log) {
	var err error
	if r.Replica, err = New(cfg, stored, disk, ledgertest.NewMemIndex(), Time{}, &r.effects); err != nil {
		r.Fatal(err)
	}
	r.Joined = Join(r.Replica)
}
