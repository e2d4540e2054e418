package ledger_test

import (
	"encoding/hex"
	"errors"
	"fmt"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

func halting(op schema.Op, id schema.HaltID) schema.Request {
	return schema.HaltRequest(op, ledgertest.Shard, id)
}

func wantHead(t *testing.T, r *replica, market string, status schema.Status, version uint64) {
	t.Helper()
	if got, _ := r.Head(market); got.Status != status || got.Version != version {
		t.Errorf("%s is %+v, want status %d and version %d", market, got, status, version)
	}
}

func TestEachShardKeepsItsOwnHalts(t *testing.T) {
	for _, shard := range topology.Shards(24) {
		req := schema.HaltRequest(schema.Halt, shard, "h")
		if got, _ := topology.ShardOf(req.Market, 24); got != shard || req.ValidateFromNode() != nil || req.Validate() == nil {
			t.Errorf("the halt of %v goes to %v, or is not for nodes alone", shard, got)
		}
	}
}

func TestAHaltSparesTheRegistry(t *testing.T) {
	notes := schema.Request{Op: schema.Create, Key: schema.Key{Market: schema.NotesMarket}, Rules: schema.Rules{Selections: 1}}
	r := newReplica()
	if err := r.apply(seal(newReplica().BeginDraft(2), create, notes), ledger.Opening(ledgertest.Shard, "new", 1000, 1)); err != nil {
		t.Fatal(err)
	}
	wantHead(t, r, final, schema.Suspended, 1002)
	wantHead(t, r, schema.NotesMarket, schema.Open, 1)
}

// Every replica makes an Opening for itself, whatever its release.
func TestAnOpeningIsAlwaysTheSameBytes(t *testing.T) {
	const want = "0405280e736f7574682e2468616c747340374300036e6577010000e807020c2867656e65726174696f6e29"
	if got := hex.EncodeToString(ledger.Opening(topology.Shard(topology.South, 7), "new", 1000, 5)); got != want {
		t.Errorf("got %s", got)
	}
}

func TestApplyRefusesABetThatWasAcceptedDuringAHalt(t *testing.T) {
	d := newReplica().BeginDraft(2)
	if newReplica().apply(seal(d, create), ledger.Opening(ledgertest.Shard, "new", 0, 1), seal(d, place("a", 10))) == nil {
		t.Error("it was applied")
	}
}

func TestHaltsInForceAreBounded(t *testing.T) {
	d := newReplica().BeginDraft(2)
	for n := range ledger.MaxHalts {
		if !d.MayHalt() {
			t.Fatalf("there is no room after %d", n)
		}
		seal(d, halting(schema.Halt, schema.HaltID(fmt.Sprint(n))))
	}
	if d.MayHalt() {
		t.Error("there is room for one too many")
	}
	if seal(d, halting(schema.Resume, "3")); !d.MayHalt() || d.MayResume("3") {
		t.Error("a resume made no room")
	}
}

// The market is created, and its row saved, after the query was made. Its version would otherwise be worked out from older halts than its own.
func TestAQueryThatAHaltOvertakesIsMadeAgain(t *testing.T) {
	r, d := newReplica(), newReplica().BeginDraft(2)
	query := r.Query(final, 0, 0)
	err := r.apply(seal(d, resolve("early"), halting(schema.Halt, "h"), create))
	for i := range 100 { // Enough for a checkpoint.
		err = errors.Join(err, r.apply(seal(d, resolve(fmt.Sprint(i)))))
	}
	query.Run()
	if view, concluded := r.ConcludeQuery(query); err != nil || !errors.Is(concluded, ledger.ErrOvertaken) {
		t.Errorf("got %+v and the errors %v and %v", view, err, concluded)
	}
}

// ccb1f64 wrote this: a creation, a mark, and a restore's blanket suspension whose version leaps to 1001.
func TestALogFromBeforeHaltsKeepsItsVersionsAndItsBlanketSuspension(t *testing.T) {
	r := newReplica()
	for _, text := range []string{"0201170b6e6f7274682e66696e616c0000010100010102000000150c6e6f7274682e246d61726b7300016d0601000200", "03021d0b6e6f7274682e66696e616c0007726573746f726501020002e9070005"} {
		batch, _ := hex.DecodeString(text)
		if err := r.apply(batch); err != nil {
			t.Fatal(err)
		}
	}
	d := r.BeginDraft(2)
	if err := r.apply(seal(d, halting(schema.Halt, "h"), halting(schema.Resume, "h"))); err != nil {
		t.Fatal(err)
	}
	if list := r.List("", 9); len(list) != 1 || !list[0].Blanket || list[0].Status != schema.Suspended || list[0].Version != 1003 {
		t.Errorf("got %+v", list)
	}
}
