package node

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// fakeDisk has only a registry and an incarnation.
type fakeDisk struct {
	Disk
	registry []byte
	lost     bool
	state    DiskState
	marks    []byte
}

func (d *fakeDisk) Registry() []byte                     { return d.registry }
func (d *fakeDisk) RegistryLost() bool                   { return d.lost }
func (d *fakeDisk) SaveRegistry(b []byte) error          { d.registry, d.lost = b, false; return nil }
func (d *fakeDisk) PeerMarks() []byte                    { return d.marks }
func (d *fakeDisk) KeepPeerMarks(marks []byte)           { d.marks = marks }
func (d *fakeDisk) Inspect() DiskState                   { return d.state }
func (d *fakeDisk) WriteOff([]topology.ShardID)          {}
func (d *fakeDisk) Earmark(int)                          {}
func (d *fakeDisk) Reclaim() error                       { return nil }
func (d *fakeDisk) Renew() (topology.Incarnation, error) { return 99, nil }

func finishJobs(out *Effects) {
	for ; len(out.Jobs) > 0; out.Jobs = out.Jobs[1:] {
		out.Jobs[0].Run()
		out.Jobs[0].then()
	}
}

func newTestRegistrar(disk *fakeDisk) *registrar {
	out := &Effects{Outbox: *newOutbox()}
	g := new(newRegistrar(&Config{Cluster: "c", Self: n1}, disk, new(asker), new(newJobs(out, 0)), newNeighbors(n1), out))
	g.load(g.plan())
	return g
}

func (g *registrar) plan() *generation.Plan       { return generation.Upgraded(g.cfg.cluster(), 0) }
func (g *registrar) founding() *registry.Registry { return g.plan().Registry }

// amending returns an amender whose last read covers some changes.
func (g *registrar) amending(routes *router, done func(error), changes ...registry.Change) *amender {
	a := &amender{registrar: g, router: routes, covered: len(changes)}
	for _, c := range changes {
		a.queue = append(a.queue, amendment{c, g.asker.now.Add(amendTimeout), done})
	}
	return a
}

func atPosition(position uint64) []byte {
	return (&registry.Registry{Cluster: "c", Stamp: registry.Stamp{Position: position}}).Encode()
}

// answer gives the registrar's open requests one answer, and lets some time pass.
func (g *registrar) answer(a call.Answer, then time.Duration) (asked int) {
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
		g.receiveRegistry(atPosition(position))
	}
	if g.out.Registry.Position != 7 || g.saved.Position != 0 {
		t.Errorf("before the disk, tokens are as of %d and placement as of %d", g.out.Registry.Position, g.saved.Position)
	}
	if finishJobs(g.out); g.saved.Position != 7 || newTestRegistrar(disk).saved.Position != 7 {
		t.Errorf("saved %d, and the disk has %s", g.saved.Position, disk.registry)
	}
}

func TestANodeThatLostItsRegistryTrustsNoTokenUntilOthersVouchForIt(t *testing.T) {
	for _, peerHasACopy := range []bool{false, true} {
		disk := &fakeDisk{lost: true}
		var g *registrar
		boot := func() {
			g = newTestRegistrar(disk)
			plan := g.plan()
			plan.Registry.Tokens = []registry.Token{{Name: "first-admin"}}
			g.begin(generation.Saved{Current: plan})
		}
		wantTrust := func(when string, want bool) {
			t.Helper()
			if finishJobs(g.out); len(g.out.Registry.ForTokens().Tokens) > 0 != want {
				t.Fatalf("%s it has the tokens %v, and has saved %q", when, g.out.Registry.ForTokens().Tokens, disk.registry)
			}
		}
		boot()
		g.neighbors.hear(s2, &heartbeat{})                                                  // Its disk is empty.
		g.neighbors.hear(s1, &heartbeat{replicas: []replicaState{{role: shard.Following}}}) // It has lost its registry too.
		g.neighbors.get(s1).generation = 1
		g.tokens.renew(shard.Time{Mono: 1})
		for range 20 {
			g.answer(call.Answer{Code: call.Unavailable}, hearsayAfter)
		}
		if g.gossip(true); !g.current || g.readingLocal {
			t.Fatalf("with no owner, current is %v, and it reads its own replica: %v", g.current, g.readingLocal)
		}
		wantTrust("with no owner", false)
		if peerHasACopy {
			g.receiveRegistry(g.newest.With(registry.Change{}).Encode())
			wantTrust("with the copy of a peer, which may have missed a revocation,", false)
			if boot(); g.saved.Position != 1 {
				t.Fatal("it did not save that copy, which says where the nodes are")
			}
			wantTrust("after a restart", false)
		}
		g.answer(call.Answer{Code: call.NotFound}, confirmGap)
		wantTrust("on the owner's word", true)
		boot()
		wantTrust("after the last restart", true)
	}
}

func TestOnlyPeersThatAreBehindAreOfferedTheRegistry(t *testing.T) {
	g := newTestRegistrar(&fakeDisk{registry: atPosition(5)})
	g.neighbors.hear(s1, &heartbeat{registry: registry.Stamp{Position: 4}})
	g.neighbors.hear(s2, &heartbeat{registry: registry.Stamp{Position: 5}})
	g.neighbors.hear(w1, &heartbeat{}) // Its disk is empty, and it takes no registry before a plan.
	g.neighbors.get(s1).generation, g.neighbors.get(s2).generation = 1, 1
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
		if asked := g.answer(call.Answer{Code: call.NotFound}, confirmGap); asked != 1 || confirmed != want {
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
		g.neighbors.hear(s1, &c.peer)
		for g.begin(generation.Saved{Current: g.plan()}); g.asker.now.Since(0) < 2*hearsayAfter; g.answer(unavailable("no owner"), peers.Beat) {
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
		var market []schema.Record
		for i := range length {
			note := g.founding().Note(registry.Change{Kind: registry.TokenCreated, Token: registry.Token{Name: fmt.Sprint("token-", i)}})
			market = append(market, schema.Record{Position: i + 1, Outcome: schema.Accepted, Note: note})
		}
		got := g.founding()
		g.catchUp(got, reading{}, func(r *registry.Registry, _ uint64, _ error) { got = r })
		for len(g.asker.calls) > 0 {
			req := g.asker.calls[0].Request
			page := market[min(req.After, length):min(req.After+uint64(req.Limit), length)]
			g.answer(call.Answer{Reading: &call.Reading{View: schema.View{Position: length, Records: page}}}, 0)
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
		for range 2 {
			d.renewIfOld(earlier, thisBoot, func(i topology.Incarnation) { renewed += i })
		}
		if finishJobs(&out); renewed != want {
			t.Errorf("%+v gave incarnation %d", earlier, renewed)
		}
	}
}

// noteKey is the key of some change to the registry, and lostRace its record if another change came first.
var (
	noteKey  = schema.Key{Market: schema.NotesMarket, RequestID: "change"}
	lostRace = ledgertest.Pack(schema.Record{Key: noteKey, Outcome: schema.Rejected, Reason: schema.VersionChanged})
)

// Its operator has long since been told that it timed out, and may have done something else instead.
func TestAChangeThatKeepsLosingItsRaceIsGivenUp(t *testing.T) {
	g := newTestRegistrar(new(fakeDisk))
	var outcome error
	g.amending(nil, func(err error) { outcome = err }, registry.Change{Kind: registry.Noted}).write(g.founding(), 1)
	for range 2 * amendTimeout / time.Second {
		g.answer(call.Answer{Record: lostRace, Reading: &call.Reading{View: schema.View{Version: 2}}}, time.Second)
	}
	if outcome == nil || len(g.asker.calls) > 0 {
		t.Errorf("it is still trying after %v", g.asker.now.Since(0))
	}
}

// serve answers the registrar's reads from a market of changes, until it asks no more.
func (g *registrar) serve(market []schema.Record) {
	length := uint64(len(market))
	for len(g.asker.calls) > 0 {
		req := g.asker.calls[0].Request
		page := market[min(req.After, length):min(req.After+uint64(req.Limit), length)]
		g.answer(call.Answer{Reading: &call.Reading{View: schema.View{Position: length, Records: page}}}, 0)
	}
}

// creating returns a market in which each change creates a token. Each name is a letter and the
// epoch of its record, such as "a1". The name "-" is a change that lost its race.
func creating(names string) (market []schema.Record) {
	for i, name := range strings.Fields(names) {
		record := schema.Record{Position: uint64(i + 1), Outcome: schema.Rejected}
		if name != "-" {
			record.Outcome, record.Epoch = schema.Accepted, topology.Epoch(name[1]-'0')
			record.Note = registry.Founding("c", nil).Note(registry.Change{Kind: registry.TokenCreated, Token: registry.Token{Name: name}})
		}
		market = append(market, record)
	}
	return market
}

func tokensIn(r *registry.Registry) string {
	var names []string
	for _, token := range r.Tokens {
		names = append(names, token.Name)
	}
	return strings.Join(names, " ")
}

func TestAConfirmationGoesOnFromTheNodesCopy(t *testing.T) {
	for market, want := range map[string]string{
		"a1 b1":         "a1 b1",
		"a1 b1 - c1 d2": "a1 b1 c1 d2",
	} {
		g := newTestRegistrar(new(fakeDisk))
		for _, market := range []string{"a1 b1", market} {
			g.confirm(func(error) {})
			g.serve(creating(market))
			finishJobs(g.out)
			g.answer(call.Answer{}, confirmGap)
		}
		if got := tokensIn(g.out.Registry.Registry); got != want {
			t.Errorf("the market %q gave the tokens %q", market, got)
		}
	}
}

func TestAChangeThatCannotBeReadIsNotSkipped(t *testing.T) {
	g, market := newTestRegistrar(new(fakeDisk)), creating("a1 b1 c1")
	market[1].Note = "from a newer release"
	var outcome error
	g.confirm(func(err error) { outcome = err })
	g.serve(market)
	if g.answer(call.Answer{}, confirmGap); outcome == nil || g.newest.Position != 0 {
		t.Errorf("it was confirmed with %v, as of position %d", outcome, g.newest.Position)
	}
}

func TestANodeReadsChangesFromItsOwnReplicaOneReadAtATime(t *testing.T) {
	g := newTestRegistrar(new(fakeDisk))
	if g.gossip(false); len(g.asker.calls) > 0 {
		t.Fatal("it read a replica that it does not have")
	}
	g.gossip(true)
	g.answer(unavailable("mending"), 0)
	for read, market := range []string{"a1", "a1 b1"} {
		g.gossip(true)
		g.gossip(true)
		if calls := g.asker.calls; len(calls) != 1 || !calls[0].Request.Local || calls[0].Request.After != uint64(read) {
			t.Fatalf("with %d changes read, it asked for %+v", read, calls)
		}
		if g.serve(creating(market)); tokensIn(g.newest) != market {
			t.Errorf("the market %q gave the tokens %q", market, tokensIn(g.newest))
		}
	}
}

func TestTheRegistryIsSavedOneVersionAtATimeAndAGarbledOneNever(t *testing.T) {
	g := newTestRegistrar(new(fakeDisk))
	for _, encoded := range [][]byte{[]byte("garbled"), atPosition(1), atPosition(2), atPosition(3)} {
		g.receiveRegistry(encoded)
	}
	if len(g.out.Jobs) != 1 {
		t.Errorf("%d saves were begun", len(g.out.Jobs))
	}
}

func TestHistoryStopsAtItsLimit(t *testing.T) {
	n := &Node{registrar: *newTestRegistrar(new(fakeDisk))}
	var got []string
	n.History(1, 2, func(entries []registry.Entry, _ error) {
		for _, e := range entries {
			got = append(got, e.Changes[0].Token.Name)
		}
	})
	if n.registrar.serve(creating("a1 b1 - c1 d1")); fmt.Sprint(got) != "[b1 c1]" {
		t.Errorf("got %v", got)
	}
}

func TestHistoryAfterTheLargestPositionsIsEmpty(t *testing.T) {
	n := &Node{registrar: *newTestRegistrar(new(fakeDisk))}
	ended := false
	n.History(math.MaxUint64-99, 2, func(entries []registry.Entry, err error) { ended = len(entries) == 0 && err == nil })
	if n.registrar.answer(call.Answer{Reading: &call.Reading{View: schema.View{Position: 5}}}, 0); !ended {
		t.Errorf("it went on to ask %+v", n.registrar.asker.takeCalls())
	}
}

// Otherwise a token could work at another node after its revocation had been acknowledged.
func TestAChangeIsAcknowledgedOnceThePeersHaveItOrHaveHadTime(t *testing.T) {
	for peerHasItAt, want := range map[time.Duration]time.Duration{100 * time.Millisecond: 100 * time.Millisecond, time.Hour: spreadTimeout} {
		g, done := newTestRegistrar(new(fakeDisk)), false
		g.neighbors.hear(s1, new(heartbeat))
		changed := after(g.founding(), registry.Noted, 0)
		g.spread(changed, func(error) { done = true })
		for ; !done && g.asker.now.Since(0) < time.Minute; g.answer(call.Answer{}, tickEvery) {
			if g.asker.now.Since(0) >= peerHasItAt {
				g.neighbors.hear(s1, &heartbeat{registry: changed.Stamp})
			}
		}
		if took := g.asker.now.Since(0); took < want || took > want+2*tickEvery || g.newest != changed {
			t.Errorf("it took %v, want %v; the node itself is at position %d", took, want, g.newest.Position)
		}
	}
}

func TestAChangeIsNotWrittenUnlessItPassesItsCheck(t *testing.T) {
	p := newPlanner()
	drained := after(p.founding(), registry.NodeDrained, n1)
	p.under(drained, owning(false))
	for name, change := range map[string]registry.Change{
		"the registry's own rule": {Kind: registry.NodeDrained, Node: registry.Node{ID: s3}},
		"a shard has yet to move": {Kind: registry.NodeRemoved, Node: registry.Node{ID: n1}},
	} {
		g := newTestRegistrar(new(fakeDisk))
		g.cfg = p.cfg
		var outcome error
		g.amending(&p.router, func(err error) { outcome = err }, change).write(drained, 1)
		if !errors.Is(outcome, registry.ErrRefused) || len(g.asker.calls) > 0 {
			t.Errorf("%s: got %v", name, outcome)
		}
	}
}

func TestAChangeThatLosesOneRaceIsCheckedAndWrittenAgain(t *testing.T) {
	g := newTestRegistrar(new(fakeDisk))
	g.amending(nil, func(err error) { t.Errorf("it ended with %v", err) }, registry.Change{Kind: registry.Noted}).write(g.founding(), 1)
	g.answer(call.Answer{Record: lostRace}, 0)
	g.answer(call.Answer{Reading: &call.Reading{View: schema.View{Version: 2}}}, 0)
	if calls := g.asker.calls; len(calls) != 1 || calls[0].Request.MarketVersion != 2 {
		t.Errorf("it went on with %+v", calls)
	}
}

func TestQueuedChangesShareAReadUnlessTheyCameAfterIt(t *testing.T) {
	g, noted := newTestRegistrar(new(fakeDisk)), registry.Change{Kind: registry.Noted, Detail: strings.Repeat("x", schema.MaxNote/2)} // No two share a record.
	a := g.amending(nil, func(error) {}, noted, noted)
	a.write(g.founding(), 1)
	a.queue = append(a.queue, a.queue[0])
	for version := uint64(1); version <= 2; version++ {
		calls := g.asker.calls
		if len(calls) != 1 || calls[0].Request.MarketVersion != version {
			t.Fatalf("at version %d it asks %+v", version, calls)
		}
		made := schema.Record{Key: noteKey, Position: version + 1, Version: version + 1, Outcome: schema.Accepted, Note: calls[0].Request.Note}
		g.answer(call.Answer{Record: ledgertest.Pack(made)}, 0)
	}
	if calls := g.asker.calls; len(calls) != 1 || calls[0].Request.Op != schema.Read {
		t.Errorf("for the latecomer it asks %+v", calls)
	}
}

// A node that wakes may find a stale attempt in its queue just behind the change that outdates it.
func TestAStaleAttemptSharesNoRecordWithTheChangeThatOutdatesIt(t *testing.T) {
	g := newTestRegistrar(new(fakeDisk))
	later := registry.Change{Kind: registry.RegionReturned, Region: topology.North, IfAt: new(uint64(0))}
	stale := registry.Change{Kind: registry.RegionEmptied, Region: topology.North, IfAt: new(uint64(0))}
	r := g.founding()
	var outcome error
	g.amending(nil, func(err error) { outcome = cmp.Or(outcome, err) }, later, stale).write(r, 1)
	made := schema.Record{Key: noteKey, Position: 2, Version: 2, Outcome: schema.Accepted, Note: g.asker.calls[0].Request.Note}
	g.answer(call.Answer{Record: ledgertest.Pack(made)}, 0)
	if !errors.Is(outcome, registry.ErrRefused) || g.newest.Emptied == topology.North {
		t.Errorf("the stale attempt got %v, and the region that is emptied is %v", outcome, g.newest.Emptied)
	}
}

func onNode(kind registry.Kind, id topology.NodeID) registry.Change {
	return registry.Change{Kind: kind, Node: registry.Node{ID: id, PeerAddress: id.String() + ":7501"}}
}

func TestEachChangeInABatchIsCheckedAfterThoseBeforeIt(t *testing.T) {
	p := newPlanner()
	founding := p.founding()
	drained := after(founding, registry.NodeDrained, n1)
	p.under(drained, owning(true))
	for name, c := range map[string]struct {
		from    *registry.Registry
		changes []registry.Change // The last must be refused.
	}{
		"two drains would leave a region no node": {founding, []registry.Change{onNode(registry.NodeDrained, n1), onNode(registry.NodeDrained, n2)}},
		"the shards left under an earlier drain": {
			drained, []registry.Change{onNode(registry.NodeAdded, n1), onNode(registry.NodeDrained, n1), onNode(registry.NodeRemoved, n1)},
		},
	} {
		g := newTestRegistrar(new(fakeDisk))
		g.cfg = p.cfg
		passed, verdicts := g.amending(&p.router, nil, c.changes...).batch(c.from)
		if last := len(c.changes) - 1; len(passed) != last || !errors.Is(verdicts[last], registry.ErrRefused) {
			t.Errorf("%s: got %v", name, verdicts)
		}
	}
}

func TestABatchThatMayHaveBeenWrittenFailsWholeAndLeavesOutLatecomers(t *testing.T) {
	g, noted := newTestRegistrar(new(fakeDisk)), registry.Change{Kind: registry.Noted}
	failed := 0
	a := g.amending(nil, func(error) { failed++ }, noted, noted)
	a.queue = append(a.queue, amendment{noted, g.asker.now.Add(time.Hour), nil})
	a.queue[1].deadline = a.queue[2].deadline
	a.write(g.founding(), 1)
	if got, want := g.asker.calls[0].Request.Note, g.founding().Note(noted, noted); got != want {
		t.Errorf("it writes %s, want %s", got, want)
	}
	for failed == 0 {
		g.answer(unavailable("no owner"), time.Second)
	}
	if failed != 2 {
		t.Errorf("%d of the 2 changes in doubt have failed, and the rest would be written again", failed)
	}
}

func TestABatchFromAnotherClusterChangesNothing(t *testing.T) {
	token := func(name string) registry.Change {
		return registry.Change{Kind: registry.TokenCreated, Token: registry.Token{Name: name}}
	}
	record := schema.Record{Outcome: schema.Accepted, Note: registry.Founding("old", nil).Note(token("a"), token("b"))}
	entry, _, _ := registry.EntryOf(&record)
	for cluster, want := range map[string]string{"old": "a b", "restored": ""} {
		if got := tokensIn(registry.Founding(cluster, nil).After(entry)); got != want {
			t.Errorf("the %s cluster has the tokens %q", cluster, got)
		}
	}
}

// What it has read belongs on the plan's registry. It would be dropped, and yet renew the lease on the plan's first tokens.
func TestAReadBegunOnAnEmptyDiskConfirmsNothing(t *testing.T) {
	g := newTestRegistrar(new(fakeDisk))
	var outcomes []error
	g.confirm(func(err error) { outcomes = append(outcomes, err) })
	g.load(generation.Found(g.cfg.cluster(), nil, generation.Occasion{}))
	g.answer(call.Answer{Reading: new(call.Reading)}, confirmGap)
	if len(outcomes) != 1 || outcomes[0] == nil {
		t.Errorf("got %v", outcomes)
	}
}
