package load

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"log/slog"
	"maps"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/registry/registrytest"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/internal/server/gateway"
)

// backend stands behind the gateways of both regions. It accepts everything, but
// leaves to bets the moment at which each bet or change of status is answered.
type backend struct {
	*registrytest.Memory
	bets func(call.Call)
}

func (b backend) Submit(calls []call.Call) {
	for _, c := range calls {
		if c.Request.Op == schema.Place || c.Request.Op == schema.SetStatus {
			b.bets(c)
		} else {
			accept(c)
		}
	}
}

func (backend) Status() node.Status            { return node.Status{Ready: true} }
func (backend) Recover(lease.Permission) error { return nil }

func accept(c call.Call) {
	r := &c.Request
	answer := call.Answer{DurableIn: topology.BothRegions, Record: ledgertest.Pack(schema.Record{Key: r.Key, Position: 1, Outcome: schema.Accepted, Bet: r.Bet})}
	if r.Op == schema.Resolve {
		answer.Record = ledgertest.Pack(schema.Record{Key: r.Key, Position: 1, Outcome: schema.Aborted})
	}
	if r.Op == schema.Read {
		answer.Reading = &call.Reading{Authoritative: !r.Local}
	}
	c.Caller.Answer(c.Tag, &answer)
}

// prepare readies a load against a node in each region.
func prepare(t *testing.T, bets func(call.Call), o Options) *Load {
	t.Helper()
	o.Cluster.Token = "open-sesame"
	hash := sha256.Sum256([]byte(o.Cluster.Token))
	for _, site := range []topology.Site{topology.North, topology.South} {
		id := topology.Node(site, 1)
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		server := gateway.New(gateway.Options{
			Config: &config.Config{Shards: 1, TokenHashes: []string{hex.EncodeToString(hash[:])}},
			Self:   id, Backend: backend{new(registrytest.Memory), bets}, Metrics: prometheus.NewRegistry(), Log: slog.New(slog.DiscardHandler),
		})
		go server.Serve(listener)
		t.Cleanup(func() { server.Shutdown(t.Context()) })
		o.Cluster.Nodes = append(o.Cluster.Nodes, client.Node{Name: id.String(), Site: site.String(), URL: "http://" + listener.Addr().String()})
	}
	l, err := Prepare(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(l.Close)
	return l
}

func run(t *testing.T, l *Load) (*history.History, Progress) {
	t.Helper()
	h := history.New()
	total, err := l.Run(t.Context(), h)
	if err != nil {
		t.Fatal(err)
	}
	return h, total
}

func small() Workload { return Peak(200 * time.Millisecond).Scaled(0.01) }

func countRows(s oneLane) map[history.Op]int {
	ops := map[history.Op]int{}
	for r := range s.rows(0, 1) {
		ops[r.op]++
	}
	return ops
}

func TestEveryRowEndsInOneEntry(t *testing.T) {
	for _, protocol := range []Protocol{Stream, GRPC, JSON, StockJSON, JSONOverHTTP1} {
		w := small()
		w.Reads, w.Suspensions, w.Resolves, w.Conflicts = 200, 20, 0.1, 0.1
		storm := Storm{Rate: 1000, At: 100 * time.Millisecond, For: 200 * time.Millisecond, Via: "south"}
		h, total := run(t, prepare(t, accept, Options{Source: w, Storm: storm, Protocol: protocol}))
		ops, retries := map[history.Op]int{}, 0
		for e := range h.All() {
			switch {
			case e.Result != history.OK || e.Sent < e.Due || e.Answered < e.Sent || e.From == 0,
				!e.Op.Reads() && (e.Record.Key != e.Key || e.Record.Bet != e.Bet),
				e.View.Authoritative != (e.Op == history.ReadOwner),
				e.Retry && (e.Via != history.South || e.Due < storm.At):
				t.Fatalf("%s: %+v", protocol, e)
			case e.Echo:
			case e.Retry:
				retries++
			default:
				ops[e.Op]++
			}
		}
		if want := countRows(w); !maps.Equal(ops, want) || total.Bets != want[history.Place] || total.Retries != retries || total.InFlight != 0 {
			t.Errorf("%s: entries %v and %d retries, total %+v, want %v", protocol, ops, retries, total, want)
		}
	}
}

// The backend answers nothing until it holds every bet twice, once from each
// region. A load that waited for an answer before it went on would never end.
func TestTheLoopIsOpenAndEveryAnswerIsKept(t *testing.T) {
	for _, protocol := range []Protocol{Stream, GRPC} {
		t.Run(string(protocol), func(t *testing.T) { testOpenLoop(t, protocol) })
	}
}

func testOpenLoop(t *testing.T, protocol Protocol) {
	w := small()
	bets := countRows(w)[history.Place]
	var mu sync.Mutex
	var held []call.Call
	hold := func(c call.Call) {
		mu.Lock()
		defer mu.Unlock()
		if held = append(held, c); len(held) == 2*bets {
			for _, c := range held {
				accept(c)
			}
		} else if len(held) > 2*bets {
			accept(c)
		}
	}
	h, total := run(t, prepare(t, hold, Options{Source: w, Protocol: protocol}))
	echoes := 0
	for e := range h.All() {
		if e.Echo {
			echoes++
		}
	}
	if total.Bets != bets || echoes == 0 || total.Max < w.Duration/2 {
		t.Errorf("%d bets gave %d echoes and %+v", bets, echoes, total)
	}
}

func TestAReopenWaitsForEarlierChangesAndNamesTheirNewestVersion(t *testing.T) {
	trace, err := parseTrace(strings.NewReader(`0,reopen,north,north.a,r0,,,,,
1,suspend,north,north.a,slow,,,,,
2,suspend,south,north.a,quick,,,,,
3,reopen,north,north.a,r1,,,,,
4,suspend,north,north.a,later,,,,,
5,reopen,south,north.a,r1,,,,,
6,reopen,south,north.a,r2,,,,,
`))
	if err != nil {
		t.Fatal(err)
	}
	versions := map[string]uint64{"r0": 2, "quick": 3, "slow": 4, "later": 5, "r1": 5, "r2": 6}
	laterArrived := make(chan struct{})
	arrive := sync.OnceFunc(func() { close(laterArrived) })
	answer := func(c call.Call) {
		go func() {
			switch c.Request.RequestID {
			case "slow":
				<-laterArrived // So the waiting reopen must not hold up the rows behind it.
			case "later":
				arrive()
			}
			record := schema.Record{Key: c.Request.Key, Outcome: schema.Accepted, Version: versions[c.Request.RequestID]}
			c.Caller.Answer(c.Tag, &call.Answer{Record: ledgertest.Pack(record)})
		}()
	}
	// Of two parts, the first must get all of the market's changes.
	h, _ := run(t, prepare(t, answer, Options{Source: trace, Parts: 2}))
	want, reopens := map[string]uint64{"r0": 1, "r1": 4, "r2": 5}, 0
	for e := range h.All() {
		if e.Result != history.OK || e.MarketVersion != want[e.RequestID] {
			t.Errorf("%s named version %d and ended %s, want version %d", e.RequestID, e.MarketVersion, e.Result, want[e.RequestID])
		}
		if e.Op == history.Reopen && !e.Echo {
			reopens++
		}
	}
	if reopens != 4 {
		t.Errorf("%d reopens were sent, want 4", reopens)
	}
}

func TestWithNoResendARefusedBetIsUnanswered(t *testing.T) {
	refuse := func(c call.Call) { c.Caller.Answer(c.Tag, &call.Answer{Code: call.Overloaded}) }
	_, total := run(t, prepare(t, refuse, Options{Source: small(), NoResend: true}))
	if want := countRows(small())[history.Place]; total.Unanswered != want || total.Bets != 0 {
		t.Errorf("%+v, want %d unanswered", total, want)
	}
}

func TestAnInterruptedLoadKeepsWhatItSent(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var arrived sync.Map
	interrupt := func(c call.Call) {
		arrived.Store(history.Key{Market: c.Request.Market, Account: c.Request.Account, RequestID: c.Request.RequestID}, true)
		cancel()
	}
	h := history.New()
	if _, err := prepare(t, interrupt, Options{Source: Peak(time.Hour).Scaled(0.01)}).Run(ctx, h); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	unanswered := map[history.Key]bool{}
	for e := range h.All() {
		if e.Result == history.Unanswered {
			unanswered[e.Key] = true
		}
	}
	// The gateways may still be reading what was sent, so arrived can grow while we look.
	for key := range arrived.Range {
		if !unanswered[key.(history.Key)] {
			t.Errorf("%v was sent, and is not in the history as unanswered", key)
		}
	}
}

// The audit judges a bet by the deadline in its entry, so that must be the one which the cluster got.
func TestADeadlineReachesTheClusterAndTheHistoryAlike(t *testing.T) {
	for _, protocol := range []Protocol{Stream, GRPC, JSON, StockJSON} {
		var got sync.Map
		w := small()
		w.Deadlines = 0.5
		h, total := run(t, prepare(t, func(c call.Call) {
			got.Store(strings.Clone(c.Request.RequestID), int64(c.Request.NotAfter))
			accept(c)
		}, Options{Source: w, Protocol: protocol}))
		deadlines := 0
		for e := range h.All() {
			if notAfter, _ := got.Load(e.RequestID); notAfter != e.NotAfter {
				t.Fatalf("%s: the cluster got %v, and the history has %d", protocol, notAfter, e.NotAfter)
			}
			if e.NotAfter != 0 && !e.Echo {
				deadlines++
			}
		}
		if deadlines == 0 || deadlines == total.Bets {
			t.Errorf("%s: %d of %d bets had a deadline", protocol, deadlines, total.Bets)
		}
	}
}

func oneMarket() OneMarket {
	w := small()
	w.Rate = 2000
	return NewOneMarket(w, true)
}

func countByProtocol(m OneMarket) (all int, counts map[Protocol]int) {
	counts = map[Protocol]int{}
	for _, l := range m.lanes(Stream) {
		for range l.rows(0, 1) {
			counts[l.protocol]++
			all++
		}
	}
	return all, counts
}

func TestOneMarketHasItsRateAndATenthOnTheSDK(t *testing.T) {
	w := Peak(time.Second)
	w.Rate = 100_000
	if all, counts := countByProtocol(NewOneMarket(w, false)); all < 98_000 || all > 102_000 || counts[Stream] < 9500 || counts[Stream] > 10_500 {
		t.Errorf("%v", counts)
	}
}

// Each key's first attempt is refused or held for ever, so only a retry or a hedge can end it.
func TestALeanStreamTriesTheOtherRegionAfterAnErrorOrSilence(t *testing.T) {
	for name, refuses := range map[string]bool{"an error": true, "silence": false} {
		var seen sync.Map
		answer := func(c call.Call) {
			if _, again := seen.LoadOrStore(strings.Clone(c.Request.RequestID), true); again {
				accept(c)
			} else if refuses {
				c.Caller.Answer(c.Tag, &call.Answer{Code: call.Overloaded})
			}
		}
		h, total := run(t, prepare(t, answer, Options{Source: oneMarket()}))
		across := 0
		for e := range h.All() {
			tooSoon := !refuses && e.From != e.Via && e.Answered-e.Due < 120*time.Millisecond
			if e.Result != history.OK || e.Record.Key != e.Key || e.Record.Bet != e.Bet || e.MarketVersion != 1 || e.Sent < e.Due || e.Answered < e.Sent || tooSoon {
				t.Fatalf("after %s: %+v", name, e)
			}
			if !e.Echo && e.From != e.Via {
				across++
			}
		}
		if all, _ := countByProtocol(oneMarket()); total.Bets != all || total.InFlight != 0 || across < all/2 {
			t.Errorf("after %s: %+v, and %d of %d bets were answered by the other region", name, total, across, all)
		}
	}
}

// The backend holds every bet until the load is interrupted.
func TestALeanStreamKeepsToItsCreditsAndEveryRowStillHasAnEntry(t *testing.T) {
	const firstGrant = 4096
	w := small()
	w.Rate, w.Away, w.Duration = 3*firstGrant/0.3, 0, 300*time.Millisecond
	m := NewOneMarket(w, false)
	var arrived atomic.Int64
	ctx, cancel := context.WithCancel(t.Context())
	h := history.New()
	all, counts := countByProtocol(m)
	interrupt := func(p Progress) {
		if p.InFlight == all {
			cancel()
		}
	}
	total, _ := prepare(t, func(call.Call) { arrived.Add(1) }, Options{Source: m, Progress: interrupt}).Run(ctx, h)
	// The first region gets a whole grant, and the other the half that it has to spare. The SDK's bets may reach both.
	if most := firstGrant*3/2 + 2*counts[Stream]; total.Unanswered != all || int(arrived.Load()) > most {
		t.Errorf("%d attempts arrived, want at most %d; %+v of %d", arrived.Load(), most, total, all)
	}
}
