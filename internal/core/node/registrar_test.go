package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// fakeDisk has only a registry and an incarnation.
type fakeDisk struct {
	Disk
	registry []byte
	state    DiskState
}

func (d *fakeDisk) Registry() []byte                     { return d.registry }
func (d *fakeDisk) SaveRegistry(b []byte) error          { d.registry = b; return nil }
func (d *fakeDisk) Inspect() DiskState                   { return d.state }
func (d *fakeDisk) Reclaim() error                       { return nil }
func (d *fakeDisk) Renew() (topology.Incarnation, error) { return 99, nil }

func finishJobs(out *Effects) {
	for ; len(out.Jobs) > 0; out.Jobs = out.Jobs[1:] {
		out.Jobs[0].Run()
		out.Jobs[0].then()
	}
}

func newTestRegistrar(disk *fakeDisk) *registrar {
	out := new(Effects)
	return new(newRegistrar(&Config{Cluster: "c", Self: n1}, disk, new(asker), new(newJobs(out, 0)), new(neighbors), out))
}

func atPosition(position uint64) []byte {
	return (&registry.Registry{Cluster: "c", Stamp: registry.Stamp{Position: position}}).Encode()
}

// answer gives the registrar's open requests one answer, and lets some time pass.
func (g *registrar) answer(a shard.Answer, then time.Duration) (asked int) {
	calls := g.asker.takeCalls()
	for _, c := range calls {
		c.Caller.Answer(c.Tag, &a)
	}
	g.asker.fireTimers()
	g.asker.now = g.asker.now.Add(then)
	g.asker.fireTimers()
	return len(calls)
}

func TestTokensChangeAtOnceAndPlacementOnlyOnceItIsSaved(t *testing.T) {
	disk := new(fakeDisk)
	g := newTestRegistrar(disk)
	for _, position := range []uint64{6, 7, 5} {
		g.receive(atPosition(position))
	}
	if g.out.Registry.Position != 7 || g.saved.Position != 0 {
		t.Errorf("before the disk, tokens are as of %d and placement as of %d", g.out.Registry.Position, g.saved.Position)
	}
	if finishJobs(g.out); g.saved.Position != 7 || newTestRegistrar(disk).saved.Position != 7 {
		t.Errorf("saved %d, and the disk has %s", g.saved.Position, disk.registry)
	}
}

func TestOnlyPeersThatAreBehindAreOfferedTheRegistry(t *testing.T) {
	g := newTestRegistrar(&fakeDisk{registry: atPosition(5)})
	g.neighbors.heardBeat(s1, &heartbeat{registry: registry.Stamp{Position: 4}}, 0)
	g.neighbors.heardBeat(s2, &heartbeat{registry: registry.Stamp{Position: 5}}, 0)
	if g.gossip(false); len(drain(t, &g.out.Outbox, Control)) != 1 {
		t.Error("want one offer")
	}
}

func TestAConfirmationServesAllWhoAskedBeforeItBeganAndNoOthers(t *testing.T) {
	g, confirmed := newTestRegistrar(new(fakeDisk)), 0
	for range 100 {
		g.confirm(func(error) { confirmed++ })
	}
	for _, want := range []int{1, 100} {
		if asked := g.answer(shard.Answer{Code: shard.NotFound}, confirmGap); asked != 1 || confirmed != want {
			t.Fatalf("%d reads confirmed it for %d, want %d", asked, confirmed, want)
		}
	}
}

func TestWithoutItsOwnerARegistryIsCurrentOnlyOnTheLastingWordOfAPeerUnderALease(t *testing.T) {
	following := []replicaState{{role: shard.Following}}
	for name, c := range map[string]struct {
		peer heartbeat
		want bool
	}{
		"it agrees":          {heartbeat{replicas: following}, true},
		"it is cut off":      {heartbeat{}, false},
		"it has a newer one": {heartbeat{replicas: following, registry: registry.Stamp{Position: 1}}, false},
	} {
		g := newTestRegistrar(new(fakeDisk))
		g.neighbors.heardBeat(s1, &c.peer, 0)
		for g.start(); g.asker.now.Since(0) < 2*hearsayAfter; g.answer(unavailable("no owner"), heartbeatEvery) {
			if g.out.Registry.Current && g.asker.now.Since(0) < hearsayAfter {
				t.Fatalf("%s: current after %v", name, g.asker.now.Since(0))
			}
		}
		if g.out.Registry.Current != c.want {
			t.Errorf("%s: current is %v", name, !c.want)
		}
	}
}

func TestEveryChangeIsReadHoweverManyPagesThereAre(t *testing.T) {
	for _, length := range []uint64{1, 99, 100, 101, 200, 201, 350} {
		g := newTestRegistrar(new(fakeDisk))
		var market []ledger.Record
		for i := range length {
			note := g.founding().Note(registry.Change{Kind: registry.TokenCreated, Token: registry.Token{Name: fmt.Sprint("token-", i)}})
			market = append(market, ledger.Record{Position: i + 1, Outcome: ledger.Accepted, Note: note})
		}
		got := g.founding()
		g.catchUp(got, reading{}, func(r *registry.Registry, _ uint64, _ error) { got = r })
		for len(g.asker.calls) > 0 {
			req := g.asker.calls[0].Request
			page := market[min(req.After, length):min(req.After+uint64(req.Limit), length)]
			g.answer(shard.Answer{Reading: &shard.Reading{View: ledger.View{Position: length, Records: page}}}, 0)
		}
		if got.Position != length || uint64(len(got.Tokens)) != length {
			t.Errorf("%d changes gave %d tokens, as of position %d", length, len(got.Tokens), got.Position)
		}
	}
}

func TestADiskIsOldOnlyIfAPeerSawThisIncarnationFurtherOn(t *testing.T) {
	const thisBoot = 2
	for earlier, want := range map[diskMark]topology.Incarnation{{1, 7, 10}: 0, {1, 8, 11}: 0, {1, 7, 11}: 99, {thisBoot, 7, 11}: 0} {
		var out Effects
		var renewed topology.Incarnation
		d := newDiskWatch(&fakeDisk{state: DiskState{DiskStatus: DiskStatus{Incarnation: 7}, BootMark: 10}}, new(newJobs(&out, 0)), &out)
		d.compare(earlier, thisBoot)
		for range 2 {
			d.renewIfOld(func(i topology.Incarnation) { renewed += i })
		}
		if finishJobs(&out); renewed != want {
			t.Errorf("%+v gave incarnation %d", earlier, renewed)
		}
	}
}

// Its operator has long since been told that it timed out, and may have done something else instead.
func TestAChangeThatKeepsLosingItsRaceIsGivenUp(t *testing.T) {
	g := newTestRegistrar(new(fakeDisk))
	var outcome error
	a := &amendment{registrar: g, change: registry.Change{Kind: registry.Noted}, how: reading{deadline: g.asker.now.Add(amendTimeout)}, done: func(err error) { outcome = err }}
	a.write(g.founding(), 1, nil)
	for range 2 * amendTimeout / time.Second {
		g.answer(shard.Answer{Record: ledger.Record{Outcome: ledger.Rejected}, Reading: new(shard.Reading)}, time.Second)
	}
	if outcome == nil || len(g.asker.calls) > 0 {
		t.Errorf("it is still trying after %v", g.asker.now.Since(0))
	}
}
