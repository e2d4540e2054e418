package main

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"
)

// lostVolumes takes an evicted volume from one store and then from both, recalls every volume, and restores from two stores of which neither is whole.
func lostVolumes(c *Case) {
	stop := c.wallet()
	if !within(3*mendLimit, func() bool { return len(c.stubs("*-0/0000000000000-*")) == 4*c.copies() }) {
		c.abandon(errors.New("the first volumes were never evicted"))
	}
	stop()
	old := c.answered()[:200]
	stop = repeatedly(4, 50*time.Millisecond, func() {
		r := anyOf(old)
		c.send(anyOf(c.nodes).Name, betJSON(r.Market, anyOf([]string{r.RequestId, c.newID()}), 100))
	})
	north, south := c.firstVolume("north", "north-0"), c.firstVolume("south", "north-0")
	sound, err := os.ReadFile(north)
	must(errors.Join(err, os.Remove(north)))
	isBack := func() bool {
		found, _ := os.ReadFile(north)
		return bytes.Equal(found, sound)
	}
	c.faults("kill north", "start north") // A running node would list its store only within the hour.
	c.expect("lost-file-is-uploaded-again", within(mendLimit, isBack), "%s is not back", north)

	c.whole()
	c.faults("kill north", "kill south")
	must(errors.Join(os.Remove(north), os.Remove(south)))
	c.faults("start north", "start south")
	var status string
	told := within(mendLimit, func() bool {
		time.Sleep(time.Second)
		status, _ = c.cli(20*time.Second, "status")
		return strings.Contains(status, "HomewardArchiveLost")
	})
	c.expect("lost-volume-is-told", told && !strings.Contains(status, "Are bets safe? Yes"), "%s", lastLines(status, 8))
	for _, market := range c.markets {
		c.expect("new-bets-need-no-store", within(mendLimit, func() bool { return c.bet("south-1", market, 100) != nil }), "%s took no bet", market)
	}
	must(os.WriteFile(south, sound, 0o644))
	c.expect("lost-file-is-uploaded-again", within(2*mendLimit, isBack), "South's was put back, and %s is not", north)

	c.recallAll()
	stop()
	c.audit()
	c.restoreFromBoth()
}

// stubs gives the evicted volumes of every node whose shard and name fit a pattern.
func (c *Case) stubs(pattern string) []string {
	paths, _ := filepath.Glob(filepath.Join(c.home("*"), "data/shard-volumes", pattern+".stub"))
	return paths
}

func (c *Case) firstVolume(region, shard string) string {
	paths, _ := filepath.Glob(filepath.Join(c.store(region), "*/volumes", shard, "*.volume"))
	return paths[0]
}

func (c *Case) recallAll() {
	c.whole()
	forever := regexp.MustCompile(`(?m)^keep_local = .*`).ReplaceAllString(c.log("cluster/homeward.toml"), `keep_local = "forever"`)
	for _, node := range c.nodes {
		c.write(filepath.Join("hosts", node.Name, "homeward.toml"), forever)
	}
	c.do("node restart --all")
	c.expect("volumes-are-recalled", within(2*mendLimit, func() bool { return len(c.stubs("*/*")) == 0 }), "some stubs are left")
}

func (c *Case) restoreFromBoth() {
	last := time.Now()
	c.archived("north", last)
	c.archived("south", last)
	c.faults("kill all")
	must(os.Remove(c.firstVolume("north", "north-0")))
	c.say("STEP rot %s", flipBit(c.firstVolume("south", "south-0"), 0.1, 0.5))
	stores := []string{"file://" + c.store("north"), "file://" + c.store("south")}
	first := c.dice.IntN(2)
	c.expectNoExits()
	c.restoreAnew(stores[first] + " " + stores[1-first])
	c.audit()
}
