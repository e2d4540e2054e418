package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
)

// batch sends some items on a stream of their own, notes their records, and returns those that are undecided.
func (c *Case) batch(node string, items []*pb.Item) (inDoubt []*pb.Item) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	for i, item := range items {
		item.Tag = uint64(i)
	}
	inDoubt = slices.Clone(items)
	cluster := &Cluster{Token: c.admin, Nodes: c.nodes}
	conn := cluster.dial(cluster.index(node))
	defer conn.Close()
	s, err := cluster.stream(ctx, conn, "BetService/PlaceBets")
	if err != nil || errors.Join(s.SendMsg(&pb.PlaceBetsRequest{Items: items}), s.CloseSend()) != nil {
		return inDoubt
	}
	for in := new(pb.PlaceBetsResponse); s.RecvMsg(in) == nil; in = new(pb.PlaceBetsResponse) {
		for _, a := range in.Answers {
			if a.Error != nil {
				code := a.Error.Code
				c.expect("errors-are-retryable", code == pb.ErrorCode_ERROR_CODE_UNAVAILABLE || code == pb.ErrorCode_ERROR_CODE_RESOURCE_EXHAUSTED, "{%v}", a.Error)
				continue
			}
			c.note(a.Record, c.admin, a.DurableIn)
			c.expect("two-sites", len(a.DurableIn) >= 2, "{%v}", a)
			c.expect("right-decision", a.Record.Outcome == pb.Outcome_OUTCOME_ACCEPTED || items[a.Tag].Resolve && a.Record.Outcome == pb.Outcome_OUTCOME_ABORTED, "{%v}", a.Record)
			inDoubt[a.Tag] = nil
		}
	}
	return slices.DeleteFunc(inDoubt, func(item *pb.Item) bool { return item == nil })
}

// spentBudget kills a region, and bets until the witness refuses. Keys must still be resolved, and a market suspended.
// The region that took those bets then loses its disks, so that the witness has their only copy when the other returns.
func spentBudget(c *Case) {
	spent := 0
	for range c.rounds {
		side := c.dice.IntN(2)
		dead, alive := sites[side], sites[1-side]
		c.faults("kill " + dead)
		c.serves(10 * time.Second)
		var inDoubt []*pb.Item
		for refusals, batches := 0, 0; refusals < 3; batches++ {
			var items []*pb.Item
			for range 2000 {
				items = append(items, c.item(anyOf(c.markets), 100))
			}
			left := c.batch(alive+"-1", items)
			inDoubt = append(inDoubt, left[:min(len(left), 50)]...)
			refusals += count(len(left) == len(items))
			if !c.expect("budget-is-kept", batches < 50*c.Budget, "the witness has taken %d batches of 2,000 bets into %d MiB", batches, c.Budget) {
				break
			}
		}
		spent++
		out, ok := c.try("status")
		if !c.expect("status-tells-of-stops", !ok && strings.Contains(out, "budget"), "bets are refused, and status says %s", lastLines(out, 8)) {
			began := time.Now()
			within(5*time.Second, func() bool { return !c.serves(0) })
			c.say("it went on exiting 0 for %v", time.Since(began))
		}
		var resolves []*pb.Item
		for _, item := range inDoubt[max(0, len(inDoubt)-200):] {
			resolves = append(resolves, &pb.Item{Market: item.Market, Account: item.Account, RequestId: item.RequestId, Resolve: true})
		}
		c.timely("doubt-ends-in-10s", func() (bool, string) {
			ok := within(10*time.Second, func() bool { resolves = c.batch(alive+"-1", resolves); return len(resolves) == 0 })
			return ok, fmt.Sprintf("with the witness's budget spent, %d keys stay in doubt", len(resolves))
		})
		out, ok = c.try("market suspend --all --timeout 10s")
		c.expect("emergency-stop-works", ok, "with the witness's budget spent: %s", lastLines(out, 1))

		c.faults(draw(c, "kill ", "wipe ", "wipe ")+alive, "start "+dead)
		time.Sleep(c.upTo(2 * time.Second))
		if c.dice.IntN(2) == 0 {
			c.faults("kill witness")
		}
		c.startAll()
		c.expect("blanket-holds", !ok || len(common(c.markets, c.openMarkets())) == 0, "a market is open")
		c.endHalts()
		for _, market := range c.markets {
			answer := c.bet(dead+"-1", market, 100)
			c.expect("bets-go-on", answer.GetRecord().GetOutcome() == pb.Outcome_OUTCOME_ACCEPTED, "every copy is back, and %s gave {%v}", market, answer)
		}
	}
	c.retryEverywhere(c.audit(), []string{"north-1", "south-1"})
	c.verdict.Figures = fmt.Sprintf("budgets-spent=%d ", spent)
}

// surge confines the nodes to one core, and for three seconds offers them forty times the plan's rate. They then get their cores back.
// Nothing may be wrong, and from 20 s after the surge every bet must be answered within 10 s.
func surge(c *Case) {
	const from, to, calm, length = 3 * second, 6 * second, 26 * second, 34 * second
	cluster, err := openCluster(filepath.Join(c.dir, "cluster.json"))
	must(err)
	rate := float64(c.Rate)
	confine := func(l *Load, at Tick, cores []int) {
		time.Sleep(time.Until(l.Start.Add(time.Duration(at) * time.Microsecond)))
		for _, node := range c.nodes {
			pin(c.pid(node.Name), cores)
		}
	}
	h, err := runLoad(cluster, Options{Rate: Schedule{{0, rate}, {from, 40 * rate}, {to, rate}}, Replays: Schedule{{0, rate / 10}},
		HotShare: 25.0 / 60, Markets: 2000, Reads: c.Rate / 5, Workers: 2, Length: time.Duration(length) * time.Microsecond,
		Hedge: 120 * time.Millisecond, Patience: 3 * time.Second, Drain: time.Minute, Varied: true, Capped: c.Capped,
		Beside: func(l *Load) {
			confine(l, from, c.cores[:1])
			confine(l, to, c.cores)
		}})
	must(err)
	t := timingOf(h)
	t.timeline(os.Stdout)
	c.whole()
	h.Ledgers, err = fetchLedgers(cluster, h.marketNames(), 2*time.Minute)
	must(err)
	for rule, breach := range checkSafety(h) {
		c.verdict.Breaches[rule] = breach
	}
	c.verdict.Tried = append(c.verdict.Tried, "exactly-once", "answer-is-in-ledger", "regions-agree", "right-decision", "errors-are-retryable")
	whole, after := t.between(0, length), t.between(calm, length)
	c.expect("every-key-resolves", whole.breaches()["every-key-resolves"] == nil, "%v", whole)
	c.expect("overload-ends", after.longest < doubtLimit, "from %s s on: %v", secs(calm), after)
	c.verdict.Figures = fmt.Sprintf("records=%d refusals=%d longest=%v calm-p99.9=%v ", len(h.Ledgers[0].Entries), h.Errors.size(), whole.longest, after.p999)
}

// greedyToken has one token ask north-1 for far more than it reads, in one way after another. Another token must be served meanwhile.
func greedyToken(c *Case) {
	const limitMiB = (768+128)*5/4 + 64 + 256 // as in hostileClients
	greedy := &Cluster{Token: c.newToken("greedy", "admin"), Nodes: c.nodes}
	var bets, bad []*pb.Item
	var pages []*pb.ReadItem
	for range 10_000 {
		bets = append(bets, c.item(c.markets[0], 5))
		bad = append(bad, &pb.Item{Market: strings.Repeat("?", 300)})
		pages = append(pages, &pb.ReadItem{Market: c.markets[0], Limit: 1000})
	}
	c.batch("north-1", bets)
	pid := c.pid("north-1")
	for _, attack := range []struct {
		method  string
		message proto.Message
		streams int
	}{
		{"BetService/PlaceBets", &pb.PlaceBetsRequest{Items: bets}, 400},
		{"BetService/PlaceBets", &pb.PlaceBetsRequest{Items: bad}, 200},
		{"MarketService/ReadMarkets", &pb.ReadMarketsRequest{Items: pages}, 400},
		{"FeedService/ReadFeed", &pb.ReadFeedRequest{Follow: true}, 400},
		{"BackupService/ReadLog", &pb.ReadLogRequest{}, 400},
		{"BetService/PlaceBets", nil, 20_000},
	} {
		ctx, cancel := context.WithCancel(context.Background())
		var conns []*grpc.ClientConn
		var senders sync.WaitGroup
		var wire ready
		if attack.message != nil {
			wire, _ = proto.Marshal(attack.message)
		}
		for i := range attack.streams {
			if i%50 == 0 {
				conns = append(conns, greedy.dial(greedy.index("north-1")))
			}
			conn := conns[len(conns)-1]
			senders.Go(func() {
				s, err := greedy.stream(ctx, conn, attack.method)
				for sent := 0; err == nil && wire != nil && sent < 3; sent++ {
					err = s.SendMsg(wire)
				}
			})
		}
		size := 0
		within(4*time.Second, func() bool { size = max(size, residentMiB(pid)); return size > limitMiB })
		served := c.bet("north-1", c.markets[2], 5) != nil
		size = max(size, residentMiB(pid))
		cancel()
		senders.Wait()
		for _, conn := range conns {
			conn.Close()
		}
		c.say("after %d unread streams of %s, north-1 has had %d MiB", attack.streams, attack.method, size)
		c.expect("clients-are-contained", size <= limitMiB && served && c.pid("north-1") == pid,
			"under %d unread streams of %s, north-1 has %d MiB, and took another token's bet: %v", attack.streams, attack.method, size, served)
	}
	c.whole()
	c.audit()
}

// ready is a message that has been encoded already.
type ready []byte

func (r ready) MarshalVT() ([]byte, error) { return r, nil }

// postgres exports into a database of its own, two at a time, while the exports are killed, the database crashes and regions die.
func postgres(c *Case) {
	programs, _ := filepath.Glob("/usr/lib/postgresql/*/bin")
	owner, err := user.Lookup("postgres")
	if len(programs) == 0 || err != nil || os.Geteuid() != 0 {
		c.stop()
		unplayable("it needs root, and Debian's PostgreSQL")
	}
	uid, _ := strconv.Atoi(owner.Uid)
	data, err := os.MkdirTemp("", "homeward-postgres-") // where that user can reach it
	must(errors.Join(err, os.Chown(data, uid, -1)))
	defer os.RemoveAll(data)
	as := func(program string, args ...string) *exec.Cmd {
		cmd := exec.Command(filepath.Join(programs[0], program), args...)
		cmd.Dir = data
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uint32(uid)}, Pdeathsig: syscall.SIGQUIT}
		return cmd
	}
	must(as("initdb", "--no-sync", "-A", "trust", "-D", data).Run())
	port := fmt.Sprint(freePort())
	url := "postgres://postgres@127.0.0.1:" + port + "/postgres"
	query := func(sql string) (string, error) {
		out, err := as("psql", url, "-XAtc", sql).CombinedOutput()
		return strings.TrimSpace(string(out)), err
	}
	var server *exec.Cmd
	start := func() {
		server = as("postgres", "-D", data, "-p", port, "-k", data, "-h", "127.0.0.1")
		must(server.Start())
		within(20*time.Second, func() bool { _, err := query("SELECT 1"); return err == nil })
	}
	start()
	defer func() { end(server, syscall.SIGQUIT) }()

	stop := c.crowd()
	for range c.rounds {
		first := c.spawn("export.log", "export", "--follow", "--postgres", url)
		time.Sleep(c.upTo(300 * time.Millisecond))
		second := c.spawn("export.log", "export", "--follow", "--postgres", url, "--via", "south")
		time.Sleep(c.upTo(time.Second))
		switch region := sites[c.dice.IntN(2)]; c.dice.IntN(4) {
		case 0:
			c.say("STEP the database crashes")
			end(server, syscall.SIGQUIT)
			start()
		case 1:
			c.faults("kill " + region)
			time.Sleep(c.upTo(time.Second))
			c.faults("start " + region)
			c.whole()
		}
		end(first, syscall.SIGKILL)
		end(second, syscall.SIGKILL)
		c.interrupt("export --postgres "+url, "write")
	}
	stop()
	least := pagesOf(c.wholeFeed())
	out, ok := c.try("export --postgres " + url)
	c.expect("export-keeps-going", ok, "%s", lastLines(out, 1))
	text, err := query("SELECT market, position, epoch, account, request_id FROM homeward.records ORDER BY 1, 2")
	var rows [][]string
	for line := range strings.SplitSeq(text, "\n") {
		rows = append(rows, strings.Split(line, "|"))
	}
	if c.expect("postgres-matches-ledger", err == nil && text != "", "%s", text) {
		c.expectRows("postgres-matches-ledger", rows, least, pagesOf(c.wholeFeed()))
	}
	text, err = query("SELECT * FROM homeward.trial_balance WHERE balance <> 0 OR missing_records <> 0 OR misstated_records <> 0")
	c.expect("postgres-matches-ledger", err == nil && text == "", "the trial balance has %s", text)
	c.audit()
	c.verdict.Figures = fmt.Sprintf("rows=%d ", len(rows))
}
