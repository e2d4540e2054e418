package main

import (
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// archive takes a store away, empties it and spoils it, and holds what status and the metrics say against what verify finds there.
func archive(c *Case) {
	region := sites[c.dice.IntN(2)]
	stop := c.wallet()
	c.expectTrueStoreTime(region)

	remount := c.unmountStore(region)
	var status string
	told := within(mendLimit, func() bool {
		time.Sleep(time.Second)
		status, _ = c.cli(20*time.Second, "status")
		return strings.Contains(status, "cannot archive") && c.metric(region, "homeward_archive_failing") > 0
	})
	c.expect("failing-store-is-told", told, "%s", lastLines(status, 8))
	for _, market := range c.markets {
		c.timely("no-bet-waits-for-a-store", func() (bool, string) { return c.bet(region+"-1", market, 100) != nil, market + " took no bet" })
	}
	remount()
	c.expectTrueStoreTime(region)

	c.emptyStore(region)
	c.expectTrueStoreTime(region)
	stop()
	c.audit()

	c.faults("kill north", "kill south")
	volumes, _ := filepath.Glob(filepath.Join(c.store(region), "*/volumes/*/*.volume"))
	spoilt := volumes[c.dice.IntN(len(volumes))]
	c.say("STEP rot %s", flipBit(spoilt, 0, 1))
	out, ok := c.try("verify file://" + c.store(region))
	c.expect("verify-names-the-file", !ok && strings.Contains(out, filepath.Base(spoilt)), "%s has a bad bit, and it says %s", spoilt, lastLines(out, 3))
}

// expectTrueStoreTime waits for a store to catch up. Status must then give it a time, and none later than verify does just afterwards.
func (c *Case) expectTrueStoreTime(region string) {
	c.archived(region, time.Now())
	var claimed time.Time
	within(mendLimit, func() bool {
		for _, s := range c.report().Stores {
			if s.Region == region {
				claimed = s.WholeThrough.Truncate(time.Millisecond)
			}
		}
		return !claimed.IsZero()
	})
	through, _ := c.verified("file://" + c.store(region))
	c.expect("store-time-is-true", !claimed.IsZero() && !claimed.After(through), "status says %v, and verify %v", claimed, through)
}

// metric adds up a metric that has no labels, over some nodes.
func (c *Case) metric(target, name string) (sum float64) {
	for _, i := range c.named(target) {
		_, page := c.get(c.nodes[i].Name, "/metrics")
		if found := regexp.MustCompile(`(?m)^` + name + ` (\S+)$`).FindStringSubmatch(page); found != nil {
			value, err := strconv.ParseFloat(found[1], 64)
			must(err)
			sum += value
		}
	}
	return sum
}
