package main

import (
	"bytes"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// Pages are the records of an export, by market and in the order in which they came.
type Pages map[string][]*pb.Record

// pagesOf passes over what is not a whole line of JSON.
func pagesOf(text string) Pages {
	pages := Pages{}
	for line := range bytes.Lines([]byte(text)) {
		if line[0] == '{' && line[len(line)-1] == '\n' {
			r := new(pb.Record)
			must(protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(line, r))
			pages[r.Market] = append(pages[r.Market], r)
		}
	}
	return pages
}

// stray gives a record by which these are not a beginning of a ledger, if there is one.
func (p Pages) stray(ledger Pages) *pb.Record {
	for market, records := range p {
		for i, r := range records {
			if i >= len(ledger[market]) || !proto.Equal(r, ledger[market][i]) {
				return r
			}
		}
	}
	return nil
}

// wholeFeed gives the text of an export, which ends with its cursor.
func (c *Case) wholeFeed() string {
	out, err := c.cli(time.Minute, "export")
	if !c.expect("feed-is-whole", err == nil, "%s", lastLines(out, 1)) {
		c.abandon(errors.New("the ledger cannot be read"))
	}
	return out
}

// keepsakes are what the systems behind Homeward carry from one recovery to the next.
type keepsakes struct {
	*Case
	feeds, files, folders []string
	honoured, refused     int
}

func (k *keepsakes) take() {
	id := k.newID()
	k.feeds = append(k.feeds, k.wholeFeed())
	k.do("export --out " + id + ".json")
	k.do("backup backup-" + id)
	k.files = append(k.files, id+".json")
	k.folders = append(k.folders, "backup-"+id)
}

// carryOn goes on from one of each kind. It must be refused if and only if it holds a record that the ledger no longer has.
func (k *keepsakes) carryOn(i int) {
	before, least := k.feeds[i], pagesOf(k.wholeFeed())
	more, err := k.cli(time.Minute, "export", "--after", printedCursor.FindStringSubmatch(lastLines(before, 1))[1])
	held := pagesOf(k.log(k.files[i]))
	says, exported := k.try("export --out " + k.files[i])
	_, backedUp := k.try("backup " + k.folders[i])
	ledger := pagesOf(k.wholeFeed())

	judge := func(what string, held, now Pages, ok bool, says string) {
		k.honoured += count(ok)
		k.refused += count(!ok)
		if lost := held.stray(ledger); lost != nil {
			k.expect("lost-cursor-is-refused", !ok, "%s went on, although it had read {%v}, which was given up", what, lost)
		} else if k.expect("cursor-is-honoured", ok, "%s had read nothing that was given up: %s", what, lastLines(says, 1)) {
			k.expect("feed-matches-ledger", now.stray(ledger) == nil, "%s went on with {%v}", what, now.stray(ledger))
		}
	}
	judge("a cursor", pagesOf(before), pagesOf(before+"\n"+more), err == nil, more)
	judge(k.files[i], held, pagesOf(k.log(k.files[i])), exported, says)
	out, ok := k.try("backup --verify " + k.folders[i])
	k.expect("backup-stays-good", ok, "%s, carried on (ok=%v): %s", k.folders[i], backedUp, lastLines(out, 1))
	if ok && backedUp {
		k.expectRestored(k.folders[i], least, ledger)
	}
}

// expectRestored restores a backup, which must be a beginning of the ledger and hold some records at least.
func (c *Case) expectRestored(folder string, least, ledger Pages) {
	rig := c.plainCluster(c.newID())
	out, err := rig.cli(time.Minute, "restore", filepath.Join(c.work, folder), "--config", filepath.Join(rig.dir, "homeward.toml"))
	if c.expect("restore-is-whole", err == nil, "%s: %s", folder, lastLines(out, 1)) {
		c.expectLedger(rig, folder, least, ledger)
	}
}

// plainCluster runs init for three nodes, with no disks of their own.
func (c *Case) plainCluster(name string) *Rig {
	plain := &Case{Rig: c.Rig, Setup: Setup{Layout: "1+1+1", Nodes: 1, PerHome: c.PerHome}}
	return plain.newCluster(name)
}

// expectLedger starts a restored cluster, whose records must lie between two others'.
func (c *Case) expectLedger(rig *Rig, from string, least, most Pages) {
	must(rig.hosts.launch())
	defer rig.stop()
	serving := rig.owned(20 * time.Second)
	out, err := rig.cli(time.Minute, "export")
	if !c.expect("restore-is-whole", serving && err == nil, "a restore of %s exited 0, and the cluster cannot be read: %s %s", from, rig.log("dev.log"), lastLines(out, 1)) {
		return
	}
	restored := pagesOf(out)
	open, err := rig.cli(time.Minute, "market", "list", "--status", "open")
	c.expect("restore-suspends", err == nil && strings.HasPrefix(lastLines(open, 1), "0 open"), "%s gives %s", from, lastLines(open, 3))
	c.expect("restore-is-a-prefix", restored.stray(most) == nil, "%s has {%v}, and the ledger has not", from, restored.stray(most))
	c.expect("backup-is-whole", least.stray(restored) == nil, "%s lacks {%v}", from, least.stray(restored))
}

// follower keeps `export --follow` running into one file. It may quit only for a loss, and must for one.
type follower struct {
	*Case
	name  string
	cmd   *exec.Cmd
	ended chan struct{}
	began *Generation
}

// follow starts it, and starts it again if a salvage has ended its token.
func (f *follower) follow() {
	if f.began == f.generation() {
		return
	}
	f.kill()
	cmd, ended := f.spawn(f.name+".log", "export", "--follow", "--out", f.name), make(chan struct{})
	f.cmd, f.ended, f.began = cmd, ended, f.generation()
	go func() {
		_ = cmd.Wait()
		close(ended)
	}()
}

func (f *follower) kill() {
	if f.cmd != nil {
		_ = f.cmd.Process.Kill()
		<-f.ended
	}
}

// judge waits for it to quit or to catch up.
func (f *follower) judge() {
	ledger := pagesOf(f.wholeFeed())
	quit := false
	caughtUp := within(15*time.Second, func() bool {
		select {
		case <-f.ended:
			quit = true
			return true
		default:
			return ledger.stray(pagesOf(f.log(f.name))) == nil
		}
	})
	held := pagesOf(f.log(f.name))
	lost, says := held.stray(pagesOf(f.wholeFeed())), lastLines(f.log(f.name+".log"), 1)
	if quit {
		f.expect("export-keeps-going", lost != nil, "%s had read nothing that was given up: %s", f.name, says)
		return
	}
	f.expect("lost-cursor-is-refused", lost == nil, "%s follows on, although it has {%v}", f.name, lost)
	f.expect("export-keeps-going", caughtUp || lost != nil, "%s has not caught up in 15 s: %s", f.name, says)
}

// stopAll is a power cut.
func (c *Case) stopAll() {
	c.faults("pause all", "kill all")
	if c.RealDisks {
		c.hosts.unplug(c.named("all"))
	}
}

// histories has the regions take turns to go on alone, up to four times running. No region's disk is erased until the turns are over, the witness's often is,
// a salvage may be killed, and the other region may look in for a moment. Cursors, exports and backups are kept from each turn, and carried on in later ones.
func histories(c *Case) {
	k := &keepsakes{Case: c}
	for range c.rounds {
		stop := c.crowd()
		first := len(k.feeds)
		c.secure(300 * time.Millisecond)
		k.take()
		f := &follower{Case: c, name: c.newID() + ".json"}
		f.follow()
		side := c.dice.IntN(2)
		for range 1 + c.dice.IntN(4) {
			side = draw(c, side, 1-side, 1-side, 1-side)
			survivor, without := sites[side], sites[1-side]
			c.stopAll()
			wiped := c.dice.IntN(3) > 0
			if !wiped && c.disks["witness"] != c.disks[survivor] {
				c.faults("start witness", "start "+survivor)
				time.Sleep(time.Second)
				out, ok := c.try("recover --yes --timeout 500ms --wait 2s --without " + without)
				c.expect("recover-refuses", !ok, "it went ahead with the witness of another generation: %s", lastLines(out, 2))
				wiped = true
			}
			if wiped {
				c.faults("wipe witness")
				without += ",witness"
			}
			c.faults("start witness", "start "+survivor)
			if c.recoverIfStopped(survivor, without, c.salvageClumsily) {
				f.follow()
				time.Sleep(c.upTo(500 * time.Millisecond))
				k.carryOn(first + c.dice.IntN(len(k.feeds)-first))
				k.take()
				f.judge()
			}
			if visitor := draw(c, "", "", sites[1-side], sites[1-side]+"-1"); visitor != "" {
				c.faults("start " + visitor)
				time.Sleep(c.upTo(draw(c, 300*time.Millisecond, 1500*time.Millisecond)))
			}
		}
		c.startAll()
		f.judge()
		f.kill()
		for i := first; i < len(k.feeds); i++ {
			k.carryOn(i)
		}
		stop()
		c.audit()
	}
	c.retryEverywhere(c.audit(), c.members("north-1"))
	c.expectDecidedOnce()
	c.verdict.Figures = c.salvageFigures() + fmt.Sprintf("cursors-honoured=%d refused=%d ", k.honoured, k.refused)
}

// briefReturns has the regions take turns, each after a power cut and a recover. The one that is next returns, or one of its nodes does,
// and the cut comes just as the witness stops standing in for it.
// Only a minority is ever missing, so recover must go ahead, and lose nothing.
func briefReturns(c *Case) {
	stop := c.crowd()
	recoveries := 0
	for round := range c.rounds {
		next, other := sites[round%2], sites[1-round%2]
		time.Sleep(c.upTo(time.Second))
		ended := func() int {
			return strings.Count(c.log("cluster/logs/"+other+"-1.log")+c.log("cluster/logs/"+other+"-2.log"), "stand-in ended")
		}
		before, began := ended(), time.Now()
		c.faults("start " + draw(c, next, next, next+"-1", next+"-2"))
		for ended() == before && time.Since(began) < time.Second {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(c.upTo(draw(c, 5*time.Millisecond, 20*time.Millisecond, 50*time.Millisecond, 300*time.Millisecond)))
		c.stopAll()
		c.faults("start witness", "start "+next)
		time.Sleep(time.Second)
		out, ok := c.try("recover --yes --wait 12s --without " + other)
		recoveries++
		if c.expect("recover-goes-ahead", ok, "%s", lastLines(out, 3)) {
			continue
		}
		for _, node := range c.nodes {
			view := new(pb.GetStatusResponse)
			c.call(node.Name, c.admin, "ClusterService/GetStatus", "{}", view)
			for _, r := range view.Replicas {
				if r.Waiting != "" {
					c.say("%s has {%v}", node.Name, r)
				}
			}
		}
		c.startAll()
	}
	c.startAll()
	stop()
	c.audit()
	c.verdict.Figures = fmt.Sprintf("recoveries=%d ", recoveries)
}
