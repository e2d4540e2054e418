package node

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// longLog is a registry's market whose owner needs a second for each page. To read it all takes twice amendTimeout.
type longLog struct {
	*Node
	epoch   topology.Epoch
	records []ledger.Record
}

const longLogLength = 2 * changesPerRead * int(amendTimeout/time.Second)

// newLongLog returns a node that has just started, with a copy of all of it.
func newLongLog(inForce protocol.Version) *longLog {
	l := &longLog{Node: &Node{registrar: *newTestRegistrar(new(fakeDisk))}, epoch: 1}
	g := &l.registrar
	l.cfg = g.cfg
	l.cfg.ShardsPerRegion = 1
	l.cfg.FirstProtocol = inForce
	l.neighbors = *g.neighbors
	l.amender = amender{registrar: g, router: &router{routes: make([]route, l.cfg.slotOfMarket(registry.Market)+1)}}
	l.fillTo(longLogLength)
	g.newest = l.sum()
	g.saved = g.newest
	return l
}

func (l *longLog) add(note string) ledger.Record {
	position := uint64(len(l.records) + 1)
	l.records = append(l.records, ledger.Record{Position: position, Version: position, Epoch: l.epoch, Outcome: ledger.Accepted, Note: note})
	return l.records[position-1]
}

func (l *longLog) note(c registry.Change) { l.add(l.registrar.founding().Note(c)) }

func (l *longLog) fillTo(length int) {
	for len(l.records) < length {
		l.note(registry.Change{Kind: registry.Noted})
	}
}

func (l *longLog) recoverTo(length int) {
	l.records = l.records[:length]
	l.epoch = (l.epoch.Era() + 1<<20).Start()
}

func (l *longLog) sum() *registry.Registry {
	r := l.registrar.founding()
	for i := range l.records {
		entry, _, _ := registry.EntryOf(&l.records[i])
		r = r.After(entry)
	}
	return r
}

// step answers the calls that are open.
func (l *longLog) step() {
	g := &l.registrar
	took := tickEvery
	for _, c := range g.asker.takeCalls() {
		var a shard.Answer
		switch length := uint64(len(l.records)); {
		case c.Request.Op == ledger.Read:
			page := l.records[min(c.Request.After, length):min(c.Request.After+uint64(c.Request.Limit), length)]
			a.Reading = &shard.Reading{Epoch: l.epoch, View: ledger.View{Position: length, Version: length, Records: page}}
			took = time.Second
		case c.Request.MarketVersion == length:
			a.Record = l.add(c.Request.Note)
		}
		c.Caller.Answer(c.Tag, &a)
	}
	g.asker.now = g.asker.now.Add(took)
	l.now.Mono = g.asker.now
	g.asker.fireTimers()
	finishJobs(g.out)
}

func (l *longLog) runUntil(t *testing.T, done func() bool) {
	t.Helper()
	for limit := l.now.Mono.Add(30 * amendTimeout); !done(); l.step() {
		if l.now.Mono > limit {
			t.Fatal("it never ends")
		}
	}
}

func (l *longLog) amend(t *testing.T) error {
	t.Helper()
	var outcomes []error
	l.Amend(registry.Change{Kind: registry.Noted}, func(err error) { outcomes = append(outcomes, err) })
	l.runUntil(t, func() bool { return len(outcomes) > 0 })
	return outcomes[0]
}

func TestAChangeIsMadeHoweverLongTheLogIs(t *testing.T) {
	l := newLongLog(protocol.Newest)
	for range 2 {
		if err := l.amend(t); err != nil {
			t.Fatal(err)
		}
		l.fillTo(len(l.records) + longLogLength) // Other nodes make these.
		l.registrar.adopt(l.sum())
		finishJobs(l.registrar.out)
	}
}

func TestACopyThatAnOlderReleaseMayHaveMadeIsNotBuiltOn(t *testing.T) {
	l := newLongLog(protocol.Oldest)
	l.registrar.saved.Tombstones = []uint64{7}
	if l.amend(t) == nil || l.amend(t) != nil || len(l.registrar.newest.Tombstones) > 0 {
		t.Errorf("want one slow read, and then a change to the log's own sum; got %+v", l.registrar.newest)
	}
}

// The node added the raising of the protocol to a copy that the older release had left.
func TestACopyThatCameThroughAnOlderReleaseIsNotBuiltOn(t *testing.T) {
	l := newLongLog(protocol.Newest)
	l.registrar.saved.Tombstones, l.registrar.saved.Unabridged = []uint64{7}, false
	if l.amend(t) == nil || l.amend(t) != nil || len(l.registrar.newest.Tombstones) > 0 {
		t.Errorf("want one slow read, and then a change to the log's own sum; got %+v", l.registrar.newest)
	}
}

func TestAChangeFindsThatARecoveryGaveUpWhereItLastRead(t *testing.T) {
	for _, length := range []int{longLogLength / 2, longLogLength + 1, 2 * longLogLength} {
		l := newLongLog(protocol.Newest)
		l.note(registry.Change{Kind: registry.TokenCreated, Token: registry.Token{Name: "lost"}})
		if err := l.amend(t); err != nil {
			t.Fatal(err)
		}
		l.recoverTo(longLogLength/2 - 1)
		l.note(registry.Change{Kind: registry.TokenCreated, Token: registry.Token{Name: "later"}})
		l.fillTo(length)
		l.amend(t) // This may have to read the whole log.
		if err := l.amend(t); err != nil {
			t.Errorf("with %d records, a second try fails: %v", length, err)
		}
		if got := tokensIn(l.registrar.newest); got != "later" {
			t.Errorf("with %d records, the tokens are %q", length, got)
		}
	}
}

func TestARecoveryWritesItsNoteHoweverLongTheLogIs(t *testing.T) {
	l := newLongLog(protocol.Newest)
	g := &l.registrar
	l.note(registry.Change{Kind: registry.RegionEmptied, Region: topology.South})
	g.adopt(l.sum())
	l.recoverTo(longLogLength - 5)
	l.keepCopies(lease.Permission{AcceptLoss: true, Without: []topology.NodeID{s1}})
	l.runUntil(t, func() bool { return !g.merging })
	if sum := l.sum(); sum.Emptied != topology.South || !g.recorded || g.noteStuck {
		t.Errorf("the log has emptied %v; recorded %v, stuck %v", sum.Emptied, g.recorded, g.noteStuck)
	}
}

func TestANodeFindsTheNoteThatGaveItUpBehindWhereItLastRead(t *testing.T) {
	l := newLongLog(protocol.Newest)
	g := &l.registrar
	l.recoverTo(longLogLength / 2)
	l.note(registry.Change{Kind: registry.Noted, Without: []topology.NodeID{n1}})
	l.fillTo(longLogLength)
	l.amend(t) // It reads the whole log, too slowly to take its copy.
	l.keepCopies(lease.Permission{AcceptLoss: true, Without: []topology.NodeID{s1}})
	l.runUntil(t, func() bool { return !g.merging })
	if len(l.records) != longLogLength {
		t.Errorf("it went on to write %s", l.records[longLogLength].Note)
	}
}

func TestPagesFromBothSidesOfARecoveryAreNotAddedUp(t *testing.T) {
	l := newLongLog(protocol.Newest)
	var outcomes []error
	l.registrar.catchUp(l.registrar.founding(), reading{}, func(_ *registry.Registry, _ uint64, err error) { outcomes = append(outcomes, err) })
	l.step()
	l.recoverTo(1)
	l.fillTo(longLogLength)
	if l.runUntil(t, func() bool { return len(outcomes) > 0 }); outcomes[0] == nil {
		t.Error("it made one registry of two logs")
	}
}
