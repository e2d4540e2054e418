package index

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

func TestANewKeyOnAnOldClosedMarketNeedsNoStore(t *testing.T) {
	if knownissue.StillFails(t, "new-keys-on-old-markets-need-a-store", `bet1.* was not decided: .*the store is down`) {
		return
	}
	o := newThinOwner(t, nil)
	o.send(opening("m"), betOn("m", 0), closing("m"))
	o.age()
	o.down = allEntries
	o.send(betOn("m", 1))
}

// allEvicted is a log of which neither memory nor a store gives any entry.
type allEvicted struct{}

func (allEvicted) Cached(uint64) (topology.Epoch, []byte, bool) { return 0, nil, false }
func (allEvicted) Read(uint64) (topology.Epoch, []byte, error)  { return 0, nil, errDown }

func TestABetOnAnOldCappedMarketNeedsNoStore(t *testing.T) {
	if knownissue.StillFails(t, "new-keys-on-old-markets-need-a-store", `bet1.* was not decided: .*the store is down`) {
		return
	}
	o, capped := newThinOwner(t, nil), opening("m")
	capped.Rules.MaxLiability = 1000
	o.send(capped, betOn("m", 0))
	o.thin()
	var err error
	x := o.open()
	x.source.log = o
	o.ledger, err = ledger.Load(x, allEvicted{})
	must(t, err)
	o.draft = o.ledger.BeginDraft(2)
	o.send(betOn("m", 1))
}

func TestRotInAThinRunsFooterCostsNoReplayOfTheArchive(t *testing.T) {
	if knownissue.StillFails(t, "a-thin-run-is-mended-from-the-archive", "it replays from entry 0") {
		return
	}
	o := newThinOwner(t, nil)
	o.send(opening("m"), betOn("m", 0), closing("m"))
	o.age()
	thin := o.store.shards[0].runs[0]
	must(t, o.fs.FlipBit(thin.path, int64(thin.footerAt())+9, 0))
	if o.restart(); o.bootedAt < thin.last {
		t.Errorf("for one bad bit, it replays from entry %d", o.bootedAt)
	}
}
