package index

import (
	"errors"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

func TestANewKeyOnAnOldClosedMarketNeedsNoStore(t *testing.T) {
	known := knownissue.Open(t, "new-keys-on-old-markets-need-a-store")
	o := newThinOwner(t, nil)
	o.send(opening("m"), betOn("m", 0), closing("m"))
	o.age()
	o.down = allEntries
	o.missForWantOfAStore(known, betOn("m", 1))
}

// allEvicted is a log of which neither memory nor a store gives any entry.
type allEvicted struct{}

func (allEvicted) Cached(uint64) (topology.Epoch, []byte, bool) { return 0, nil, false }
func (allEvicted) Read(uint64) (topology.Epoch, []byte, error)  { return 0, nil, errDown }

func TestABetOnAnOldCappedMarketNeedsNoStore(t *testing.T) {
	known := knownissue.Open(t, "new-keys-on-old-markets-need-a-store")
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
	o.missForWantOfAStore(known, betOn("m", 1))
}

func TestAReleaseUnderALossLimitNeedsNoStore(t *testing.T) {
	known := knownissue.Open(t, "a-release-under-a-loss-limit-needs-a-store")
	o, money, limit, bet := newThinOwner(t, nil), deposit(0), deposit(1), betOn("m", 0)
	money.Amount, bet.Market, bet.Account = 100, "south.m", money.Account
	limit.Op, limit.Amount, limit.LimitTerms = schema.SetAccountLimit, 50, schema.LimitTerms{LimitKind: schema.LossLimit, LimitPeriod: schema.Monthly}
	o.send(money, limit)
	debit := bet.DebitRequest(credit(1).Heard.Stamp)
	o.draft.Decide(&debit, o.now)
	o.commit()
	o.draft.Close(&debit.Key, schema.Verdict{Outcome: schema.Accepted, Stamp: credit(2).Heard.Stamp}, o.now)
	o.commit()
	o.age()
	o.down = allEntries
	release := credit(3)
	release.Tagged, release.BetRequestID, release.ReleaseCause = schema.KindReleaseCredit, bet.RequestID, schema.Cancelled
	o.missForWantOfAStore(known, release)
	o.down = ledger.Span{}
	o.send(release)
}

func (o *thinOwner) missForWantOfAStore(known *knownissue.Issue, req schema.Request) {
	if _, isNew, err := o.try(req); !isNew || err != nil {
		known.Miss(errors.Is(err, errDown), "%+v was not decided: %v", req.Key, err)
	}
}

func TestRotInAThinRunsFooterCostsNoReplayOfTheArchive(t *testing.T) {
	known := knownissue.Open(t, "a-thin-run-is-mended-from-the-archive")
	o := newThinOwner(t, nil)
	o.send(opening("m"), betOn("m", 0), closing("m"))
	o.age()
	thin := o.store.shards[0].runs[0]
	must(t, o.fs.FlipBit(thin.path, int64(thin.footerAt())+9, 0))
	if o.restart(); o.bootedAt < thin.last {
		known.Miss(true, "for one bad bit, it replays from entry %d", o.bootedAt)
	}
}
