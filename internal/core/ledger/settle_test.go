package ledger_test

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

func later(op schema.Op, id string) schema.Request {
	return schema.Request{Op: op, Key: schema.Key{Market: final, Account: "ana", RequestID: id, Tagged: op.Tag()}}
}

func cancel(id, bet string) schema.Request {
	req := later(schema.Cancel, id)
	req.BetRequestID = bet
	return req
}

func release(id, bet string, amount int64) schema.Request {
	req := later(schema.Release, id)
	req.BetRequestID, req.Amount, req.ReleaseCause = bet, amount, schema.Void
	return req
}

func void(id, bet string) schema.Request {
	req := release(id, bet, 0)
	req.WholeMarket = true
	return req
}

func payout(id string, amount int64) schema.Request {
	req := later(schema.PayOut, id)
	req.Amount = amount
	return req
}

func amend(id string, version uint64, set schema.RuleSet, to schema.Rules) schema.Request {
	return schema.Request{Op: schema.Amend, Key: schema.Key{Market: final, RequestID: id}, MarketVersion: version, Amends: set, Rules: to}
}

func remove(id string, version uint64, selections ...uint32) schema.Request {
	return amend(id, version, schema.RuleRemoved, schema.Rules{Removed: schema.SelectionsOf(selections...)})
}

// laterKinds returns a batch with each shape of record that format 5 added.
func laterKinds() []byte {
	suspended := create
	suspended.Status = schema.Suspended
	return laterKindsAfter(suspended)
}

func laterKindsAfter(creation schema.Request) []byte {
	bet := place("a", 60)
	bet.Ref, bet.MarketVersion, bet.NotAfter = "slip:7", 2, 1_800_000_000_500_000
	return seal(newReplica().BeginDraft(2), creation, reopen("o", 1), bet, cancel("a", "a"), cancel("c", "none"), release("a", "a", 10),
		release("r", "a", 51), payout("a", 5), payout("p", 99), void("v", "a"), remove("x", 2, 3, 2),
		schema.Request{Op: schema.Resolve, Key: schema.Key{Market: final, RequestID: "y"}, OfChange: true})
}

func TestBatchFormat5IsFixed(t *testing.T) {
	const want = "058080e2c4f2a29903170b6e6f7274682e66696e616c0000010100010103000064150b6e6f7274682e66696e616c00016f010202010201270b6e6f7274682e66696e616c03616e61016101030401f4033c3c0f06736c69703a3702bc843d3c180b6e6f7274682e66696e616c4503616e6101610104060161180b6e6f7274682e66696e616c03616e61046e6f6e650305081b0b6e6f7274682e66696e616c4503616e6101632e0608046e6f6e651e0b6e6f7274682e66696e616c4603616e61016101070a01610c0a323208321b0b6e6f7274682e66696e616c4603616e61017232080c01610c3332190b6e6f7274682e66696e616c4703616e61016101090e052d05170b6e6f7274682e66696e616c4703616e610170360a10631b0b6e6f7274682e66696e616c4603616e610176420b1201610f00321e0b6e6f7274682e66696e616c000178010c14050302020000000002020300120b6e6f7274682e66696e616c000179030d16"
	if got := hex.EncodeToString(laterKindsAfter(create)); got != want { // A suspended creation takes format 7.
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

// These are the bytes that f1015449 wrote for laterKinds. Its suspended creation began no stop.
func TestAFormat5BatchWithASuspendedCreationMeansWhatItDid(t *testing.T) {
	stored, _ := hex.DecodeString("058080e2c4f2a29903170b6e6f7274682e66696e616c0000010100020103000064150b6e6f7274682e66696e616c00016f010202010201270b6e6f7274682e66696e616c03616e61016101030401f4033c3c0f06736c69703a3702bc843d3c180b6e6f7274682e66696e616c4503616e6101610104060161180b6e6f7274682e66696e616c03616e61046e6f6e650305081b0b6e6f7274682e66696e616c4503616e6101632e0608046e6f6e651e0b6e6f7274682e66696e616c4603616e61016101070a01610c0a323208321b0b6e6f7274682e66696e616c4603616e61017232080c01610c3332190b6e6f7274682e66696e616c4703616e61016101090e052d05170b6e6f7274682e66696e616c4703616e610170360a10631b0b6e6f7274682e66696e616c4603616e610176420b1201610f00321e0b6e6f7274682e66696e616c000178010c14050302020000000002020300120b6e6f7274682e66696e616c000179030d16")
	recordsOf := func(batch []byte) []schema.Record {
		r := newReplica()
		if err := r.apply(batch); err != nil {
			t.Fatal(err)
		}
		view, err := r.Read(final, 0, 20)
		if err != nil || len(view.Records) != 13 {
			t.Fatalf("got %d records, and the error %v", len(view.Records), err)
		}
		return view.Records
	}
	want := recordsOf(laterKindsAfter(create))
	want[0].Status = schema.Suspended
	if got := recordsOf(stored); !slices.Equal(got, want) {
		t.Errorf("got  %+v\nwant %+v", got, want)
	}
}

func TestTheRulesOfABetsLaterLife(t *testing.T) {
	bet, closing := place("a", 60), setStatus("end", schema.Closed)
	var tooMany []uint32
	for n := range uint32(schema.MaxRemoved) {
		tooMany = append(tooMany, 2+n)
	}
	for name, c := range map[string]struct {
		requests []schema.Request
		want     schema.Reason // Of the last. The others are accepted.
	}{
		"a release makes room under the cap":  {[]schema.Request{bet, release("r", "a", 20), place("b", 60)}, 0},
		"but only so much":                    {[]schema.Request{bet, release("r", "a", 19), place("b", 60)}, schema.OverLiabilityCap},
		"a cancel makes none":                 {[]schema.Request{bet, cancel("c", "a"), place("b", 60)}, schema.OverLiabilityCap},
		"nor does a payout":                   {[]schema.Request{bet, payout("p", 60), place("b", 60)}, schema.OverLiabilityCap},
		"a release of more than is left":      {[]schema.Request{bet, place("b", 40), release("r", "a", 20), release("s", "a", 41)}, schema.OverRelease},
		"a release of all when none is left":  {[]schema.Request{bet, release("r", "a", 0), release("s", "a", 0)}, schema.OverRelease},
		"a release after the close":           {[]schema.Request{bet, closing, release("r", "a", 0)}, 0},
		"a cancel after the close":            {[]schema.Request{bet, closing, cancel("c", "a")}, schema.MarketClosed},
		"a release of what has been paid out": {[]schema.Request{bet, payout("p", 1), release("r", "a", 0)}, schema.InsufficientEscrow},
		"one bet is voided after a payout":    {[]schema.Request{bet, place("b", 9), payout("p", 1), release("r", "a", 0)}, 0},
		"the market is not":                   {[]schema.Request{bet, place("b", 9), payout("p", 1), void("r", "a")}, schema.MarketPaidOut},
		"a payout in the middle of a voiding": {[]schema.Request{bet, place("b", 9), void("r", "a"), payout("p", 1)}, schema.MarketVoided},
		"removals add up":                     {[]schema.Request{remove("x", 1, 1), remove("y", 2, 2), bet}, schema.SelectionRemoved},
		"an amendment that was overtaken":     {[]schema.Request{remove("x", 1, 1), remove("y", 1, 2)}, schema.VersionChanged},
		"a removal of no selection":           {[]schema.Request{remove("x", 1, 4)}, schema.UnknownSelection},
		"a cap that is lowered below a total": {
			[]schema.Request{bet, amend("x", 1, schema.RuleMaxLiability, schema.Rules{MaxLiability: 5}), place("b", 1)}, schema.OverLiabilityCap,
		},
		"limits that would cross": {
			[]schema.Request{amend("x", 1, schema.RuleMaxStake, schema.Rules{MaxStake: 5}), amend("y", 2, schema.RuleMinStake, schema.Rules{MinStake: 6})}, schema.InvalidAmendment,
		},
		"one removal too many": {
			[]schema.Request{amend("x", 1, schema.RuleSelections, schema.Rules{Selections: 999}), remove("y", 2, tooMany...), remove("z", 3, 1)}, schema.InvalidAmendment,
		},
	} {
		got := outcomes(t, append([]schema.Request{create}, c.requests...)...)
		if want := append(make([]schema.Reason, len(c.requests)), c.want); !slices.Equal(got, want) {
			t.Errorf("%s: the reasons are %v, want %v", name, got, want)
		}
	}
}

func TestABetCannotLandAfterItsCancel(t *testing.T) {
	o := newOwner(t, 0)
	rejection, _ := o.ask(cancel("c", "a"))
	if bet, _ := o.ask(place("a", 1)); rejection.Reason != schema.UnknownBet || bet.Outcome != schema.Aborted || bet.Position+1 != rejection.Position {
		t.Errorf("the cancel is %+v, and the bet %+v", rejection, bet)
	}
}

func TestARecentBetIsReleasedWithoutARead(t *testing.T) {
	o := newOwner(t, ampleRoom)
	o.ask(place("a", 60))
	for i, req := range []schema.Request{cancel("c", "a"), release("r", "a", 1), release("s", "a", 0)} {
		if rec, read := o.ask(req); read || rec.Outcome != schema.Accepted {
			t.Errorf("request %d got %+v, after a read: %v", i, rec, read)
		}
	}
}

// damagedLinks is an index that cannot read the links to entries after some entry. Like
// the real one, it shows the others all the same, in case the visitor needs no more.
type damagedLinks struct {
	*ledgertest.MemIndex
	after uint64
}

func (x damagedLinks) Links(tag ledger.Tag, within ledger.Span, visit func(ledger.Link) bool) error {
	more := true
	err := x.MemIndex.Links(tag, within.Intersect(ledger.Span{First: 1, Last: x.after}), func(link ledger.Link) bool {
		more = visit(link)
		return more
	})
	if more && within.Last > x.after {
		return ledger.ErrMending
	}
	return err
}

func TestAnUnreadableReleaseIsNotTakenForNone(t *testing.T) {
	o := newOwner(t, 0)
	o.ask(place("a", 60))
	o.ask(place("b", 40))
	o.ask(release("first", "a", 10))
	sound := o.Applied()
	o.ask(release("second", "a", 50))
	o.age()
	o.boot(damagedLinks{o.index.Crash(), sound})
	for _, req := range []schema.Request{release("third", "a", 30), cancel("c", "a")} {
		if _, err := ledgertest.Prepare(o.Ledger, &req); !errors.Is(err, ledger.ErrMending) || o.CanDecide(&req) {
			t.Errorf("the search ends with the error %v", err)
		}
	}
}

func TestASearchDoesNotMissWhatCameAndLeftMemoryMeanwhile(t *testing.T) {
	for want, racers := range map[schema.Reason][2]schema.Request{
		schema.OverLiabilityCap: {place("slow", 30), place("quick", 30)},
		schema.OverRelease:      {release("slow", "old", 40), release("quick", "old", 40)},
	} {
		o := newOwner(t, 0)
		if want == schema.OverRelease {
			o = newOwner(t, ampleRoom) // Otherwise its total would be missing too, and hide the fault.
		}
		o.ask(place("old", 60))
		o.age()
		slow := racers[0]
		search := o.Search(&slow)
		search.Run()
		o.ask(racers[1])
		o.age()
		if _, _, _, err := o.Conclude(search); err != nil || o.CanDecide(&slow) {
			t.Fatalf("the old search is believed, or ends with the error %v", err)
		}
		if rec, _ := o.ask(slow); rec.Reason != want {
			t.Errorf("got %+v, want reason %d", rec, want)
		}
	}
}

func TestAClosedMarketThatIsPaidOutGetsItsFilterBack(t *testing.T) {
	o := newOwner(t, 0)
	o.ask(place("a", 60))
	o.ask(setStatus("end", schema.Closed))
	o.age()
	o.restart()
	searched := 0
	for i := range 5 {
		req := payout(fmt.Sprint(i), 1)
		if _, _, p, _ := o.Ledger.Find(req.Key); p == ledger.Unknown {
			searched++
		}
		o.ask(req)
	}
	if view, _ := o.Read(final, 0, 0); searched > 2 || view.Escrow != 55 || view.PaidOut != 5 {
		t.Errorf("%d payouts needed a search, and left %+v", searched, view)
	}
}
