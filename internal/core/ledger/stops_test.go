package ledger_test

import (
	_ "embed"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// desk plays steps such as "reopen 2 by risk: suspended" on one market or one account. What follows the
// colon is the status afterwards, or "rejected". A step that starts with "old" is replayed as an owner of protocol 12
// recorded it. The ledger restarts from a checkpoint after each.
type desk struct {
	*replica
	t       *testing.T
	index   *ledgertest.MemIndex
	account bool
	played  string // The steps so far.
}

func newDesk(t *testing.T, account bool) *desk {
	d := &desk{replica: &replica{}, t: t, index: ledgertest.NewMemIndex(), account: account}
	d.Ledger, _ = ledger.Load(d.index, &d.log)
	d.commit(seal(d.BeginDraft(2), create))
	return d
}

func (d *desk) commit(batch []byte) {
	d.DropDraft()
	err := d.apply(batch)
	if err == nil {
		d.checkpoint(d.t, d.index)
		d.index = d.index.Crash()
		d.Ledger, err = ledger.Load(d.index, &d.log)
	}
	if err != nil || d.Applied() != uint64(len(d.log)) {
		d.t.Fatalf("the checkpoint does not hold every entry: %v", err)
	}
}

// view returns the book as another node would be sent it.
func (d *desk) view() (got schema.View) {
	v, _ := d.Head(final)
	if d.account {
		v = d.Funds.Account(ana)
	}
	r := wire.NewReader(ledger.AppendView(nil, &v))
	if ledger.ReadView(&r, &got); r.Close() != nil {
		d.t.Fatal(r.Err())
	}
	return got
}

var statusWords = map[string]schema.Status{
	"reopen": schema.Open, "open": schema.Open, "suspend": schema.Suspended, "blanket": schema.Suspended, "suspended": schema.Suspended,
	"freeze": schema.Frozen, "frozen": schema.Frozen, "exclude": schema.Excluded, "excluded": schema.Excluded,
}

func (d *desk) play(steps ...string) {
	d.t.Helper()
	for _, step := range steps {
		action, want, _ := strings.Cut(step, ": ")
		d.played = strings.TrimPrefix(d.played+"; "+action, "; ")
		action, old := strings.CutPrefix(action, "old ")
		action, by, _ := strings.Cut(action, " by ")
		verb, number, _ := strings.Cut(action, " ")
		id := fmt.Sprint("r", len(d.log))
		req := setStatus(id, statusWords[verb])
		switch {
		case verb == "halt":
			d.commit(seal(d.BeginDraft(2), halting(schema.Halt, schema.HaltID(id))))
			req = halting(schema.Resume, schema.HaltID(id))
		case verb == "loss":
			d.commit(ledger.Opening(ledgertest.Shard, schema.HaltID(id), ledger.LeapFrom(77), 1))
			req = halting(schema.Resume, schema.HaltID(id))
		case verb == "amend":
			req = remove(id, 0, 1)
		case d.account:
			req = setAccount(id, statusWords[verb], 0)
		}
		req.MarketVersion, _ = strconv.ParseUint(number, 10, 64)
		req.Blanket, req.AskedBy = verb == "blanket", "desk"+by
		if old {
			req.RequestID = d.replay()
		} else {
			d.commit(seal(d.BeginDraft(2), req))
		}
		rec, _, _, _ := d.Find(req.Key)
		entered := statusWords[want]
		if verb == "exclude" { // Its entry says so even behind a freeze.
			entered = schema.Excluded
		}
		if rejected := rec.Outcome == schema.Rejected; rejected != (want == "rejected") {
			d.t.Fatalf("%q got %+v", step, rec)
		} else if v := d.view(); !rejected && want != "" && (v.Status != statusWords[want] || rec.Status != entered) {
			d.t.Fatalf("%q got %+v, and left status %d with %+v", step, rec, v.Status, v.Stops.List())
		}
		if req.Conflicts(&rec) {
			d.t.Fatalf("a retry of %q conflicts with its record", step)
		}
	}
}

//go:embed testdata/stops-of-protocol-12.txt
var stopsOfProtocol12 string

// replay commits the recorded batch for the steps so far, and returns the request id in it.
func (d *desk) replay() (id string) {
	_, rest, found := strings.Cut(stopsOfProtocol12, "\n"+d.played+": ")
	line, _, _ := strings.Cut(rest, "\n")
	batch, err := hex.DecodeString(line)
	if err == nil {
		err = ledger.Scan(ledgertest.Epoch, batch, func(r *schema.Record) { id = r.RequestID })
	}
	if !found || err != nil {
		d.t.Fatalf("no batch is recorded for %q: %v", d.played, err)
	}
	d.commit(batch)
	return id
}

func TestASuspensionStaysUntilThatVeryOneIsEnded(t *testing.T) {
	for name, story := range map[string]string{
		"two traders":                   "suspend; suspend; reopen 3: suspended; reopen 3: rejected; reopen 2: open",
		"the earlier ends first":        "suspend; suspend by risk; reopen 2: suspended; reopen 2: rejected; reopen 3: open",
		"a trader within a match":       "blanket; suspend; reopen 3: suspended; reopen 2: open",
		"a late reopen":                 "suspend; blanket; reopen 2: suspended; reopen 3: open",
		"two goals":                     "blanket; blanket; reopen 2: suspended; reopen 3: open",
		"a renewal":                     "blanket; blanket 2; reopen 2: rejected; reopen 3: open",
		"another token renews nothing":  "blanket; blanket 2 by risk; reopen 3: suspended",
		"a trader's own is not renewed": "suspend; blanket 2; reopen 3: suspended; suspend 4; reopen 5: suspended",
		"an amendment":                  "suspend; amend 2; reopen 3: open",
		"the version could mean either": "suspend; blanket; amend 3; reopen 4: rejected; reopen 2: suspended; reopen 5: open",
		"or another token's":            "suspend; suspend by risk; amend 3; reopen 4: rejected",
		"a halt":                        "suspend; blanket; halt; reopen 2: suspended; reopen 3: rejected; reopen 6: open",
		"one from before the upgrade":   "old suspend; old suspend; blanket; reopen 4: suspended; reopen 2: rejected; reopen 3: open",
		"all before the upgrade":        "old suspend; old blanket: rejected; old suspend; old reopen 2: rejected; old reopen 3: open",
	} {
		t.Run(name, func(t *testing.T) { newDesk(t, false).play(strings.Split(story, "; ")...) })
	}
}

func TestAnExclusionOrAFreezeStaysUntilThatVeryOneIsEnded(t *testing.T) {
	for name, story := range map[string]string{
		"an inquiry":                    "exclude; freeze: frozen; reopen 3: excluded; reopen 3: rejected; reopen 2: open",
		"the exclusion ends first":      "exclude; freeze; reopen 2: frozen; reopen 3: open",
		"a repeated reopen":             "exclude; reopen 2: open; exclude; reopen 2: rejected; freeze; reopen 2: rejected",
		"a repeated end of a freeze":    "freeze; reopen 2: open; freeze; reopen 2: rejected",
		"a stale exclusion":             "freeze; exclude 2: frozen; exclude 2: rejected; reopen 2: excluded; reopen 3: open",
		"the current version":           "freeze; exclude; exclude; reopen 3: frozen; reopen 5: frozen; reopen 4: rejected; reopen 6: open",
		"not another's freeze":          "freeze by risk; exclude; exclude; reopen 3: frozen; reopen 5: rejected; reopen 4: frozen; reopen 2 by risk: open",
		"nor another's exclusion":       "freeze by risk; freeze by risk; exclude; reopen 2 by risk: frozen; reopen 5 by risk: rejected; reopen 3 by risk: excluded",
		"two exclusions":                "exclude; exclude; reopen 3: excluded; reopen 2: open",
		"two freezes":                   "freeze; freeze by risk; exclude 3: frozen; reopen 3: frozen; reopen 2: excluded; reopen 4: open",
		"excluded again":                "exclude; freeze; exclude: frozen; reopen 3: excluded; reopen 4: excluded; reopen 2: open",
		"a freeze outlasts a later one": "freeze by risk; exclude: frozen; reopen 3: frozen; reopen 2 by risk: open",
		"one from before the upgrade":   "old exclude; freeze; reopen 3: excluded; reopen 2: open",
		"a freeze from before it":       "old freeze; exclude 2: frozen; reopen 2: excluded; reopen 3: open",
	} {
		t.Run(name, func(t *testing.T) { newDesk(t, true).play(strings.Split(story, "; ")...) })
	}
}

// endAll ends the stops by the versions that a reader is shown, and returns how many reopens that took.
func (d *desk) endAll() (reopens int) {
	for ; d.view().Status != schema.Open; reopens++ {
		stops := d.view().Stops.List()
		d.play(fmt.Sprint("reopen ", stops[len(stops)-1].Version))
	}
	return reopens
}

func TestBeyondTheirBoundStopsAreMergedAndNoneIsLifted(t *testing.T) {
	for account, verb := range map[bool]string{false: "suspend", true: "freeze"} {
		d := newDesk(t, account)
		for i := range schema.MaxStops + 2 {
			d.play(fmt.Sprint(verb, " by ", i))
		}
		d.play("reopen 2: rejected", "reopen 3: rejected", "reopen 4: rejected")
		if n := d.endAll(); n != schema.MaxStops {
			t.Errorf("it took %d reopens", n)
		}
	}
}

func TestAfterALossEachStopHasANewVersion(t *testing.T) {
	for account, verb := range map[bool]string{false: "suspend", true: "freeze"} {
		d := newDesk(t, account)
		d.play(verb, verb+" by risk", "loss", "reopen 2: rejected", "reopen 3: rejected")
		if n := d.endAll(); n != 2 {
			t.Errorf("it took %d reopens", n)
		}
	}
}

func TestARenewalEndsNoSuspensionOfAnotherSeries(t *testing.T) {
	for id, want := range map[string]schema.Status{"goal": schema.Suspended, "prefix:12:b": schema.Suspended, "prefix:6:b": schema.Open} {
		d, again := newDesk(t, false), blanket(id)
		again.MarketVersion = 2
		d.commit(seal(d.BeginDraft(2), blanket("prefix:6:a"), again, reopen("r", 3)))
		if got := d.view().Status; got != want {
			t.Errorf("the end of %s left status %d, want %d", id, got, want)
		}
	}
}

func TestANewOwnerInheritsTheStopsInFlight(t *testing.T) {
	batch := seal(newReplica().BeginDraft(2), setAccount("e", schema.Excluded, 0), setAccount("f", schema.Frozen, 0))
	r := newReplica()
	d := r.BeginDraft(2)
	if ok, err := d.Inherit(3, batch); !ok || err != nil {
		t.Fatal(ok, err)
	}
	if err := r.apply(batch, seal(d, setAccount("r", schema.Open, 3))); err != nil || r.Funds.Account(ana).Status != schema.Excluded {
		t.Errorf("the account is %+v, with error %v", r.Funds.Account(ana), err)
	}
}

// Logs are kept for ever. If this test fails, add a format instead of changing it.
func TestBatchFormat7IsFixed(t *testing.T) {
	const want = "078080e2c4f2a29903170b6e6f7274682e66696e616c0000010100010103000064180b6e6f7274682e66696e616c000173010202020200010100180b6e6f7274682e66696e616c000174010304020300000100180b6e6f7274682e66696e616c0001720104060204020000021a09736f7574682e616e6148000166010108000300020200000100"
	batch := seal(newReplica().BeginDraft(2), create, blanket("s"), setStatus("t", schema.Suspended), reopen("r", 2),
		setAccount("f", schema.Frozen, 0))
	if got := hex.EncodeToString(batch); got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
	// Up to protocol 14, an exclusion that named the current version took the place of a freeze.
	batch, _ = hex.DecodeString(want + "1a09736f7574682e616e614800016501020a000300030302000102")
	r := newReplica()
	if err := r.apply(batch); err != nil || r.Funds.Account(ana).Status != schema.Excluded || len(r.Funds.Account(ana).Stops.List()) != 1 {
		t.Errorf("the account is %+v, with error %v", r.Funds.Account(ana), err)
	}
}

func TestAnExclusionOutlastsAFreezeFromBeforeTheUpgrade(t *testing.T) {
	for name, story := range map[string]string{
		"the freeze ends":          "old exclude; old freeze; reopen 3: excluded; reopen 3: rejected; reopen 4: open; freeze; reopen 6: open",
		"it was frozen twice":      "old exclude; old freeze; old freeze; reopen 4: excluded; reopen 5: open",
		"a later freeze ends last": "old exclude; old freeze; freeze; reopen 3: frozen; reopen 4: excluded; reopen 6: open",
		"it is excluded again":     "old exclude; old freeze; exclude: frozen; reopen 3: excluded; reopen 4: excluded; reopen 6: open",
		"it is frozen again":       "old exclude; old freeze; reopen 3; freeze; reopen 5: excluded; reopen 4: open",
		"the exclusion had ended":  "old exclude; old reopen 2; old freeze; reopen 4: open",
		"it had been restored":     "old exclude; old freeze; old exclude 3; reopen 4: open",
		"there never was one":      "old freeze; old freeze; reopen 3: open",
	} {
		t.Run(name, func(t *testing.T) { newDesk(t, true).play(strings.Split(story, "; ")...) })
	}
}

// That is what they meant when they were made, and the ledger may have been read so ever since.
func TestTwoStoredStopsOfProtocol12CountAsOne(t *testing.T) {
	for _, verb := range []string{"suspend", "freeze", "exclude"} {
		newDesk(t, verb != "suspend").play("old "+verb, "old "+verb+" by risk", "reopen 2: rejected", "reopen 3 by risk: open")
	}
}
