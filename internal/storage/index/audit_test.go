package index

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// auditThrough checks a view of the owner's index against all of its log.
func (o *thinOwner) auditThrough(view ledger.IndexReader) error {
	x := o.store.shards[0]
	states, err := x.statesThrough(x.saved)
	must(o.t, err)
	audit, err := ledger.NewAudit(view, x.salt, o.tuning.IgnoredHashBits, states)
	for entry := uint64(1); entry <= x.saved && err == nil; entry++ {
		err = audit.Check(entry, ledgertest.Epoch, o.Log[entry-1])
	}
	return err
}

// A false alarm would stop a shard for good.
func TestASoundIndexPassesItsAudit(t *testing.T) {
	for seed := range uint64(8) {
		o, random := newThinOwner(t, nil), rand.New(rand.NewPCG(seed, 1))
		bets := []ledger.Key{betOn("m", 0).Key}
		for i := range 400 {
			req := ledgertest.RandomRequest(random, o.now)
			switch {
			case i%20 == 0:
				o.send(deposit(i), credit(uint64(i+1)))
			case i%3 == 0:
				req = ledgertest.Sequel(random, bets)
			case req.Op == ledger.Place:
				bets = append(bets, req.Key)
			}
			_, _, err := o.try(req)
			if must(t, err); i%100 == 50 && seed%2 == 0 {
				o.thin()
			} else if i%100 == 99 {
				o.forget()
				must(t, o.auditThrough(o.store.shards[0]))
			}
		}
	}
}

// spoiledView hides the answer to one question, as a joined run might.
type spoiledView struct {
	ledger.IndexReader
	hidden int // Counts down over the questions for links.
	noRows bool
}

func (v *spoiledView) Links(tag ledger.Tag, within ledger.Span, visit func(ledger.Link) bool) error {
	if v.hidden--; v.hidden == 0 {
		return nil
	}
	return v.IndexReader.Links(tag, within, visit)
}

func (v *spoiledView) Rows(hash uint64, id string, within ledger.Span, visit func([]byte) bool) error {
	if v.noRows {
		return nil
	}
	return v.IndexReader.Rows(hash, id, within, visit)
}

func TestAnAuditFindsALostLinkRowOrPointer(t *testing.T) {
	for _, forget := range []func(*thinOwner){(*thinOwner).forget, (*thinOwner).age} {
		o, capped := newThinOwner(t, nil), opening("live")
		capped.Rules.MaxLiability = 1000
		o.send(capped, betOn("live", 0), releaseOf(betOn("live", 0), "r", 4), deposit(0), opening("old"), closing("old"))
		forget(o)
		const links = 4 + 2 + 1 // Of keys, totals and a remainder.
		for hidden := range links + 1 {
			if err := o.auditThrough(&spoiledView{o.store.shards[0], hidden, hidden == 0}); !errors.Is(err, ledger.ErrBadIndex) {
				t.Errorf("without link %d, or for zero without rows, the audit says %v", hidden, err)
			}
		}
	}
}

func TestAKeptIndexThatLacksAKeyOfTheLostEntryIsNotUsed(t *testing.T) {
	if knownissue.StillFails(t, "a-kept-index-may-lack-a-lost-key", "it restored entry 20") {
		return
	}
	o, other := newOldOwner(t), newThinOwner(t, nil)
	other.send(betOn("m", 99))
	o.Log[14] = other.Log[0]
	(&oldStores{thinOwner: o, lacking: []uint64{15}, answer: true}).upgrade(0)
}
