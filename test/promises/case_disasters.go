package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// disasters draws, round after round, a swap of members and a disaster in the middle of it: a region dies, the rest restart, and it or the witness may lose its disks.
// The other region may have missed the swap, and the dead one may later go on alone too, knowing nothing of the first recovery.
// A revocation from before must stay.
func disasters(c *Case) {
	stop := c.crowd()
	c.mayRefuseSalvage = true
	members := c.members("north-1")
	for round := range c.rounds {
		name := fmt.Sprint("leaked-", round)
		token := new(pb.CreateTokenResponse)
		c.insist(members[0], c.admin, "AccessService/CreateToken", tokenJSON(name, "admin"), token)
		c.do("token revoke " + name)
		c.secure(500 * time.Millisecond)

		side := c.dice.IntN(2)
		survivor, doomed, site := sites[side], sites[1-side], sites[c.dice.IntN(2)]
		var old, spare string
		for _, i := range c.named(site) {
			if node := c.nodes[i].Name; !slices.Contains(members, node) {
				spare = node
			} else if old == "" || c.dice.IntN(2) == 0 {
				old = node
			}
		}
		c.faults("wipe "+spare, "start "+spare)
		swap := []string{"node add " + spare, "node remove " + old}
		during := c.dice.IntN(2)
		if during == 1 {
			c.do(swap[0])
		}
		ctx, cancel := context.WithCancel(context.Background())
		change := c.command(ctx, strings.Fields(swap[during])...)
		must(change.Start())
		c.say("STEP %s, in the background", swap[during])
		time.Sleep(c.upTo(draw(c, 300*time.Millisecond, 1500*time.Millisecond)))
		if away := draw(c, "", "kill "+survivor, "cut "+survivor, "kill "+doomed); away != "" {
			c.faults(away)
			time.Sleep(c.upTo(2 * time.Second))
		}
		cancel()
		_ = change.Wait()

		recoverAlone := func(survivor, doomed, doomedFate, witnessFate string) bool {
			c.faults(doomedFate+" "+doomed, witnessFate+" witness", "kill "+survivor, "heal", "start witness", "start "+survivor)
			if witnessFate == "wipe" {
				doomed += ",witness"
			}
			serving := c.recoverIfStopped(survivor, doomed, c.salvage)
			time.Sleep(c.upTo(time.Second))
			return serving
		}
		fate := draw(c, "kill", "kill", "wipe")
		if recoverAlone(survivor, doomed, fate, draw(c, "wipe", "wipe", "kill")) && fate == "kill" && c.dice.IntN(2) == 0 {
			if !recoverAlone(doomed, survivor, "kill", "wipe") && c.disks[doomed] != c.generation() {
				recoverAlone(survivor, doomed, "kill", "wipe") // Of two generations, neither can go on with the other's disks.
			}
		}
		c.startAll()
		for _, command := range swap {
			if out, ok := c.try(command); !ok && command == swap[0] {
				c.expect("change-completes", false, "%s, run again after the recovery: %s", command, lastLines(out, 2))
			}
		}
		c.whole()
		members = c.members(spare)
		c.expect("change-completes", slices.Contains(members, spare) && !slices.Contains(members, old), "after %v the members are %v", swap, members)
		for _, node := range members {
			code := c.insist(node, token.Secret, "AccessService/ListTokens", "{}", nil)
			c.expect("revocation-holds", code != success, "after a recovery, %s takes a token that every node knew to be revoked", node)
		}
	}
	stop()
	c.retryEverywhere(c.audit(), members)
	c.expectDecidedOnce()
	c.verdict.Figures = c.salvageFigures()
}

// rivalRegistries has each region salvaged, and change its tokens, knowing nothing of the other. The second revokes a token.
// The first then returns with its disk. From the moment that it starts it is sent that token, one from before both salvages,
// one that only it has known, and changes from the operator.
func rivalRegistries(c *Case) {
	for round := range c.rounds {
		first, second := sites[round%2], sites[1-round%2]
		name := fmt.Sprint("leaked-", round)
		secrets := []string{c.newToken(name, "admin")}
		c.secure(0)
		goOnAlone := func(survivor, without string, changes int) {
			c.goOnAlone(survivor, without)
			for range changes {
				c.insist(survivor+"-1", c.admin, "AccessService/CreateToken", tokenJSON(c.newID(), "read"), nil)
			}
			secrets = append(secrets, c.newTokenAt(survivor+"-1", name+"-"+survivor, "admin"))
		}
		goOnAlone(first, second, 1+c.dice.IntN(6))
		goOnAlone(second, first, c.dice.IntN(2))
		if !c.tryToRevoke(name+"-"+second, c.named(first)) {
			c.abandon(errors.New("the token could not be revoked"))
		}
		c.betFor(300 * time.Millisecond)
		var stops []func()
		for _, secret := range secrets {
			stops = append(stops, c.useRevoked(secret, "as the side that was given up returned", c.named(first)))
		}
		stops = append(stops, repeatedly(2, 20*time.Millisecond, func() {
			c.call(first+"-1", c.admin, "AccessService/CreateToken", tokenJSON(c.newID(), "read"), nil)
		}))
		c.startAll()
		together(stops...)
		for _, secret := range secrets {
			c.refusedEverywhere(secret, "once the side that was given up had caught up")
		}
		c.nothingRevoked(c.audit())
	}
	c.verdict.Figures = c.salvageFigures()
}

// generations restores a cluster from its backup again and again. Each time two backups share the folder through the loss of a region,
// a first restore is killed, and the new cluster loses a region's disks soon after it starts.
func generations(c *Case) {
	now, inherited, epochs := c, 0, map[string]int{}
	defer func() { now.stop() }()
	for round := range c.rounds {
		folder := filepath.Join(c.work, fmt.Sprint("backup-", round))
		now.betFor(time.Second)
		stop := now.wallet()
		kept, lost := now.answered(), draw(c, sites[0], sites[1])
		delay, backups := c.upTo(60*time.Millisecond), 0
		together(func() { _, backups = now.successes(time.Minute, "backup "+folder, "backup "+folder) }, func() {
			time.Sleep(delay)
			now.faults("kill " + lost)
		})
		stop()
		c.expect("backup-is-whole", backups > 0, "neither of two backups succeeded")
		if round > 0 { // This cluster has all that is in the first folder, and lacks a bet that is in the second.
			for name, may := range map[string]bool{"backup-": true, "ahead-": false} {
				older := filepath.Join(c.work, fmt.Sprint(name, round-1))
				_, continued := now.try("backup " + older)
				out, ok := now.try("backup --verify " + older)
				c.expect("backup-stays-good", ok && continued == may, "a restored cluster was backed up into %s (ok=%v): %s", older, continued, lastLines(out, 1))
			}
		}
		now.bet(sites[count(lost == sites[0])]+"-1", c.markets[0], 100)
		now.do("backup " + filepath.Join(c.work, fmt.Sprint("ahead-", round)))
		for _, r := range now.answered()[inherited:] {
			place := fmt.Sprint(r.Market, " ", r.Epoch)
			used, was := epochs[place]
			c.expect("epochs-are-never-reused", !was || used == round, "after a restore, {%v}", r)
			epochs[place] = round
		}
		now.faults("kill all")

		rig := c.newCluster(c.newID())
		restore := []string{"restore", folder, "--config", filepath.Join(rig.dir, "homeward.toml")}
		limit := c.upTo(150 * time.Millisecond)
		_, err := rig.cli(limit, restore...)
		c.say("a restore, with %v to live: %v", limit, err)
		if err != nil {
			out, err := rig.cli(time.Minute, restore...)
			c.say("and again: %v: %s", err, lastLines(out, 2))
			if err != nil { // the first may have ended just as it was killed, so it may refuse
				rig = c.newCluster(c.newID())
				out, err = rig.cli(time.Minute, "restore", folder, "--config", filepath.Join(rig.dir, "homeward.toml"))
				c.expect("restore-is-whole", err == nil, "%s", lastLines(out, 1))
			}
		}
		must(rig.hosts.launch())
		next := newCase(rig, c.Setup)
		next.markets, next.answers, inherited, next.sent, next.began = c.markets, kept, len(kept), now.sent+1000, c.began
		next.verdict.Breaches = c.verdict.Breaches
		now = next
		if !c.expect("restore-is-whole", rig.owned(20*time.Second), "a restore exited 0, and the cluster does not start") {
			return
		}
		lost = draw(c, sites[0], sites[1])
		now.whole()
		now.faults("wipe "+lost, "start "+lost)
		now.whole()
		open := now.openMarkets()
		c.expect("restore-suspends", len(open) == 0, "%v are open", open)
		now.endHalts()
		open = now.openMarkets()
		c.expect("blanket-is-lifted", len(open) == len(c.markets), "after a restore, only %v are open", open)
		now.retryEverywhere(now.audit(), []string{"north-1", "south-1"})
		c.verdict.Tried = append(c.verdict.Tried, now.verdict.Tried...)
		c.verdict.Figures = fmt.Sprintf("restores=%d ", round+1)
	}
	slices.Sort(c.verdict.Tried)
	c.verdict.Tried = slices.Compact(c.verdict.Tried)
}
