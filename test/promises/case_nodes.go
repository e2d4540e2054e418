package main

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"
)

// syncs holds up the syncs of one site after another. An answer that comes sooner may not name that site.
func syncs(c *Case) {
	const delay = 400 * time.Millisecond
	for _, slow := range [][]string{{"north"}, {"south"}, {"south", "witness"}, {"north", "witness"}} {
		var undos []func()
		for _, site := range slow {
			undo, err := c.delaySyncs(site+"-1", delay)
			if err != nil {
				c.stop()
				unplayable(err.Error())
			}
			undos = append(undos, undo)
		}
		c.say("STEP slow-disk %v", slow)
		stop := repeatedly(8, 10*time.Millisecond, func() {
			sent := time.Now()
			if answer := c.bet(anyOf(c.nodes).Name, anyOf(c.markets), 100); answer != nil {
				took := time.Since(sent)
				c.expect("sync-comes-first", took >= delay || len(common(slow, answer.DurableIn)) == 0,
					"each sync in %v takes %v, but after %v came {%v}", slow, delay, took, answer)
			}
		})
		time.Sleep(3 * time.Second)
		stop()
		for _, undo := range undos {
			undo()
		}
		c.whole()
	}
	c.audit()
}

// health looks at what a node tells a balancer, a monitor and a caller when it cannot serve.
func health(c *Case) {
	c.betFor(time.Second)
	c.whole()
	ready := func(node string) bool {
		status, _ := c.get(node, "/readyz")
		return status == http.StatusOK
	}
	c.faults("cut north")
	c.timely("readiness-is-true", func() (bool, string) {
		return within(4*time.Second, func() bool { return !ready("north-1") }), "north-1 is ready 4 s after it was cut off"
	})
	c.timely("answer-comes-in-2s", func() (bool, string) {
		sent := time.Now()
		code := c.call("north-1", c.admin, "BetService/PlaceBet", betJSON(c.markets[0], c.newID(), 100), nil)
		took := time.Since(sent)
		return code == "unavailable" && took < 2250*time.Millisecond, fmt.Sprintf("a node with no owner gave %s after %v", code, took)
	})
	c.expect("readiness-is-true", ready("south-1") && c.bet("south-1", c.markets[0], 100) != nil, "south-1 is not ready, or takes no bet")
	c.faults("heal")
	c.whole()

	stop := c.wallet()
	time.Sleep(500 * time.Millisecond)
	c.faults("pause south", "pause witness")
	time.Sleep(600 * time.Millisecond)
	c.faults("resume south", "resume witness")
	c.whole()
	traced := within(3*time.Second, func() bool { return strings.Contains(c.log("cluster/logs/north-1.log"), "slow bet") })
	c.expect("slow-bets-are-traced", traced, "bets waited 600 ms in north-1, and its log has no trace")
	c.metrics()

	c.timely("sigterm-ends-in-7s", func() (bool, string) {
		pid := c.pid("north-1")
		if pid == 0 { // To signal that would end this program's whole process group.
			return false, "north-1 had already stopped"
		}
		must(syscall.Kill(pid, syscall.SIGTERM))
		return within(7*time.Second, func() bool { return c.pid("north-1") == 0 }), "north-1 still runs"
	})
	stop()
	c.audit()
}

func (c *Case) metrics() {
	page := func(path string) string {
		text, err := os.ReadFile(filepath.Join(c.docs, path))
		must(err)
		return string(text)
	}
	var all string
	for _, node := range c.nodes {
		_, text := c.get(node.Name, "/metrics")
		all += text
	}
	for _, name := range regexp.MustCompile(`homeward_[a-z_]+`).FindAllString(page("monitoring.md"), -1) {
		c.expect("metrics-are-as-documented", strings.Contains(all, "# TYPE "+name+" "), "no node has %s", name)
	}
	tells := slices.ContainsFunc(c.markets, func(market string) bool { return strings.Contains(all, market) })
	c.expect("metrics-are-as-documented", !tells && !strings.Contains(all, `"ana"`), "they name a market or an account")
	runbooks := page("runbooks.md")
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(page("../deploy/prometheus/alerts.yml"), -1) {
		c.expect("alerts-have-runbooks", strings.Contains(runbooks, "## "+alert[1]+"\n"), "%s has none", alert[1])
	}
}

// restartWithABadFile gives north-1 one bad configuration after another. `node restart` must then leave it running.
func restartWithABadFile(c *Case) {
	stop := c.wallet()
	path := filepath.Join(c.hosts.folder("north-1"), "homeward.toml")
	good := c.log("cluster/homeward.toml")
	for _, edit := range [][2]string{
		{`lease = `, `leese = `},
		{`lease = "200ms"`, `lease = "0s"`},
		{`credentials = "north-1/`, `credentials = "nowhere/`},
		{`api_listen = "` + c.hosts.addresses["north-1"], `api_listen = "192.0.2.1`}, // nobody's address
		{`api_listen = "` + c.hosts.addresses["north-1"], `api_listen = "0.0.0.0`},   // which needs TLS
	} {
		c.whole()
		must(os.WriteFile(path, []byte(strings.Replace(good, edit[0], edit[1], 1)), 0o644))
		out, _ := c.cli(8*time.Second, "node", "restart", "north-1")
		c.say("with %s: %s", edit[1], lastLines(out, 2))
		c.expect("restart-checks-first", c.pid("north-1") != 0, "with %s, node restart stopped north-1 for good: %s", edit[1], lastLines(c.log("cluster/logs/north-1.log"), 1))
		must(os.WriteFile(path, []byte(good), 0o644))
		c.faults("start north-1")
	}
	c.whole()
	stop()
	c.audit()
}

// peak sends the brief's whole load, and kills North under it, with 40,000 retries a second.
// The 400 ms are judged before the fault: in so short a run, the bets that wait out a lease are more than 0.1%.
func peak(c *Case) {
	const killAt, startAt, length = 12 * second, 24 * second, 32 * second
	cluster, err := openCluster(filepath.Join(c.dir, "cluster.json"))
	must(err)
	lags := make([]Tick, length/second)
	h, err := runLoad(cluster, Options{Rate: Schedule{{0, float64(c.Rate)}}, Replays: Schedule{{0, 2000}, {killAt, float64(c.Rate) * 2 / 3}, {killAt + 10*second, 2000}},
		HotShare: 25.0 / 60, Markets: 200_000, Reads: 4000, Workers: 2, Length: time.Duration(length) * time.Microsecond,
		Hedge: 120 * time.Millisecond, Patience: 3 * time.Second, Drain: time.Minute,
		Beside: func(l *Load) {
			c.worstLag()
			for at := second; at <= length; at += second {
				time.Sleep(time.Until(l.Start.Add(time.Duration(at) * time.Microsecond)))
				lags[at/second-1] = c.worstLag()
				switch at {
				case killAt:
					c.faults("kill north")
				case startAt:
					c.faults("start north")
				}
			}
		}})
	must(err)
	t := timingOf(h)
	t.timeline(os.Stdout)
	c.whole()
	h.Ledgers, err = fetchLedgers(cluster, h.marketNames(), 2*time.Minute)
	must(err)
	c.verdict.Breaches = checkSafety(h)
	c.verdict.Tried = append(c.verdict.Tried, "exactly-once", "answer-is-in-ledger", "regions-agree")
	c.verdict.Met = append(c.verdict.Met, "region-loss")

	// These limits are a few leases long, so a rig that is a quarter of one late spoils them.
	judge := func(rule string, from, to Tick) Figures {
		f := t.between(from, to)
		miss := f.breaches()[rule]
		if lag := max(f.lag, slices.Max(lags[from/second:to/second])); miss != nil && lag > rigLimit/4 {
			c.verdict.Starved.add(rule, "%s (the rig was %v ms late)", miss.example, lag)
		} else {
			c.expect(rule, miss == nil, "from %s to %s s: %v", secs(from), secs(to), f)
		}
		return f
	}
	calm := judge("p99.9-in-400ms", 0, killAt-second)
	loss := judge("still-markets-in-250ms", killAt-second, startAt)
	judge("doubt-ends-in-10s", 0, length)
	judge("every-key-resolves", 0, length)
	c.verdict.Figures = fmt.Sprintf("records=%d calm-p99.9=%v still-p99=%v longest=%v ", len(h.Ledgers[0].Entries), calm.p999, loss.still, loss.longest)
}
