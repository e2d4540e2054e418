package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"google.golang.org/protobuf/proto"
)

func draw[T any](c *Case, choices ...T) T { return choices[c.dice.IntN(len(choices))] }

func (c *Case) upTo(limit time.Duration) time.Duration {
	return time.Duration(c.dice.Int64N(int64(limit)))
}

// rounds counts for as long as the plan's seconds last.
func (c *Case) rounds(yield func(int) bool) {
	for round := 0; time.Since(c.began) < time.Duration(c.Seconds)*time.Second && yield(round); round++ {
	}
}

// together runs some functions at once.
func together(each ...func()) {
	var wg sync.WaitGroup
	for _, do := range each {
		wg.Go(do)
	}
	wg.Wait()
}

// successes runs some commands at once, and says which exited 0.
func (c *Case) successes(limit time.Duration, commands ...string) (ok []bool, total int) {
	ok = make([]bool, len(commands))
	var wg sync.WaitGroup
	for i, command := range commands {
		wg.Go(func() {
			out, err := c.cli(limit, strings.Fields(command)...)
			c.say("homeward %s: %v: %s", command, err, lastLines(out, 2))
			ok[i] = err == nil
		})
	}
	wg.Wait()
	for _, so := range ok {
		total += count(so)
	}
	return ok, total
}

// crowd sends each new bet to one node, and does not wait for the answer before it sends the next.
func (c *Case) crowd() (stop func()) {
	var sent sync.WaitGroup
	stopSending := repeatedly(1, 3*time.Millisecond, func() {
		sent.Go(func() { c.send(anyOf(c.nodes).Name, betJSON(anyOf(c.markets), c.newID(), 100)) })
	})
	return func() {
		stopSending()
		sent.Wait()
	}
}

// retryEverywhere sends some of the ledger's bets again, to each of some nodes. An aborted key has no stake of its own.
func (c *Case) retryEverywhere(ledger map[string]*pb.Record, nodes []string) {
	var wg sync.WaitGroup
	left := 40
	for _, r := range ledger {
		if left--; left < 0 {
			break
		}
		wg.Go(func() {
			for _, node := range nodes {
				out := new(pb.PlaceBetResponse)
				code := c.insist(node, c.admin, "BetService/PlaceBet", betJSON(r.Market, r.RequestId, cmp.Or(r.Bet.GetStake(), 100)), out)
				c.expect("answer-is-in-ledger", proto.Equal(r, out.Record), "the ledger has {%v}, and a retry at %s got %s {%v}", r, node, code, out.Record)
			}
		})
	}
	wg.Wait()
}

// members asks a node who they are.
func (c *Case) members(via string) (names []string) {
	view := new(pb.GetStatusResponse)
	c.insist(via, c.admin, "ClusterService/GetStatus", "{}", view)
	for _, node := range view.Nodes {
		names = append(names, node.Name)
	}
	slices.Sort(names)
	return names
}

func (c *Case) openMarkets() (open []string) {
	for after := ""; ; {
		page := new(pb.ListMarketsResponse)
		if code := c.insist("south-1", c.admin, "MarketService/ListMarkets", fmt.Sprintf(`{"after":%q,"limit":10000}`, after), page); code != success {
			c.abandon(errors.New("listing the markets: " + code))
		}
		for _, m := range page.Markets {
			if m.Status == pb.MarketStatus_MARKET_STATUS_OPEN {
				open = append(open, m.Id)
			}
		}
		if after = page.NextAfter; after == "" {
			return open
		}
	}
}

// reopenRacesSuspend runs suspend --all while a reopen --all is running, or is frozen at some point of its work.
// The reopen must leave nothing open.
func reopenRacesSuspend(c *Case) {
	const batches, batch = 3, 8000
	for b := range batches {
		var markets []string
		for m := range batch {
			markets = append(markets, fmt.Sprintf(`{"id":"%s.x%d-%d","selections":2}`, sites[m%2], b, m))
		}
		if code := c.insist("north-1", c.admin, "MarketService/CreateMarkets", `{"markets":[`+strings.Join(markets, ",")+`]}`, nil); code != success {
			c.abandon(errors.New("creating markets: " + code))
		}
	}
	traders := c.markets[:2]
	for _, market := range traders {
		c.suspend(market)
	}
	all, races := batches*batch+len(c.markets)-len(traders), 0
	stop := c.wallet()
	for round := range c.rounds {
		older := c.newID()
		c.do("market suspend --all --halt " + older)
		frozen, delay := round%2 == 0, c.upTo(draw(c, 3*time.Millisecond, 30*time.Millisecond, 300*time.Millisecond, 1500*time.Millisecond))
		fault := draw(c, [2]string{}, [2]string{}, [2]string{}, [2]string{"pause north-1", "resume north-1"}, [2]string{"cut north:south", "heal"}, [2]string{"pause north", "resume north"})
		reopen := c.command(context.Background(), "market", "reopen", "--all", "--halt", older, "--timeout", "20s")
		progress, err := reopen.StderrPipe()
		must(err)
		must(reopen.Start())
		ended := make(chan string)
		go func() {
			var last string
			for lines := bufio.NewScanner(progress); lines.Scan(); {
				last = lines.Text()
			}
			ended <- fmt.Sprint(reopen.Wait(), ": ", last)
		}()
		time.Sleep(delay)
		if frozen {
			_ = reopen.Process.Signal(syscall.SIGSTOP)
		}
		if fault[0] != "" {
			c.faults(fault[0])
		}
		out, ok := c.try("market suspend --all --timeout 20s")
		c.expect("emergency-stop-works", ok, "beside reopen --all and %q: %s", fault[0], lastLines(out, 1))
		if fault[0] != "" {
			c.faults(fault[1])
		}
		_ = reopen.Process.Signal(syscall.SIGCONT)
		says := <-ended
		open := c.openMarkets()
		story := fmt.Sprintf("reopen --all began %v before suspend --all (frozen=%v) and ended with %s; %d of %d markets are open", delay, frozen, says, len(open), all)
		c.say("%s", story)
		c.expect("reopen-all-spares-traders", len(common(traders, open)) == 0, "%s", story)
		if ok {
			races++
			c.expect("blanket-outlasts-a-running-reopen", len(open) == 0, "%s", story)
		}
		c.whole()
		c.endHalts()
		c.expect("reopen-all-spares-traders", len(common(traders, c.openMarkets())) == 0, "%s", story)
	}
	c.do("market suspend --all")
	c.endHalts()
	open := c.openMarkets()
	c.expect("blanket-is-lifted", len(open) == all, "%d of %d markets are open", len(open), all)
	stop()
	c.audit()
	c.verdict.Figures = fmt.Sprintf("races=%d ", races)
}

// useRevoked keeps sending a bet, a suspension and a new token to each of some nodes, with a token whose revocation has succeeded.
// What it makes, if anything, has "revoked" in its name.
func (c *Case) useRevoked(secret, when string, nodes []int) (stop func()) {
	var sent sync.WaitGroup
	stopSending := repeatedly(1, 25*time.Millisecond, func() {
		for _, i := range nodes {
			id := "revoked-" + c.newID()
			for _, call := range [][2]string{
				{"BetService/PlaceBet", betJSON(anyOf(c.markets), id, 5)},
				{"MarketService/SetMarketStatus", fmt.Sprintf(`{"market":%q,"requestId":%q,"status":"MARKET_STATUS_SUSPENDED"}`, c.markets[0], id)},
				{"AccessService/CreateToken", tokenJSON(id, "admin")},
			} {
				sent.Go(func() {
					code := c.call(c.nodes[i].Name, secret, call[0], call[1], nil)
					c.expect("revoked-token-commits-nothing", code != success, "%s, %s succeeded at %s", when, call[0], c.nodes[i].Name)
				})
			}
		}
	})
	return func() {
		stopSending()
		sent.Wait()
	}
}

// nothingRevoked looks for what useRevoked made without being told so.
func (c *Case) nothingRevoked(ledger map[string]*pb.Record) {
	for _, r := range ledger {
		c.expect("revoked-token-commits-nothing", !strings.HasPrefix(r.RequestId, "revoked-"), "the ledger has {%v}", r)
	}
	tokens := c.do("token list")
	c.expect("revoked-token-commits-nothing", !strings.Contains(tokens, "revoked-"), "the tokens are %s", lastLines(tokens, 5))
}

// revocations revokes a token while some nodes cannot hear of it, and uses it at those from then until after they are back.
func revocations(c *Case) {
	stop := c.wallet()
	confirmed := 0
	for round := range c.rounds {
		name := fmt.Sprint("leaked-", round)
		secret := c.newToken(name, "admin")
		target := draw(c, "north", "south", "witness", "north-1", "north-2", "south-1", "south-2")
		nodes := c.named(target)
		ctx, cancel := context.WithCancel(context.Background())
		s := c.stream(ctx, c.nodes[nodes[0]].Name, secret, "BetService/PlaceBets")
		for _, i := range nodes {
			c.insist(c.nodes[i].Name, secret, "BetService/PlaceBet", betJSON(c.markets[1], c.newID(), 5), nil)
		}
		before, after := []string{"pause " + target}, []string{"resume " + target}
		switch round % 5 {
		case 1: // it wakes, and still hears nobody
			before = append(before, "cut "+target)
		case 2:
			before, after = []string{"cut " + target}, nil
		case 3:
			before, after = []string{"snapshot " + target}, []string{"cut " + target, "rollback " + target, "start " + target}
		case 4:
			before, after = []string{"slow " + target, "cut witness>" + target, "cut north:south"}, []string{"resume " + target}
		}
		c.faults(slices.DeleteFunc(before, func(fault string) bool { return fault == "cut witness>witness" })...)
		var away []int
		if round%5 < 3 {
			away = nodes
		}
		time.Sleep(c.upTo(300 * time.Millisecond))
		done := func() {}
		if c.tryToRevoke(name, away) {
			confirmed++
			done = c.useRevoked(secret, fmt.Sprint("after ", before), nodes)
			item := c.item(c.markets[1], 5)
			item.RequestId = "revoked-" + item.RequestId
			_ = s.SendMsg(&pb.PlaceBetsRequest{Items: []*pb.Item{item}}) // the stream may have ended
		}
		time.Sleep(200 * time.Millisecond)
		c.faults(after...)
		time.Sleep(c.upTo(time.Second))
		c.faults("heal")
		c.whole()
		done()
		cancel()
		c.revokeForGood(name, secret)
	}
	stop()
	c.nothingRevoked(c.audit())
	c.verdict.Figures = fmt.Sprintf("revocations=%d ", confirmed)
}

// rivalOperators gives commands at the same moment, some of which cannot both succeed.
func rivalOperators(c *Case) {
	stop := c.wallet()
	ctx, cancel := context.WithTimeout(context.Background(), mendLimit)
	defer cancel()
	var adds []func()
	newcomers := []string{"north-2", "north-3", "south-2", "witness-2"}
	results, begun, interrupts := make([]<-chan error, len(newcomers)), make([]bool, len(newcomers)), make([]func(), len(newcomers))
	for i, name := range newcomers {
		first, interrupt := context.WithCancel(ctx)
		defer interrupt()
		interrupts[i] = interrupt
		adds = append(adds, func() { results[i], begun[i] = c.hosts.add(first, name) })
	}
	together(adds...)
	for i, name := range newcomers {
		kept := true
		for _, file := range []string{"homeward.toml", "cluster.json"} {
			listed := strings.Contains(c.log("cluster/"+file), c.hosts.addresses[name]+":")
			kept = c.expect("adds-at-once-are-all-kept", listed || !begun[i], "four nodes were added at once, and %s lacks %s", file, name) && kept
		}
		if !kept || !begun[i] { // the operator runs it again
			interrupts[i]()
			<-results[i]
			if results[i], begun[i] = c.hosts.add(ctx, name); !begun[i] {
				continue
			}
		}
		must(c.hosts.install(name))
		c.faults("start " + name)
	}
	for i, name := range newcomers {
		err := <-results[i]
		c.expect("change-completes", err == nil, "node add %s, beside three more: %v", name, err)
	}
	c.whole()

	// Two operators give one name to two hosts.
	var codes [2]string
	vias := []string{"north-1", "south-1"}
	atBoth := func(token func(i int) string, method string, body func(i int) string) int {
		call := func(i int) func() { return func() { codes[i] = c.insist(vias[i], token(i), method, body(i), nil) } }
		together(call(0), call(1))
		c.say("%s, in both regions: %v", method, codes)
		return count(codes[0] == success) + count(codes[1] == success)
	}
	admin := func(int) string { return c.admin }
	won := atBoth(admin, "NodeService/AddNode", func(i int) string {
		host := c.hosts.addresses[[]string{"south-3", "witness-3"}[i]]
		return fmt.Sprintf(`{"name":"south-3","url":"http://%s:%d","peerAddress":"%s:%d"}`, host, c.hosts.port, host, c.hosts.peerPort)
	})
	c.expect("one-rival-wins", won == 1, "one name was added on two hosts: %v", codes)
	c.do("node remove south-3")
	for round := range 10 {
		won = atBoth(admin, "AccessService/CreateToken", func(i int) string { return tokenJSON(fmt.Sprint("twin-", round), []string{"read", "bets"}[i]) })
		c.expect("one-rival-wins", won == 1, "one token was created with two roles: %v", codes)
		won = atBoth(admin, "MarketService/CreateMarkets", func(i int) string {
			return fmt.Sprintf(`{"markets":[{"id":"%s.twin-%d","selections":%d}]}`, sites[round%2], round, 2+i)
		})
		c.expect("other-rules-refused", won == 1, "one market was created with two sets of rules: %v", codes)
	}
	won = atBoth(admin, "NodeService/EmptyRegion", func(i int) string { return fmt.Sprintf(`{"region":%q}`, sites[i]) })
	c.expect("one-rival-wins", won == 1, "both regions were emptied: %v", codes)
	c.successes(mendLimit, "region return north", "region return south")

	// Each site's nodes are all removed at once. One must stay.
	names := []string{"north-1", "north-2", "north-3", "south-1", "south-2", "witness-1", "witness-2"}
	var removals []string
	for _, name := range names {
		removals = append(removals, "node remove "+name)
	}
	removed, _ := c.successes(mendLimit, removals...)
	var left []string
	for i, name := range names {
		if !removed[i] {
			left = append(left, name)
		}
	}
	for _, site := range sites {
		c.expect("voters-never-shrink", strings.Contains(fmt.Sprint(left), site), "every node of %s was removed", site)
	}
	c.whole()
	stop()
	vias = c.members(left[0])
	c.retryEverywhere(c.audit(), vias)

	// The last two admin tokens revoke each other.
	var secrets [2]string
	for i := range secrets {
		out := new(pb.CreateTokenResponse)
		c.insist(vias[0], c.admin, "AccessService/CreateToken", tokenJSON(fmt.Sprint("last-", i), "admin"), out)
		secrets[i] = out.Secret
	}
	for i, name := range c.administrators(vias[0], "last-0", "last-1") {
		out, ok := c.try("token revoke " + name + " --token " + secrets[0])
		isOperator := i == 0 // Its hash is still in every node's configuration.
		c.expect("revoke-waits-for-every-node", ok != isOperator, "it exited 0=%v: %s", ok, out)
	}
	remaining := new(pb.ListTokensResponse)
	c.insist(vias[0], secrets[0], "AccessService/ListTokens", "{}", remaining)
	for _, t := range remaining.Tokens {
		c.expect("revocation-holds", t.Role != "operator" && t.Role != "admin" || strings.HasPrefix(t.Name, "last-"), "%s was revoked, and is listed", t.Name)
	}
	atBoth(func(i int) string { return secrets[i] }, "AccessService/RevokeToken", func(i int) string { return fmt.Sprintf(`{"name":"last-%d"}`, 1-i) })
	c.expect("last-admin-stays", atBoth(func(i int) string { return secrets[i] }, "AccessService/ListTokens", func(int) string { return "{}" }) > 0, "two revoked each other")
}
