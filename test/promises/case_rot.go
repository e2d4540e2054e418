package main

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// rotEverywhere spoils a deposit and a funded bet on every disk, under load. A store must mend them if the plan has an archive, and otherwise `homeward mend`.
func rotEverywhere(c *Case) {
	const doomed = "doomed-to-rot"
	s := newFundsStory(c)
	f := s.load
	stop := f.start()
	c.do("backup backup-early")
	account := f.newAccount("unlucky")
	asks := []Ask{f.move(deposit, account, 3*coin), f.back(anyOf(c.markets), account, coin)}
	for _, ask := range asks {
		ask.RequestId = doomed
		f.insistOn(ask)
	}
	retry := func() { f.attempt(anyOf(asks), anyOf([]Kind{place, resolve, lookup})) }
	stopRetries := repeatedly(2, 50*time.Millisecond, retry)
	time.Sleep(time.Duration(c.Seconds) * time.Second) // until they have left the nodes' memory
	if c.whole(); c.Archive {
		c.archived(sites[c.dice.IntN(2)], time.Now())
	} else {
		c.do("backup backup")
	}

	spoilt := c.rotText(doomed)
	isMended := func() bool {
		time.Sleep(time.Second)
		return !slices.ContainsFunc(spoilt, func(node string) bool { return len(c.placesOf(node, doomed)) == 0 || c.isDamaged(node) })
	}
	if c.Archive {
		c.expect("a-store-mends-rot", within(mendLimit, isMended), "one of %v is still damaged", spoilt)
	} else {
		found := within(mendLimit, func() bool { return !slices.ContainsFunc(spoilt, func(node string) bool { return !c.isDamaged(node) }) })
		c.expect("a-backup-mends-rot", found, "one of %v has not noticed", spoilt)
		for _, market := range c.markets {
			c.timely("rot-stops-no-other-bet", func() (bool, string) {
				return within(10*time.Second, func() bool { return f.attempt(f.back(market, "plain", coin), place).Code == success }), market + " took no bet"
			})
		}
		out, ok := c.try("mend backup-early")
		c.expect("an-early-backup-mends-nothing", !ok && !isMended(), "%s", lastLines(out, 3))
		out, ok = c.try("mend backup")
		c.expect("a-backup-mends-rot", ok && within(mendLimit, isMended), "one of %v is still damaged: %s", spoilt, lastLines(out, 3))
	}

	s.leaveItToARebuiltRegion(func() { inParallel(2, asks, func(a Ask) { f.insistOn(a) }) })
	together(stop, stopRetries)
	s.judge()
}

// leaveItToARebuiltRegion has one region copy all from the other, and then answer some questions alone.
func (s *fundsStory) leaveItToARebuiltRegion(ask func()) {
	home := s.dice.IntN(2)
	s.whole()
	s.faults("wipe "+sites[home], "start "+sites[home])
	s.whole()
	s.faults("kill " + sites[1-home])
	ask()
	s.faults("start " + sites[1-home])
}

func (c *Case) isDamaged(node string) bool {
	view := new(pb.GetStatusResponse)
	c.insist(node, c.admin, "ClusterService/GetStatus", "{}", view)
	return view.Disk.GetDamagedEntries() > 0
}

// placesOf gives the offsets of a text in each segment of a node's log that has it.
func (c *Case) placesOf(node, text string) map[string][]int {
	places := map[string][]int{}
	for _, path := range c.segments(node) {
		data, _ := os.ReadFile(path) // It may just have been freed.
		for at := bytes.LastIndex(data, []byte(text)); at >= 0; at = bytes.LastIndex(data[:at], []byte(text)) {
			places[path] = append(places[path], at)
		}
	}
	return places
}

// rotText spoils a text wherever a log has it, with the nodes paused so that none mends another meanwhile. It names those in the regions that had it.
func (c *Case) rotText(text string) (spoilt []string) {
	c.faults("pause north", "pause south", "pause witness")
	defer c.faults("resume north", "resume south", "resume witness")
	for _, node := range c.nodes {
		places := c.placesOf(node.Name, text)
		if len(places) > 0 && node.Site != "witness" {
			spoilt = append(spoilt, node.Name)
		}
		for path, offsets := range places {
			c.say("STEP rot %s at %v", path, offsets)
			file, err := os.OpenFile(path, os.O_WRONLY|os.O_SYNC, 0)
			must(err)
			for _, at := range offsets {
				_, err = file.WriteAt([]byte("?"), int64(at))
				must(err)
			}
			must(file.Close())
		}
	}
	if len(spoilt) < 2 {
		c.abandon(errors.New("the entries that were to rot are in no segment"))
	}
	return spoilt
}
