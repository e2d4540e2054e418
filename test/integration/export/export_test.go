// Package export holds homeward export against a real PostgreSQL.
package export

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/load"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/ops/export"
	"github.com/kestrel-odds/homeward/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// mixed has records of every kind: accepted, rejected, aborted, and changes to markets.
func mixed(d time.Duration) load.Workload {
	w := load.Peak(d).Scaled(0.02)
	w.Markets, w.Accounts, w.Suspensions, w.Resolves = 40, 200, 10, 0.05
	return w
}

func TestTheExportEqualsTheLedgerAfterItAndThenARegionAreKilled(t *testing.T) {
	db, c, w := startPostgres(t), harness.Start(t, rig.Options{Nodes: 3}), mixed(15*time.Second)
	wait, rows := c.Load(w), int64(0)
	for range 5 {
		e := follow(t, c, db)
		rows = db.awaitRecords(rows + 400)
		e.stop(syscall.SIGKILL)
	}
	e := follow(t, c, db)
	db.awaitRecords(rows + 400)
	c.Fault("kill", "north") // The export reads from there, and half of the owners are there.
	wait()

	ledger, escrow := readLedger(t, c, w.MarketIDs())
	db.awaitRecords(int64(len(ledger)))
	harness.Must(t, cmp.Or(e.stop(syscall.SIGTERM), harness.Mentions(e.output.String(), "Trying another node")))
	db.mustEqual(ledger)
	if n := db.number("SELECT count(DISTINCT outcome) FROM homeward.records"); n != 3 {
		t.Errorf("the load made %d of the 3 outcomes", n)
	}
	if n := db.number("SELECT count(DISTINCT epoch) FROM homeward.records WHERE market = $1", w.HotMarket()); n < 2 {
		t.Error("the hot market took no bet after its region was killed")
	}

	if n := db.number(unbalanced); n != 0 {
		t.Errorf("%d markets do not balance", n)
	}
	for query, want := range map[string]int64{
		"SELECT sum(balance) FROM homeward.trial_balance":                                              0,
		"SELECT sum(escrow) FROM homeward.trial_balance":                                               escrow,
		"SELECT -sum(last) FROM (SELECT min(balance) last FROM homeward.statement GROUP BY account) s": escrow,
	} {
		if got := db.number(query); got != want {
			t.Errorf("%s gives %d, want %d", query, got, want)
		}
	}
	db.mustNoticeTampering()
}

func TestOfTwoExportsAtOnceOneStops(t *testing.T) {
	db, c, w := startPostgres(t), harness.Start(t, rig.Options{}), mixed(3*time.Second)
	first, second := follow(t, c, db), follow(t, c, db)
	c.Load(w)()
	select {
	case <-first.exited:
	case <-second.exited:
		first = second
	case <-time.After(harness.Patience):
		t.Fatal("both exports are still running")
	}
	harness.Must(t, harness.Mentions(first.output.String(), "another export"))
	ledger, _ := readLedger(t, c, w.MarketIDs())
	db.awaitRecords(int64(len(ledger)))
	db.mustEqual(ledger)
}

func TestTheFirstSchemaGainsTheLaterColumns(t *testing.T) {
	db, c, w := startPostgres(t), harness.Start(t, rig.Options{}), mixed(time.Second)
	export := func() {
		harness.Run(t, exec.Command(harness.Binary(t), "export", "--dir", c.Dir, "--postgres", db.url))
	}
	export()
	_, err := db.conn.Exec(t.Context(), dropKinds+`ALTER TABLE homeward.records DROP market_version, DROP asked_by, DROP blanket;
		DROP TABLE homeward.halts; UPDATE homeward.feed_cursor SET version = 1`)
	harness.Must(t, err)
	c.Load(w)()
	export()
	ledger, _ := readLedger(t, c, w.MarketIDs())
	db.mustEqual(ledger)
}

// Only a migration mends the rows that an older export wrote, so that export must write none after it.
func TestAMigrationStopsAnExportThatIsStillRunning(t *testing.T) {
	db := startPostgres(t)
	older := db.openSink()
	harness.Must(t, older.Write(t.Context(), &client.FeedPage{Cursor: "1"}))
	_, err := db.conn.Exec(t.Context(), dropReversals)
	harness.Must(t, err)

	db.openSink() // It migrates, and finds nothing new to write.
	if err := older.Write(t.Context(), &client.FeedPage{Cursor: "2"}); err == nil || !strings.Contains(err.Error(), "another export") {
		t.Fatalf("the export from before the migration got %v", err)
	}
	newer := db.openSink()
	if newer.Cursor() != "1" {
		t.Errorf("the next export carries on from %q", newer.Cursor())
	}
	harness.Must(t, newer.Write(t.Context(), &client.FeedPage{Cursor: "2"}))
}

func (db *database) openSink() export.Sink {
	sink, err := export.ToPostgres(db.t.Context(), db.url, "homeward")
	harness.Must(db.t, err)
	db.t.Cleanup(func() { _ = sink.Close() })
	return sink
}

// exporter is a running homeward export --follow.
type exporter struct {
	cmd    *exec.Cmd
	exited chan struct{}
	output bytes.Buffer // These two may be read once it has exited.
	err    error
}

func follow(t *testing.T, c *harness.Cluster, db *database) *exporter {
	e := &exporter{exited: make(chan struct{})}
	e.cmd = exec.Command(harness.Binary(t), "export", "--dir", c.Dir, "--via", "north", "--follow", "--postgres", db.url)
	e.cmd.Stderr = &e.output
	harness.Must(t, e.cmd.Start())
	go func() {
		e.err = e.cmd.Wait()
		close(e.exited)
	}()
	t.Cleanup(func() {
		if e.stop(syscall.SIGKILL); t.Failed() {
			t.Logf("an export said:\n%s", &e.output)
		}
	})
	return e
}

func (e *exporter) stop(signal syscall.Signal) error {
	_ = e.cmd.Process.Signal(signal) // It may have exited already.
	<-e.exited
	return e.err
}

type place struct {
	market   string
	position uint64
}

// readLedger reads every record from its market's owner, without the feed.
func readLedger(t *testing.T, c *harness.Cluster, markets []string) (ledger map[place]*pb.Record, escrow int64) {
	sdk, ledger := c.Client(), map[place]*pb.Record{}
	for _, market := range markets {
		for after := uint64(0); ; {
			page, err := sdk.ReadMarket(t.Context(), client.Read{Market: market, After: after, Limit: 1000, AllKinds: true})
			harness.Must(t, err)
			for _, r := range page.Records {
				ledger[place{market, r.Position}], after = r, r.Position
			}
			if after == page.Position {
				escrow += page.Escrow
				break
			}
		}
	}
	return ledger, escrow
}

// row is one of the table's.
type row struct {
	Market                           string
	Position, Epoch                  uint64
	AskedBy                          *string
	Blanket                          *bool
	Account, RequestID               *string
	Outcome, Reason, Side, Status    *string
	Liability                        int64
	DecidedAt                        time.Time
	Selection, Price, Selections     *uint32
	Version, MarketVersion           *uint64
	Stake                            *int64
	MinStake, MaxStake, MaxLiability *int64
	Kind, Ref, BetRequestID, Cause   *string
	NotAfter                         *time.Time
	Amount, Remaining                *int64
	WholeMarket                      *bool
	BeginsStop                       *bool
	EndsStop                         *uint64
	FundedOnly, Rebuilt              *bool
	Amendment, PayoutRequestID       *string
}

func orZero[T any](p *T) (value T) {
	if p != nil {
		return *p
	}
	return value
}

func (r row) record() *pb.Record {
	enum := func(values map[string]int32, prefix string, word *string) int32 {
		return values[prefix+strings.ToUpper(orZero(word))]
	}
	m := &pb.Record{
		Market: r.Market, Position: r.Position, Epoch: r.Epoch, Account: orZero(r.Account), RequestId: orZero(r.RequestID),
		Outcome: pb.Outcome(enum(pb.Outcome_value, "OUTCOME_", r.Outcome)), Reason: pb.Reason(enum(pb.Reason_value, "REASON_", r.Reason)),
		Liability: r.Liability, DecidedAt: timestamppb.New(r.DecidedAt),
		Status: pb.MarketStatus(enum(pb.MarketStatus_value, "MARKET_STATUS_", r.Status)), Version: orZero(r.Version),
		MarketVersion: orZero(r.MarketVersion), AskedBy: orZero(r.AskedBy), Blanket: orZero(r.Blanket),
		BeginsStop: orZero(r.BeginsStop), EndsStop: orZero(r.EndsStop), PayoutRequestId: orZero(r.PayoutRequestID),
		Kind: pb.RecordKind(enum(pb.RecordKind_value, "RECORD_KIND_", r.Kind)), Ref: orZero(r.Ref), BetRequestId: orZero(r.BetRequestID),
		Cause:  pb.ReleaseCause(enum(pb.ReleaseCause_value, "RELEASE_CAUSE_", r.Cause)),
		Amount: orZero(r.Amount), Remaining: orZero(r.Remaining), WholeMarket: orZero(r.WholeMarket),
	}
	if r.NotAfter != nil {
		m.NotAfter = timestamppb.New(*r.NotAfter)
	}
	if r.Side != nil {
		m.Bet = &pb.Bet{Selection: *r.Selection, Side: pb.Side(enum(pb.Side_value, "SIDE_", r.Side)), Price: *r.Price, Stake: *r.Stake}
	}
	if r.Selections != nil {
		m.Rules = &pb.Rules{Selections: *r.Selections, MinStake: *r.MinStake, MaxStake: *r.MaxStake, MaxLiability: *r.MaxLiability, FundedOnly: r.FundedOnly != nil}
	}
	return m
}

func (db *database) mustEqual(ledger map[place]*pb.Record) {
	db.t.Helper()
	result, _ := db.conn.Query(db.t.Context(), "SELECT * FROM homeward.records") // CollectRows returns its error.
	rows, err := pgx.CollectRows(result, pgx.RowToStructByName[row])
	harness.Must(db.t, cmp.Or(err, harness.Expect(len(rows) == len(ledger), "there are %d rows, and %d records", len(rows), len(ledger))))
	for _, r := range rows {
		if got, want := r.record(), ledger[place{r.Market, r.Position}]; !proto.Equal(got, want) {
			db.t.Fatalf("the database has %v, and the ledger %v", got, want)
		}
	}
	db.t.Logf("%d rows equal the ledger", len(rows))
}

const unbalanced = "SELECT count(*) FROM homeward.trial_balance WHERE balance <> 0 OR missing_records <> 0 OR misstated_records <> 0"

const one = " WHERE ctid = (SELECT min(ctid) FROM homeward.records WHERE "

// mustNoticeTampering shows that the trial balance is not zero by construction.
func (db *database) mustNoticeTampering(more ...string) {
	for _, change := range append(more,
		"DELETE FROM homeward.records"+one+"liability > 0)",
		"DELETE FROM homeward.records"+one+"outcome = 'aborted')",
		"UPDATE homeward.records SET stake = stake + 1"+one+"liability > 0 AND side = 'back')",
		"UPDATE homeward.records SET liability = liability + 1"+one+"liability > 0)",
		"INSERT INTO homeward.escrow_credits SELECT * FROM homeward.escrow_credits WHERE amount > 0 LIMIT 1",
	) {
		_, err := db.conn.Exec(db.t.Context(), "BEGIN;"+change)
		harness.Must(db.t, err)
		if n := db.number(unbalanced); n != 1 {
			db.t.Errorf("%d markets do not balance after %s", n, change)
		}
		_, err = db.conn.Exec(db.t.Context(), "ROLLBACK")
		harness.Must(db.t, err)
	}
}

func TestHaltsAreStoredWithTheirCursorOrNotAtAll(t *testing.T) {
	db := startPostgres(t)
	halt := &client.HaltRecord{Shard: "north/0", Halt: "h", DecidedAt: timestamppb.Now(), AskedBy: "risk", Leap: 1 << 40}
	resume := &client.HaltRecord{Shard: "north/0", Halt: "h", Resume: true, DecidedAt: timestamppb.Now()}
	first, overtaken := db.openSink(), db.openSink()
	harness.Must(t, first.Write(t.Context(), &client.FeedPage{Cursor: "1", Halts: []*client.HaltRecord{halt}}))
	if overtaken.Write(t.Context(), &client.FeedPage{Cursor: "2", Halts: []*client.HaltRecord{resume}}) == nil {
		t.Error("an export that was overtaken went on")
	}
	if db.number("SELECT count(*) FROM homeward.halts") != 1 || db.number("SELECT leap FROM homeward.halts WHERE asked_by = 'risk' AND NOT resume") != 1<<40 {
		t.Error("the table does not hold just the halt")
	}
}

func TestAHugeMarketVersionIsStoredAsItWasNamed(t *testing.T) {
	db := startPostgres(t)
	write := func(position uint64) {
		sink, err := export.ToPostgres(t.Context(), db.url, "homeward")
		harness.Must(t, err)
		defer sink.Close()
		rejected := &client.Record{Market: "north.a", Position: position, Kind: client.KindBet, Outcome: client.Rejected, DecidedAt: timestamppb.Now(), MarketVersion: math.MaxUint64}
		harness.Must(t, sink.Write(t.Context(), &client.FeedPage{Records: []*client.Record{rejected}, Cursor: fmt.Sprint(position)}))
	}
	write(1)
	if db.number("SELECT count(*) FROM homeward.records WHERE market_version = 18446744073709551615") != 1 {
		t.Error("the table has another version")
	}

	// The column that earlier releases made cannot hold it. That must not stop the export.
	_, err := db.conn.Exec(t.Context(), "ALTER TABLE homeward.records ALTER market_version TYPE bigint USING NULL")
	harness.Must(t, err)
	write(2)

	// The journal's remedy, after which the export goes on.
	_, err = db.conn.Exec(t.Context(), `ALTER TABLE homeward.records ALTER market_version TYPE numeric(20)
		USING CASE WHEN market_version < 0 THEN market_version + 18446744073709551616 ELSE market_version END`)
	harness.Must(t, err)
	write(3)
	if db.number("SELECT count(*) FROM homeward.records WHERE market_version = 18446744073709551615") != 2 {
		t.Error("the widened column has another version")
	}
}
