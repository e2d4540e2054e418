package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

const rareCalls = "fsync,renameat,renameat2,linkat,unlinkat,mkdirat,ftruncate,fallocate"

// pile places enough bets for the nodes to write to their indexes.
func (c *Case) pile(node string, bets int) {
	var items []*pb.Item
	for range bets {
		items = append(items, c.item(anyOf(c.markets), 100))
	}
	c.batch(node, items)
}

// crashAsItStarts starts a node a few times. Each time it is killed at a system call, and its disk may lose power.
func (c *Case) crashAsItStarts(node string) {
	for range 1 + c.dice.IntN(3) {
		calls := draw(c, rareCalls, rareCalls, fileCalls)
		c.killAt(c.Rig, "serve --config "+filepath.Join(c.hosts.folder(node), "homeward.toml")+" --node "+node, calls, 1+c.dice.IntN(draw(c, 8, 20, 50)), 2*time.Second)
		if c.dice.IntN(4) > 0 {
			c.hosts.unplug(c.named(node))
		}
	}
}

// bothRegionsAgree has each region serve the feed, and some retries, with the other dead.
func (c *Case) bothRegionsAgree() {
	for side := range 2 {
		c.faults("kill " + sites[1-side])
		c.expect("bets-go-on", c.serves(15*time.Second), "the cluster was whole, and %s does not go on alone", sites[side])
		c.retryEverywhere(c.audit(), []string{sites[side] + "-1"})
		c.faults("start " + sites[1-side])
		c.whole()
	}
}

// crashPoints gives a node something to do as it starts: to catch up, fill an empty disk, mend rot, or be refused with a log that a salvage gave up, and then fill its disk anew.
// It crashes in the middle of that, more than once, and must still become a true copy.
func crashPoints(c *Case) {
	for range c.rounds {
		stop := c.crowd()
		side := c.dice.IntN(2)
		node := draw(c, sites[side], sites[side], sites[side], "witness") + "-1"
		c.pile(sites[side]+"-1", 10_000)
		c.whole()
		switch chore := draw(c, "catch up", "empty", "rot", "rot", "parted", "parted"); {
		case chore == "empty":
			c.faults("wipe " + node)
		case chore == "rot":
			c.faults("kill " + node)
			c.say("STEP rot %s %s", node, c.rot(node))
			syncDisk(c.hosts.folder(node))
		case chore == "parted" && node != "witness-1":
			c.safe = len(c.answered())
			time.Sleep(300 * time.Millisecond)
			c.faults("kill " + sites[1-side])
			c.serves(10 * time.Second)
			c.pile(node, 3000)
			c.faults("kill "+sites[side], "wipe witness")
			c.faults("start witness", "start "+sites[1-side])
			if !c.recoverIfStopped(sites[1-side], sites[side]+",witness", c.salvage) {
				c.abandon(errors.New("the cluster is stopped"))
			}
			c.crashAsItStarts(node)
			c.faults("start " + node)
			c.emptyGivenUp()
		default:
			c.faults("kill " + node)
			c.pile(sites[1-side]+"-1", 3000)
		}
		c.crashAsItStarts(node)
		c.startAll()
		stop()
	}
	c.bothRegionsAgree()
	c.expectDecidedOnce()
	c.verdict.Figures = c.salvageFigures() + fmt.Sprintf("crashes=%d ", c.interrupted)
}

// failedWrites leaves bets with two sites, and makes one kind of call fail in one of them, once or from then on. That site may start again on what its cache holds.
// The power then goes everywhere, and the other of the two loses its disks. What the first acknowledged must be on its disk.
func failedWrites(c *Case) {
	for range c.rounds {
		order := c.dice.Perm(3)
		away, victim, partner := sites[order[0]], sites[order[1]], sites[order[2]]
		stop := c.crowd()
		c.faults("kill " + away)
		c.serves(10 * time.Second)
		calls := draw(c, "fsync,fdatasync", "fsync,fdatasync", "fsync", "pwrite64,pwritev", rareCalls)
		injection := fmt.Sprint("error=", draw(c, "EIO", "EIO", "ENOSPC"), ":when=", 1+c.dice.IntN(draw(c, 1, 5, 30)), draw(c, "", "", "+"))
		c.say("STEP %s %s in %s", calls, injection, victim)
		var undos []func()
		for _, i := range c.named(victim) {
			undo, err := c.inject(c.nodes[i].Name, calls, injection)
			if err != nil {
				c.stop()
				unplayable(err.Error())
			}
			undos = append(undos, undo)
		}
		time.Sleep(c.upTo(500 * time.Millisecond))
		c.pile(sites[1-order[0]%2]+"-1", 10_000)
		time.Sleep(c.upTo(time.Second))
		for _, undo := range undos {
			undo()
		}
		if c.dice.IntN(2) == 0 {
			c.faults("kill "+victim, "start "+victim, "start "+away)
			time.Sleep(c.upTo(2 * time.Second))
		}
		c.stopAll()
		c.faults("wipe " + partner)
		c.startAll()
		stop()
	}
	c.verdict.Met = append(c.verdict.Met, "power-cut")
	c.bothRegionsAgree()
}

// hibernations stops some nodes with their clocks. Meanwhile a token is revoked and a market is suspended, and requests wait in their sockets.
// They wake believing that no time has passed, and may be cut off.
func hibernations(c *Case) {
	stop := c.wallet()
	for round := range c.rounds {
		name := fmt.Sprint("leaked-", round)
		secret := c.newToken(name, "admin")
		target := draw(c, "north", "south", "north-1", "north-2", "south-1", "south-2")
		nodes, market := c.named(target), draw(c, c.markets[2:]...)
		clocks := func(edit func(wall, monotonic *dial)) {
			for _, i := range nodes {
				must(c.setClocks(c.nodes[i].Name, edit))
			}
		}
		for _, i := range nodes {
			c.insist(c.nodes[i].Name, secret, "BetService/PlaceBet", betJSON(market, c.newID(), 5), nil)
		}
		c.faults("pause " + target)
		clocks(func(wall, monotonic *dial) { wall.Rate, monotonic.Rate = 0, 0 })
		if c.dice.IntN(2) == 0 {
			c.faults("cut " + target)
		}
		done := func() {}
		revoked := c.tryToRevoke(name, nodes)
		version := c.suspend(market)
		if revoked {
			done = c.useRevoked(secret, "after a hibernation of "+target, nodes)
		}
		stopAsking := repeatedly(4, 10*time.Millisecond, func() {
			node := c.nodes[anyOf(nodes)].Name
			bet, reading := new(pb.PlaceBetResponse), new(pb.ReadMarketResponse)
			late := strings.Replace(betJSON(c.markets[1], c.newID(), 5), "{", fmt.Sprintf(`{"notAfter":%q,`, time.Now().Add(-time.Second).UTC().Format(time.RFC3339Nano)), 1)
			together(func() {
				c.call(node, c.admin, "BetService/PlaceBet", betJSON(market, c.newID(), 5), bet)
				c.expect("suspension-holds", bet.Record.GetOutcome() != pb.Outcome_OUTCOME_ACCEPTED, "%s gave {%v}", node, bet)
			}, func() {
				code := c.call(node, c.admin, "MarketService/ReadMarket", fmt.Sprintf(`{"market":%q}`, market), reading)
				c.expect("owner-read-is-fresh", code != success || reading.Version >= version, "after version %d, %s gave {%v}", version, node, reading)
			}, func() {
				out := new(pb.PlaceBetResponse)
				c.call(node, c.admin, "BetService/PlaceBet", late, out)
				c.expect("deadlines-hold", out.Record.GetOutcome() != pb.Outcome_OUTCOME_ACCEPTED, "%s gave {%v} for %s", node, out, late)
			})
		})
		time.Sleep(300 * time.Millisecond)
		rate := draw(c, int64(0), trueRate, trueRate)
		clocks(func(wall, monotonic *dial) { wall.Rate, monotonic.Rate = rate, rate })
		c.faults("resume " + target)
		time.Sleep(c.upTo(time.Second))
		c.faults("heal")
		time.Sleep(c.upTo(time.Second))
		clocks(func(wall, monotonic *dial) { *wall, monotonic.Rate = dial{wall.Since, trueRate, wall.Since}, trueRate })
		c.whole()
		done()
		stopAsking()
		c.insist("north-1", c.admin, "MarketService/SetMarketStatus", c.reopening(market, version), nil)
	}
	stop()
	c.nothingRevoked(c.audit())
}
