package main

import (
	"bufio"
	"context"
	"encoding/csv"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const fileCalls = "fsync,fdatasync,syncfs,renameat,renameat2,linkat,unlinkat,mkdirat,ftruncate,pwrite64"

// interrupt runs a command under strace, and kills it just after one of some system calls. It reports whether the command exited 0 first.
// The call is drawn from as many as the command has been seen to make.
func (c *Case) interrupt(command, calls string) (finished bool) {
	return c.interruptIn(c.Rig, command, calls)
}

func (c *Case) interruptIn(rig *Rig, command, calls string) (finished bool) {
	kind := strings.Fields(command)[0] + " " + calls
	made, finished := c.killAt(rig, command, calls, 1+c.dice.IntN(max(c.callsMade[kind]*3/2, 20)), 8*time.Second)
	c.callsMade[kind] = max(c.callsMade[kind], made)
	return finished
}

// killAt kills a command after so many of some calls, or at a limit.
func (c *Case) killAt(rig *Rig, command, calls string, fatal int, limit time.Duration) (made int, finished bool) {
	strace, err := exec.LookPath("strace")
	if err != nil {
		c.stop()
		unplayable("it needs strace")
	}
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	cmd := rig.command(ctx, strings.Fields(command)...)
	cmd.Path = strace
	cmd.Args = append([]string{"strace", "-f", "-qq", "-z", "-o", "/dev/fd/3", "-e", "signal=none", "-e", "trace=" + calls, "-e", "inject=" + calls + ":delay_exit=2000"}, cmd.Args...)
	cmd.SysProcAttr.Setpgid = true
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	trace, pen, err := os.Pipe()
	must(err)
	defer trace.Close()
	cmd.ExtraFiles = []*os.File{pen}
	must(cmd.Start())
	must(pen.Close())
	last := ""
	for lines := bufio.NewScanner(trace); lines.Scan(); {
		if made++; made == fatal {
			last = strings.ReplaceAll(lines.Text(), c.work, "")
			cancel()
		}
	}
	finished = cmd.Wait() == nil
	c.interrupted += count(!finished)
	c.say("homeward %s, to be killed at call %d: finished=%v after %d: %.120s", command, fatal, finished, made, last)
	return made, finished
}

// interruptions kills one command after another at a system call, and runs it again. Backups, exports and restores go to a disk that then may lose its power.
func interruptions(c *Case) {
	desk := filepath.Join(c.work, "hosts/desk")
	must(os.Mkdir(desk, 0o755))
	mountRealDisk(desk)
	cutPower := func() {
		if c.dice.IntN(3) > 0 {
			c.say("STEP the operator's disk loses power")
			must(losePower(desk))
		}
	}
	calls := func() string { return draw(c, fileCalls, fileCalls+",write") }
	again := func(command string) {
		out, ok := c.try(command)
		c.expect("change-completes", ok, "%s, killed and run again: %s", command, lastLines(out, 2))
	}
	stop := c.crowd()
	folder := "hosts/desk/backup"
	c.do("backup " + folder)

	backups := func() {
		least := pagesOf(c.wholeFeed())
		fresh := "hosts/desk/" + c.newID()
		c.interrupt("backup "+fresh, calls())
		cutPower()
		again("backup " + fresh)
		again("backup " + folder)
		cutPower()
		c.interrupt("backup "+folder, calls())
		cutPower()
		for _, path := range []string{folder, fresh} {
			out, ok := c.try("backup --verify " + path)
			c.expect("backup-stays-good", ok, "%s", lastLines(out, 1))
		}
		c.expectRestored(draw(c, folder, fresh), least, pagesOf(c.wholeFeed()))
	}
	exports := func() {
		format := draw(c, "json", "csv")
		name := "hosts/desk/" + draw(c, "kept", c.newID()) + "." + format
		command := "export --format " + format + " --out " + name
		for range 3 {
			c.interrupt(command, calls())
			cutPower()
		}
		least := pagesOf(c.wholeFeed())
		out, ok := c.try(command)
		if !c.expect("export-keeps-going", ok, "killed and run again: %s", lastLines(out, 1)) {
			return
		}
		cutPower()
		text, ledger := c.log(name), pagesOf(c.wholeFeed())
		if format == "csv" {
			rows, err := csv.NewReader(strings.NewReader(text)).ReadAll()
			if c.expect("csv-matches-ledger", err == nil && len(rows) > 0, "%s: %v", name, err) {
				c.expectRows("csv-matches-ledger", rows[1:], least, ledger)
			}
			return
		}
		got := pagesOf(text)
		c.expect("feed-matches-ledger", got.stray(ledger) == nil, "%s has {%v}", name, got.stray(ledger))
		c.expect("feed-is-whole", least.stray(got) == nil, "%s lacks {%v}", name, least.stray(got))
	}
	restores := func() {
		least := pagesOf(c.wholeFeed())
		again("backup " + folder)
		rig := c.plainCluster("hosts/desk/" + c.newID())
		syncDisk(desk)
		command := "restore " + filepath.Join(c.work, folder) + " --config " + filepath.Join(rig.dir, "homeward.toml")
		finished := c.interruptIn(rig, command, calls())
		cutPower()
		if !finished {
			out, err := rig.cli(time.Minute, strings.Fields(command)...)
			c.say("and again: %v: %s", err, lastLines(out, 2))
			finished = err == nil // it may refuse folders that the first has filled
			cutPower()
		}
		if finished {
			c.expectLedger(rig, folder, least, pagesOf(c.wholeFeed()))
		}
	}
	blankets := func() {
		halts := []string{c.newID(), c.newID()}
		for _, verb := range []string{"suspend", "reopen"} {
			c.interrupt("market "+draw(c, "suspend", "reopen")+" --all --halt "+halts[0], "write")
			again("market " + verb + " --all --halt " + halts[1])
			if verb == "reopen" {
				c.endHalts() // The one that was killed may have left its own in some shards.
			}
			open := c.openMarkets()
			c.expect("blanket-holds", verb != "suspend" || len(open) == 0, "%v are open", open)
			c.expect("blanket-is-lifted", verb != "reopen" || len(open) == len(c.markets), "only %v are open", open)
		}
	}
	swaps := func() {
		members := c.members("south-1")
		site := draw(c, "north", "witness")
		old, spare := site+"-1", site+"-2"
		if slices.Contains(members, spare) {
			old, spare = spare, old
		}
		c.interrupt(fmt.Sprintf("node add %s --host %s --port %d --peer-port %d", spare, c.hosts.addresses[spare], c.hosts.port, c.hosts.peerPort), calls())
		ctx, cancel := context.WithTimeout(context.Background(), mendLimit)
		defer cancel()
		result, begun := c.hosts.add(ctx, spare)
		if begun {
			must(c.hosts.install(spare))
			c.faults("start " + spare)
		}
		if err := <-result; !c.expect("change-completes", err == nil, "node add %s, killed and run again: %v", spare, err) {
			c.abandon(err)
		}
		if !c.interrupt("node remove "+old, calls()) {
			again("node remove " + old)
		}
		c.whole()
		c.hosts.erase(old)
		members = c.members(spare)
		c.expect("change-completes", slices.Contains(members, spare) && !slices.Contains(members, old), "after %s took the place of %s, the members are %v", spare, old, members)
	}
	changes := func() {
		region := sites[c.dice.IntN(2)]
		for _, command := range draw(c, []string{"node restart --all"}, []string{"region empty " + region, "region return " + region}) {
			c.interrupt(command, "write")
			c.whole()
			again(command)
		}
		c.whole()
	}
	for range c.rounds {
		draw(c, backups, backups, exports, exports, exports, restores, restores, restores, blankets, swaps, swaps, changes)()
	}
	stop()
	c.audit()
	c.verdict.Figures = fmt.Sprintf("killed=%d ", c.interrupted)
}

// expectRows takes rows that begin with market, position, epoch, account and request id. They must lie between two ledgers.
func (c *Case) expectRows(rule string, rows [][]string, least, most Pages) {
	have := map[string]int{}
	for _, row := range rows {
		market := row[0]
		want := ""
		if i := have[market]; i < len(most[market]) {
			r := most[market][i]
			want = fmt.Sprint([]string{r.Market, strconv.Itoa(i + 1), fmt.Sprint(r.Epoch), r.Account, r.RequestId})
		}
		c.expect(rule, fmt.Sprint(row[:5]) == want, "it has %v where the ledger has %s", row, want)
		have[market]++
	}
	for market, records := range least {
		c.expect(rule, have[market] >= len(records), "it has %d of the %d records of %s", have[market], len(records), market)
	}
}
