package main

import (
	"strings"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// founding starts clusters from init, and founds each in the ways in which an operator can slip: too early, with a command that is killed, and twice.
// In the end every disk is erased, and the nodes must not begin a ledger by themselves.
func founding(c *Case) {
	c.faults("kill all")
	for range c.rounds {
		rig := c.newCluster(c.newID())
		must(rig.hosts.launch())
		k := newCase(rig, c.Setup)
		k.markets, k.began, k.dice, k.callsMade, k.verdict.Breaches = c.markets, c.began, c.dice, c.callsMade, c.verdict.Breaches
		found := func() bool {
			_, ok := k.try("found --wait 2s")
			return ok
		}
		noLedger := func(when string) {
			admin, _ := rig.tokens()
			code := k.call("north-1", admin, "MarketService/CreateMarkets", `{"markets":[{"id":"north.early","selections":2}]}`, nil)
			c.expect("no-ledger-before-found", code != success && !rig.owned(time.Second), "%s, the shards have owners, or a market was created (%s)", when, code)
		}
		first, _ := rig.tokens()
		away := draw(c, rig.nodes...).Name
		k.faults("kill " + away)
		c.expect("no-ledger-before-found", !found(), "found went ahead without %s", away)
		k.faults("start " + away)
		if c.Planted {
			found()
		}
		noLedger("before found")

		if !k.interrupt("found", draw(c, "write", fileCalls)) {
			k.try("found") // The first may have ended just as it was killed, so it may refuse.
		}
		if !c.expect("change-completes", rig.serves(20*time.Second), "found was killed and run again, and bets are not taken") {
			rig.stop()
			return
		}
		k.admin, k.operator = rig.tokens()
		if c.Planted {
			first = k.admin
		}
		k.do("market create " + strings.Join(c.markets, " "))
		for _, code := range []string{k.insist("north-1", first, "BetService/PlaceBet", betJSON(c.markets[0], "early", 5), nil), k.insist("south-1", first, "MarketService/ReadMarket", localRead(c.markets[0]), nil)} {
			c.expect("operator-token-cannot-bet", code == "permission_denied", "init's token got %s", code)
		}

		k.betFor(500 * time.Millisecond)
		k.whole()
		emptied := draw(c, "", "north", "south", "witness")
		if c.Planted {
			emptied = "all"
		}
		if emptied != "" {
			k.faults("kill all", "wipe "+emptied, "start all")
		}
		if !c.expect("found-only-once", !found(), "it went ahead beside a ledger, with %q emptied", emptied) {
			rig.stop()
			return
		}
		k.startAll()
		k.retryEverywhere(k.audit(), []string{"north-1", "south-1"})
		k.faults("wipe all", "start all")
		noLedger("with every disk erased")
		rig.stop()
		c.answers, c.interrupted = append(c.answers, k.answers...), c.interrupted+k.interrupted
	}
}

// floors empties a node, and has it fetch its log over thin links. As soon as an owner has named it, the other sites restart, or every node does.
// No operator may be needed, and nothing may be lost.
func floors(c *Case) {
	for range c.rounds {
		side := c.dice.IntN(2)
		node := sites[side] + "-1"
		stop := c.crowd()
		c.pile(node, 10_000)
		c.whole()
		c.faults("wipe "+node, "thin "+sites[side]+"@1", "start "+node)
		fetching := 0
		named := within(20*time.Second, func() bool {
			view := new(pb.GetStatusResponse)
			c.call(node, c.operator, "ClusterService/GetStatus", "{}", view)
			fetching = 0
			for _, r := range view.Replicas {
				if r.LostData && r.Floor == nil {
					return false
				}
				fetching += count(r.Floor != nil)
			}
			return len(view.Replicas) == 2*c.PerHome
		})
		c.say("%s has been named: %v, and has a floor in %d shards", node, named, fetching)
		time.Sleep(300 * time.Millisecond) // for it to be saved
		c.faults("pause "+sites[1-side], "pause witness", "kill "+sites[1-side], "kill witness", draw(c, "heal", "kill "+sites[side]))
		if c.Planted {
			c.faults("wipe " + node)
		}
		c.faults("heal", "start north", "start south", "start witness")
		if named && !c.expect("floor-needs-no-operator", c.serves(20*time.Second), "%s had a floor in %d shards, every node is up, and bets do not go on", node, fetching) {
			c.try("status")
		}
		c.startAll()
		stop()
	}
	c.bothRegionsAgree()
}
