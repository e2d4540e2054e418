package index

import (
	"fmt"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// decideBlindly adds to the log what an owner decides whose index has hidden every market from it.
func (o *thinOwner) decideBlindly(between func(), requests ...schema.Request) (records []schema.Record) {
	blind := newThinOwner(o.t, nil)
	for i, req := range requests {
		records = append(records, blind.send(req))
		o.ledger.DropDraft()
		o.Log = append(o.Log, blind.Log[i])
		must(o.t, o.ledger.Apply(uint64(len(o.Log)), ledgertest.Epoch, blind.Log[i], nil))
		o.draft = o.ledger.BeginDraft(2)
		between()
	}
	return records
}

// forget leaves no closed market in memory.
func (o *thinOwner) forget() {
	o.rest()
	must(o.t, o.ledger.CheckpointPast(o.ledger.Applied()))
	o.rest()
	o.restart()
}

var waysToForget = map[string]func(*thinOwner){"memory": (*thinOwner).rest, "rows": (*thinOwner).forget, "volumes": (*thinOwner).age}

func TestALogWithStraysGivesTheOriginalRecords(t *testing.T) {
	for first, before := range waysToForget {
		for second, after := range waysToForget {
			for _, strays := range []int{2, 6} { // The market has four records of its own.
				t.Run(fmt.Sprint(first, "-", second, "-", strays), func(t *testing.T) {
					o := newThinOwner(t, func(t *Tuning) { t.MarketCacheBytes = 1 << 20 })
					want := []schema.Record{o.send(opening("m"), betOn("m", 0)), o.send(betOn("m", 1))}
					o.send(closing("m"))
					before(o)
					var requests []schema.Request
					for i := range strays {
						requests = append(requests, betOn("m", 1+i))
					}
					want = append(want, o.decideBlindly(func() { after(o) }, requests...)[1:]...)
					o.retry(betOn("m", 0), want[0])
					if rec := o.send(releaseOf(betOn("m", 0), "r", 4)); rec.Outcome != schema.Accepted || int(rec.Position) != max(4, strays)+1 {
						t.Errorf("a release got %+v", rec)
					}
					o.forget()
					follower := newThinOwner(t, func(t *Tuning) { t.CheckpointWork = 1 + 20*strays })
					follower.Log = o.Log
					follower.restart()
					follower.forget()
					for _, replica := range []*thinOwner{o, follower} {
						for i, rec := range want {
							replica.retry(betOn("m", i), rec)
						}
						view, err := ledgertest.Read(replica.ledger, "north.m", 0, 100)
						if err != nil || view.Status != schema.Closed || view.Escrow != 16 {
							t.Errorf("the market has status %d and escrow %d, with error %v", view.Status, view.Escrow, err)
						}
					}
				})
			}
		}
	}
}

func TestAMarketThatWasOpenedAgainGivesItsFirstRecords(t *testing.T) {
	for first, before := range waysToForget {
		for second, after := range waysToForget {
			for _, bets := range []int{3, 60} { // Only the larger market keeps its row.
				for _, asked := range []bool{false, true} { // While it is open.
					t.Run(fmt.Sprint(first, "-", second, "-", bets, "-", asked), func(t *testing.T) {
						o := newThinOwner(t, func(t *Tuning) { t.MarketCacheBytes = 1 << 20 })
						o.send(opening("m"))
						want := map[int]schema.Record{}
						for i := range bets {
							want[i] = o.send(betOn("m", i))
						}
						retryAll := func() {
							for _, i := range []int{2, 1, 0, -1} {
								o.retry(betOn("m", i), want[i])
							}
						}
						o.send(closing("m"))
						before(o)
						again, left := closing("m"), 5
						again.RequestID = "again"
						o.decideBlindly(func() {
							if left--; left > 1 {
								return
							}
							must(t, ledger.Scan(ledgertest.Epoch, o.Log[len(o.Log)-1], func(rec *schema.Record) {
								if rec.Account != "" {
									want[-1] = *rec
								}
							}))
							for range 20 { // The newest entries are answered from memory.
								o.commit()
							}
							if after(o); asked {
								retryAll()
							}
						}, betOn("m", 1), opening("m"), betOn("m", 2), betOn("m", -1), again)
						for range 40 {
							o.thin()
						}
						o.restart()
						retryAll()
					})
				}
			}
		}
	}
}

// Here a sound owner decides the second close, and nothing is asked until it has.
func TestAMarketThatWasOpenedAgainKeepsBothItsSetsOfKeys(t *testing.T) {
	for name, forget := range waysToForget {
		t.Run(name, func(t *testing.T) {
			o := newThinOwner(t, func(t *Tuning) { t.MarketCacheBytes = 1 << 20 })
			older := o.send(opening("m"), betOn("m", 0))
			o.send(closing("m"))
			forget(o)
			newer := o.decideBlindly(o.rest, opening("m"), betOn("m", 1))[1]
			again := closing("m")
			again.RequestID = "again"
			o.send(again)
			for _, step := range []func(){o.forget, o.age} {
				step()
				o.retry(betOn("m", 0), older)
				o.retry(betOn("m", 1), newer)
			}
		})
	}
}

func TestAMarketThatIsOpenAgainKnowsItsEarlierKeys(t *testing.T) {
	for _, before := range waysToForget {
		for _, after := range waysToForget {
			o := newThinOwner(t, nil)
			first := o.send(opening("m"), betOn("m", 1), betOn("m", 0))
			o.send(closing("m"))
			o.forget()
			before(o)
			o.decideBlindly(func() { after(o) }, opening("m"))
			o.retry(betOn("m", 0), first)
		}
	}
}

func TestASecondRecordInMemoryIsNoAnswer(t *testing.T) {
	for name, forget := range waysToForget {
		t.Run(name, func(t *testing.T) {
			o := newThinOwner(t, func(t *Tuning) { t.MarketCacheBytes, t.CheckpointWork = 1<<20, 1<<12 })
			first := o.send(opening("m"), betOn("m", 0))
			o.send(closing("m"))
			forget(o)
			o.decideBlindly(o.rest, betOn("m", 0))
			o.ledger.DoubtThrough(o.ledger.Applied())
			for range 3 { // The first retry brings the market into memory.
				o.retry(betOn("m", 0), first)
			}
			o.forget()
			o.retry(betOn("m", 0), first)
		})
	}
}

func TestADepositThatWasMadeTwiceGivesItsFirstRecord(t *testing.T) {
	for _, before := range waysToForget {
		for _, after := range waysToForget {
			o, req := newThinOwner(t, func(t *Tuning) { t.CheckpointWork = 1 << 12 }), deposit(0)
			first := o.send(req)
			before(o)
			o.draft.Decide(&req, o.now) // As an owner does whose index has lost the link.
			o.commit()
			after(o)
			o.ledger.DoubtThrough(o.ledger.Applied())
			o.retry(req, first)
		}
	}
}
