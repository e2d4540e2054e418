package main

import (
	"context"
	"encoding/csv"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protojson"
)

// suspend suspends a market, and returns its new version.
func (c *Case) suspend(market string) uint64 {
	out := new(pb.SetMarketStatusResponse)
	must(protojson.Unmarshal([]byte(c.do("market suspend --json "+market)), out))
	return out.Record.Version
}

func (c *Case) reopening(market string, version uint64) string {
	return fmt.Sprintf(`{"market":%q,"requestId":%q,"status":"MARKET_STATUS_OPEN","marketVersion":"%d"}`, market, c.newID(), version)
}

func (c *Case) read(market string) *pb.ReadMarketResponse {
	out := new(pb.ReadMarketResponse)
	if code := c.insist("south-1", c.admin, "MarketService/ReadMarket", fmt.Sprintf(`{"market":%q}`, market), out); code != success {
		c.abandon(fmt.Errorf("reading %s: %s", market, code))
	}
	return out
}

// stream opens a two-way stream over gRPC, which lasts for as long as the context.
func (c *Case) stream(ctx context.Context, node, token, method string) grpc.ClientStream {
	cluster := &Cluster{Token: token, Nodes: c.nodes}
	conn := cluster.dial(cluster.index(node))
	context.AfterFunc(ctx, func() { conn.Close() })
	s, err := cluster.stream(ctx, conn, method)
	must(err)
	return s
}

func (c *Case) item(market string, stake int64) *pb.Item {
	return &pb.Item{Market: market, Account: "ana", RequestId: c.newID(), Bet: &pb.Bet{Selection: 1, Side: pb.Side_SIDE_BACK, Price: 200, Stake: stake}}
}

// badInput sends what docs/api.md forbids, and the largest numbers that it allows.
func badInput(c *Case) {
	market := c.markets[0]
	good := betJSON(market, "x", 100)
	before := c.read(market).Position
	for _, edit := range [][2]string{
		{market, "west.m0"}, {market, "north.M0"}, {market, "north." + strings.Repeat("m", 49)},
		{`"ana"`, `""`}, {`"ana"`, `"a b"`}, {`"x"`, `""`}, {`"x"`, `"` + strings.Repeat("x", 65) + `"`},
		{`"price":200`, `"price":100`}, {`"price":200`, `"price":100001`}, {`"selection":1`, `"selection":0`},
		{`"100"`, `"0"`}, {`"100"`, `"-1"`}, {`"100"`, `"9223372036854775808"`}, {"SIDE_BACK", "SIDE_UNSPECIFIED"},
		{`"SIDE_BACK","price":200,"stake":"100"`, `"SIDE_LAY","price":100000,"stake":"9223372036854775807"`},
		{"}}", "}"}, {"}}", "}" + strings.Repeat(" ", 65<<10) + "}"},
	} {
		code := c.insist(anyOf(c.nodes).Name, c.admin, "BetService/PlaceBet", strings.Replace(good, edit[0], edit[1], 1), nil)
		c.expect("bad-input-is-refused", code == "invalid_argument", "%.80q in place of %q got %s", edit[1], edit[0], code)
	}
	code := c.insist("north-1", c.admin, "MarketService/SetMarketStatus", c.reopening(market, 0), nil)
	c.expect("bad-input-is-refused", code == "invalid_argument", "a reopen with no version got %s", code)
	code = c.insist("north-1", "wrong", "BetService/PlaceBet", good, nil)
	c.expect("bad-input-is-refused", code == "unauthenticated", "a wrong token got %s", code)
	code = c.insist("north-1", c.admin, "MarketService/CreateMarkets", fmt.Sprintf(`{"markets":[{"id":%q,"selections":9}]}`, market), nil)
	c.expect("other-rules-refused", code == "already_exists", "a market with other rules got %s", code)
	c.expect("bad-input-is-refused", c.read(market).Position == before, "%s has new records", market)

	c.suspend(c.markets[3])
	c.do("market create " + c.markets[3])
	c.expect("other-rules-refused", c.read(c.markets[3]).Status == pb.MarketStatus_MARKET_STATUS_SUSPENDED, "a second creation reopened a market")

	c.badItem(market)
	c.hugeBets(c.markets[1])
	c.hugeVersion(c.markets[2])
	c.audit()
}

func (c *Case) badItem(market string) {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	s := c.stream(ctx, "south-1", c.admin, "BetService/PlaceBets")
	items := []*pb.Item{c.item(market, 5), c.item(market, -5), c.item(market, 5)}
	for i, item := range items {
		item.Tag = uint64(i)
	}
	must(s.SendMsg(&pb.PlaceBetsRequest{Items: items}))
	for left := len(items); left > 0; {
		var in pb.PlaceBetsResponse
		if err := s.RecvMsg(&in); !c.expect("bad-item-fails-alone", err == nil, "%d items had no answer: %v", left, err) {
			return
		}
		left -= len(in.Answers)
		for _, a := range in.Answers {
			c.expect("bad-item-fails-alone", (a.Error.GetCode() == pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT) == (a.Tag == 1), "{%v}", a)
		}
	}
}

// hugeBets fills the escrow as far as huge bets may, with stakes that halve.
func (c *Case) hugeBets(market string) {
	const ordinary = 1_000_000_000_000
	for stake := int64(math.MaxInt64); stake > ordinary; stake /= 2 {
		c.bet("south-1", market, stake)
	}
	escrow := c.read(market).Escrow
	c.expect("huge-bets-leave-room", escrow > 0 && escrow <= 1<<62, "they took the escrow to %d", escrow)
	for range 5 {
		r := c.bet("north-1", market, ordinary).GetRecord()
		c.expect("huge-bets-leave-room", r.GetOutcome() == pb.Outcome_OUTCOME_ACCEPTED, "an ordinary one got {%v}", r)
	}
}

func (c *Case) hugeVersion(market string) {
	out := new(pb.SetMarketStatusResponse)
	c.insist("north-1", c.admin, "MarketService/SetMarketStatus", c.reopening(market, math.MaxUint64), out)
	c.do("export --format csv --out records.csv")
	rows, err := csv.NewReader(strings.NewReader(c.log("records.csv"))).ReadAll()
	c.expect("csv-matches-ledger", err == nil && len(rows) > len(c.markets), "it has %d rows: %v", len(rows), err)
	for _, row := range rows {
		if out.Record != nil && row[0] == market && row[4] == out.Record.RequestId {
			c.expect("csv-matches-ledger", row[slices.Index(rows[0], "market_version")] == fmt.Sprint(out.Record.MarketVersion), "{%v} was exported as %v", out.Record, row)
		}
	}
}

// emergencyStop runs suspend --all in the faults that would call for it.
func emergencyStop(c *Case) {
	stop := c.wallet()
	shut := func(rule, via string) {
		for _, market := range c.markets {
			r := c.bet(via, market, 100).GetRecord()
			c.expect(rule, r.GetOutcome() != pb.Outcome_OUTCOME_ACCEPTED, "after suspend --all had exited 0, {%v}", r)
		}
	}
	for _, fault := range []struct{ apply, cure, via string }{
		{"cut north", "heal", "south-1"}, {"cut south", "heal", "north-1"}, {"pause north", "resume north", "south-1"},
	} {
		c.faults(fault.apply)
		time.Sleep(4 * time.Second) // until the region knows that it is cut off
		var ok bool
		c.timely("emergency-stop-works", func() (bool, string) {
			var out string
			out, ok = c.try("market suspend --all --timeout 12s")
			return ok, fmt.Sprintf("after %s: %s", fault.apply, lastLines(out, 1))
		})
		if ok {
			shut("blanket-holds", fault.via)
		}
		c.faults(fault.cure)
		c.whole()
		c.endHalts()
	}

	// A trader has read a market, and the reopen is held up until after the next suspend --all.
	c.do("market suspend --all")
	delayed := c.reopening(c.markets[0], c.read(c.markets[0]).Version)
	c.do("market suspend --all")
	c.insist("north-1", c.admin, "MarketService/SetMarketStatus", delayed, nil)
	shut("blanket-outlasts-a-late-reopen", "north-1")
	stop()
	c.audit()
}

// sdk drives the Go SDK through the commands that use it: many short bets with short deadlines, and one long load.
func sdk(c *Case) {
	var mu sync.Mutex
	failures := map[string]string{} // by key: what was said of a bet that failed, and was not in doubt
	var doubts []string
	stop := repeatedly(4, 100*time.Millisecond, func() {
		key := []string{anyOf(c.markets), "ana", c.newID()}
		limit := anyOf([]string{"30ms", "60ms", "200ms", "1s", "3s"})
		command := fmt.Sprintf("bet place %s --selection 1 --price 200 --stake 7 --json --timeout %s --via %s", strings.Join(key, " "), limit, sites[rand.IntN(2)])
		out, err := c.cli(time.Minute, strings.Fields(command)...)
		mu.Lock()
		defer mu.Unlock()
		switch {
		case err == nil:
			answer := new(pb.PlaceBetResponse)
			must(protojson.Unmarshal([]byte(out), answer))
			c.note(answer.Record, c.admin, answer.DurableIn)
		case strings.Contains(out, "in doubt"):
			doubts = append(doubts, strings.Join(key, " "))
		default:
			failures[strings.Join(key, "/")] = out
		}
	})
	history := filepath.Join(c.work, "load.history")
	var load sync.WaitGroup
	load.Go(func() {
		c.try("load --scale 0.03 --duration 26s --prefix sdk --resolves 0.02 --conflicts 0.02 --deadlines 0.05 --suspensions 2 --reads 100 --history " + history)
	})
	time.Sleep(2 * time.Second)
	for _, fault := range [][2]string{
		{"kill north", "start north"}, {"cut south", "heal"}, {"pause north", "resume north"}, {"cut north:south", "heal"}, {"cut south-1", "heal"},
	} {
		c.faults(fault[0])
		time.Sleep(2500 * time.Millisecond)
		c.faults(fault[1])
		c.whole()
	}
	stop()
	load.Wait()
	for _, key := range doubts[:min(len(doubts), 30)] {
		answer := new(pb.ResolveBetResponse)
		out, err := c.cli(time.Minute, strings.Fields("bet resolve --json "+key)...)
		if c.expect("every-key-resolves", err == nil, "%s: %s", key, out) {
			must(protojson.Unmarshal([]byte(out), answer))
			c.note(answer.Record, c.admin, answer.DurableIn)
		}
	}
	ledger := c.audit()
	c.expect("doubt-is-never-failure", len(doubts) > 0, "no bet was ever said to be in doubt")
	for key, says := range failures {
		c.expect("doubt-is-never-failure", ledger[key] == nil, "%s is in the ledger, but the SDK said %s", key, says)
	}
	out, ok := c.try("audit " + history)
	c.expect("sdk-load-is-answered", ok, "%s", lastLines(out, 4))
	c.verdict.Figures = fmt.Sprintf("in-doubt=%d failed=%d ", len(doubts), len(failures))
}
