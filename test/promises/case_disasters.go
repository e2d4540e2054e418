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

// recoverIfStopped does as a careful operator does: it waits, tries recover, and accepts loss only if that refuses.
// It returns the list of shards that were given up, and whether bets go on.
func (c *Case) recoverIfStopped(without string) (listed string, serving bool) {
	if c.serves(3 * time.Second) {
		return "", true
	}
	command := "recover --yes --timeout 500ms --wait 12s --without " + without
	out, ok := c.try(command)
	if !ok && strings.Contains(out, "--accept-loss") {
		out, ok = c.try(command + " --accept-loss")
		if !ok && strings.Contains(out, "nobody was elected yet") { // It has only set aside a log that was cut short.
			out, ok = c.try(command + " --accept-loss")
		}
		_, listed, _ = strings.Cut(out, "give up")
	}
	if !ok {
		c.try("status")
	}
	// It may refuse, as it does if the folder lists a node that the survivors never heard of. If it goes ahead, it must work.
	c.expect("recover-goes-ahead", ok || strings.Contains(out, "refusing") || c.serves(time.Second), "%s", lastLines(out, 3))
	return listed, ok
}

// startAll starts every node, and runs the recover that status asks for, if it does. That accepts no loss.
func (c *Case) startAll() {
	c.faults("heal", "start north", "start south", "start witness")
	if !c.serves(8 * time.Second) {
		out, _ := c.try("status")
		if all := withoutFlag.FindAllStringSubmatch(out, -1); all != nil {
			c.try("recover --yes --wait 12s --without " + strings.Trim(all[len(all)-1][1], ","))
		}
	}
	c.whole()
}

// disasters draws, round after round, a swap of members and a disaster in the middle of it: a region dies, the rest restart, and it or the witness may lose its disks.
// The other region may have missed the swap, and the dead one may later recover too, knowing nothing of the first recovery.
// A bet may be lost only if it came after the cluster was last whole, on a shard that recover listed. A revocation from before must stay.
func disasters(c *Case) {
	stop := c.crowd()
	givenUp := map[*pb.Record]bool{}
	members, losses := c.members("north-1"), 0
	for round := range c.rounds {
		name := fmt.Sprint("leaked-", round)
		token := new(pb.CreateTokenResponse)
		c.insist(members[0], c.admin, "AccessService/CreateToken", tokenJSON(name, "admin"), token)
		c.do("token revoke " + name)
		safe := len(c.answered())
		time.Sleep(500 * time.Millisecond)
		c.whole()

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
			atRisk := c.answered()[safe:]
			if witnessFate == "wipe" {
				doomed += ",witness"
			}
			listed, serving := c.recoverIfStopped(doomed)
			losses += count(listed != "")
			for _, r := range atRisk {
				givenUp[r] = givenUp[r] || strings.Contains(listed, c.shardOf(r.Market)+":")
			}
			time.Sleep(c.upTo(time.Second))
			return serving
		}
		fate := draw(c, "kill", "kill", "wipe")
		if recoverAlone(survivor, doomed, fate, draw(c, "wipe", "wipe", "kill")) && fate == "kill" && c.dice.IntN(2) == 0 {
			recoverAlone(doomed, survivor, "kill", "wipe")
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
	ledger := c.audit(func(r *pb.Record) bool { return givenUp[r] })
	c.retryEverywhere(ledger, members)
	c.expectOneRecordAPlace()
	c.verdict.Figures = fmt.Sprintf("losses-accepted=%d ", losses)
}

// expectOneRecordAPlace holds even of the answers that were given up, since an epoch is never used again.
func (c *Case) expectOneRecordAPlace() {
	places := map[string]*pb.Record{}
	for _, r := range c.answered() {
		place := fmt.Sprint(r.Market, " ", r.Epoch, " ", r.Position)
		first := places[place]
		c.expect("epochs-are-never-reused", first == nil || keyOf(first) == keyOf(r), "{%v} and {%v}", first, r)
		places[place] = r
	}
}

// rivalRegistries has each region recover with loss, and change its tokens, knowing nothing of the other. The second revokes a token.
// The first then returns with its disk, and is sent that token, and changes from the operator, from the moment that it starts.
func rivalRegistries(c *Case) {
	for round := range c.rounds {
		first, second := sites[round%2], sites[1-round%2]
		name := fmt.Sprint("leaked-", round)
		secret := c.newToken(name, "admin")
		c.whole()
		recoverAlone := func(survivor, without string, changes int) {
			c.faults("kill north", "kill south", "wipe witness", "start witness", "start "+survivor)
			if _, serving := c.recoverIfStopped(without + ",witness"); !serving {
				c.abandon(errors.New("the cluster is stopped"))
			}
			for range changes {
				c.insist(survivor+"-1", c.admin, "AccessService/CreateToken", tokenJSON(c.newID(), "read"), nil)
			}
		}
		recoverAlone(first, second, 1+c.dice.IntN(6))
		recoverAlone(second, first, c.dice.IntN(2))
		if !c.tryToRevoke(name) {
			c.abandon(errors.New("the token could not be revoked"))
		}
		kept := c.betFor(300 * time.Millisecond)
		stop := c.useRevoked(secret, "as the side that was given up returned", c.named(first))
		stopChanges := repeatedly(2, 20*time.Millisecond, func() {
			c.call(first+"-1", c.admin, "AccessService/CreateToken", tokenJSON(c.newID(), "read"), nil)
		})
		c.faults("start " + first)
		c.whole()
		stopChanges()
		stop()
		c.refusedEverywhere(secret, "once the side that was given up had caught up")
		c.answers = kept
		c.nothingRevoked(c.audit(nil))
	}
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
		if round > 0 {
			older := filepath.Join(c.work, fmt.Sprint("backup-", round-1))
			_, continued := now.try("backup " + older)
			out, ok := now.try("backup --verify " + older)
			c.expect("backup-stays-good", ok && !continued, "a restored cluster was backed up into the old one's folder (ok=%v): %s", continued, lastLines(out, 1))
		}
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
		must(rig.hosts.found())
		next := newCase(rig, c.Setup)
		next.markets, next.answers, inherited, next.sent, next.began = c.markets, kept, len(kept), now.sent+1000, c.began
		next.verdict.Breaches = c.verdict.Breaches
		now = next
		if !c.expect("restore-is-whole", rig.serves(20*time.Second), "a restore exited 0, and the cluster does not start") {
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
		now.retryEverywhere(now.audit(nil), []string{"north-1", "south-1"})
		c.verdict.Tried = append(c.verdict.Tried, now.verdict.Tried...)
		c.verdict.Figures = fmt.Sprintf("restores=%d ", round+1)
	}
	slices.Sort(c.verdict.Tried)
	c.verdict.Tried = slices.Compact(c.verdict.Tried)
}
