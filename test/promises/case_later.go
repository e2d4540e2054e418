package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"google.golang.org/protobuf/encoding/protojson"
)

// laterLives cancels, releases, pays out, amends and voids while nodes fail, and checks the whole record afterwards.
func laterLives(c *Case) {
	cluster, err := openCluster(filepath.Join(c.dir, "cluster.json"), c.nodes...)
	must(err)
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	l := &laterLoad{laterClient: newLaterClient(ctx, c, cluster)}
	for _, id := range c.markets {
		l.Created[id] = &pb.Market{Selections: 2, Status: pb.MarketStatus(open)}
	}
	var stops []func()
	for slot := range l.books {
		if l.open(slot); slot >= lastingMarkets {
			stops = append(stops, repeatedly(1, 0, func() { l.match(slot) }))
		}
	}
	follow := func(s *Sieve) {
		l.Sieves = append(l.Sieves, s)
		stops = append(stops, repeatedly(1, 50*time.Millisecond, func() { l.sift(s, chance(80), 200*time.Millisecond+rand.N(3*time.Second)) }))
	}
	for _, s := range newSieves() {
		follow(s)
	}
	customers := c.Rate / 25 // Each waits for its answers, so the rate is only roughly the plan's.
	stops = append(stops, repeatedly(customers, time.Millisecond, l.customer), repeatedly(customers/8, time.Millisecond, l.repeater),
		repeatedly(8, 10*time.Millisecond, l.reader), repeatedly(8, 10*time.Millisecond, l.latecomer), repeatedly(2, 200*time.Millisecond, l.trader))

	// A crowd comes first, so that a wiped node has volumes and runs of the index to copy.
	stopCrowd := repeatedly(10*customers, 0, l.customer)
	within(2*mendLimit, func() bool { return l.books[0].Load().length.Load() > uint64(c.History) })
	stopCrowd()

	for began := time.Now(); time.Since(began) < time.Duration(c.Seconds)*time.Second; l.pause() {
		follow(&Sieve{ReadFeedRequest: &pb.ReadFeedRequest{FromNow: true, AllKinds: true, Prefix: fmt.Sprintf("%s.match-%d.", sites[rand.IntN(2)], rand.IntN(5))}})
		l.episode(l.cancelInAHalt)
	}
	for _, stop := range stops {
		go stop()
	}
	for _, stop := range stops {
		stop()
	}
	c.whole()
	l.gather()
	l.judge()
	l.expectNoExits()
	l.voidAfterARestore(l.books[0].Load().id)
}

func (l *laterLoad) cancelInAHalt() {
	cancel := &pb.Record{Kind: kindCancel, Market: l.anyBook().id, Account: "ana", RequestId: l.newID(), BetRequestId: l.newID()}
	l.timely("cancels-go-on-in-a-halt", func() (bool, string) {
		return within(10*time.Second, func() bool { return l.attempt(cancel, place).Code == success }), "a cancel was undecided for 10 s"
	})
}

func (c *Case) pause() { time.Sleep(time.Duration(50+c.dice.IntN(2000)) * time.Millisecond) }

// episode draws some faults, and mends them. It leaves a bad disk only once the cluster is whole again.
func (c *Case) episode(inAHalt func()) {
	home := c.dice.IntN(2)
	node := fmt.Sprint(sites[home], "-", 1+c.dice.IntN(c.Setup.Nodes))
	episodes := []string{
		"kill HERE, start HERE",
		"kill NODE, start NODE",
		"pause HERE, resume HERE",
		"power-cut, start HERE, start witness, start THERE",
		"halt, kill NODE, start NODE, end-halt",
		"whole, wipe NODE, start NODE, whole",
		"whole, wipe HERE, start HERE, whole",
		"whole, wipe NODE, start NODE, kill THERE, start THERE, recover-if-asked",
		"whole, wipe HERE, start HERE, power-cut, start HERE, start witness, start THERE, recover-if-asked",
		"whole, rot-index, kill NODE, start NODE, whole",
		"whole, kill NODE, spoil-volumes, start NODE, read-all, whole",
	}
	if !c.Init {
		episodes = append(episodes, "cut HERE, heal", "cut north:south, kill NODE, start NODE, heal", "whole, snapshot HERE, cut THERE, rollback HERE, heal, start HERE, whole",
			"whole, wipe HERE, thin north:south@3, start HERE, pause witness, kill THERE, resume witness, start THERE, heal, recover-if-asked")
	}
	names, halt := strings.NewReplacer("THERE", sites[1-home], "HERE", sites[home], "NODE", node), c.newID()
	for step := range strings.SplitSeq(names.Replace(episodes[c.dice.IntN(len(episodes))]), ", ") {
		switch step {
		case "whole":
			c.whole()
			continue
		case "recover-if-asked": // The others may have restarted before any owner had named the empty node. The case floors holds the rest to P87.
			c.startAll()
		case "halt":
			c.do("market suspend --all --halt " + halt)
			inAHalt()
		case "end-halt":
			c.do("market reopen --all --halt " + halt)
		case "power-cut":
			if c.RealDisks {
				c.hosts.unplug(c.named("all"))
			}
			c.faults("kill north", "kill south", "kill witness")
		case "rot-index":
			c.say("STEP rot-index %s %s", node, c.rotIndex(node, 20))
		case "spoil-volumes":
			c.spoilVolumes(node)
		case "read-all": // so that the damage is found before another site's disks go bad
			c.try("backup backup-" + c.newID() + " --via " + sites[home])
		default:
			c.faults(step)
		}
		time.Sleep(time.Duration(c.dice.IntN(1+c.dice.IntN(3000))) * time.Millisecond)
	}
}

func (c *Case) volumes(node string) []string {
	paths, _ := filepath.Glob(filepath.Join(c.home(node), "data/shard-volumes/*/*.volume"))
	return paths
}

// spoilVolumes flips a bit in one of a stopped node's volumes, and deletes another.
func (c *Case) spoilVolumes(node string) {
	paths := c.volumes(node)
	if len(paths) < 2 {
		return
	}
	order := c.dice.Perm(len(paths))
	rotten, lost := paths[order[0]], paths[order[1]]
	c.say("STEP rot %s, and delete %s", rotten, lost)
	c.verdict.Met = append(c.verdict.Met, "spoil-volumes")
	raw, err := os.ReadFile(rotten)
	must(err)
	raw[c.dice.IntN(len(raw))] ^= 1
	must(errors.Join(os.WriteFile(rotten, raw, 0o600), os.Remove(lost)))
}

// gather reads the final ledger in every way that there is.
func (l *laterLoad) gather() {
	time.Sleep(3 * time.Second) // An attempt that was given up is held for up to 2.5 s.
	if !within(mendLimit, func() bool {
		l.Pages = nil
		code, _ := l.feedCall(&pb.ReadFeedRequest{AllKinds: true}, mendLimit, func(page *pb.ReadFeedResponse) { l.Pages = append(l.Pages, page) })
		return code == success
	}) {
		l.expect("feed-is-whole", false, "it never came to its end")
		l.abandon(errors.New("the ledger cannot be read"))
	}
	for _, s := range l.Sieves {
		l.expect("feed-is-whole", within(mendLimit, func() bool { return l.sift(s, false, mendLimit) }), "{%v} never came to its end", s.ReadFeedRequest)
		l.tryOtherFilters(s)
	}
	l.readEverything()

	export := &Sieve{ReadFeedRequest: new(pb.ReadFeedRequest)}
	l.eachExported("", func(r *pb.Record) { export.Records = append(export.Records, seenOf(r)) })
	l.Sieves = append(l.Sieves, export)

	l.saveHeads("heads.txt")
	l.do("backup backup")
	out, ok := l.try("verify backup --heads heads.txt")
	l.expect("heads-hold", ok, "%s", out)
}

// saveHeads keeps only standard output, as a shell's > does. The command's notices go to the other.
func (c *Case) saveHeads(name string) {
	table, err := c.output(90*time.Second, "heads")
	if err != nil {
		c.abandon(fmt.Errorf("homeward heads: %w", err))
	}
	c.write(name, string(table))
}

func (l *laterLoad) judge() {
	breaches, tried := checkLives(l.Lives)
	if l.Planted && len(breaches) == 0 {
		breaches = plantInLives(l.Lives)
	}
	maps.Copy(l.verdict.Breaches, breaches)
	l.verdict.Tried = append(l.verdict.Tried, append(tried, "every-key-resolves")...)

	decisions, records := map[string]int{}, 0
	for _, page := range l.Pages {
		for _, r := range page.Records {
			decisions[fmt.Sprint(r.Kind, " ", r.Outcome, " ", r.Reason)]++
			records++
		}
	}
	for _, decision := range slices.Sorted(maps.Keys(decisions)) {
		l.say("%7d %s", decisions[decision], decision)
	}
	volumes, rebuilds := l.countStorage()
	l.verdict.Figures += fmt.Sprintf("records=%d attempts=%d reads=%d readers=%d voids=%d volumes=%d rebuilds=%d ",
		records, len(l.Exchanges), len(l.Readings), len(l.Sieves), len(l.Voids), volumes, rebuilds)
}

// countStorage gives the most volumes that a node has, and the rebuilds of all of them.
func (c *Case) countStorage() (volumes, rebuilds int) {
	evicted := 0
	for _, node := range c.nodes {
		stubs, _ := filepath.Glob(filepath.Join(c.home(node.Name), "data/shard-volumes/*/*.stub"))
		evicted = max(evicted, len(stubs))
		volumes = max(volumes, len(c.volumes(node.Name))+len(stubs))
		rebuilds += strings.Count(c.log(filepath.Join("cluster/logs", node.Name+".log")), "msg=rebuilt ")
	}
	c.say("a node has up to %d volumes, and has evicted up to %d", volumes, evicted)
	for what, times := range map[string]int{"volumes": volumes, "eviction": evicted, "rebuild": rebuilds} {
		if times > 0 {
			c.verdict.Met = append(c.verdict.Met, what)
		}
	}
	return volumes, rebuilds
}

// voidAfterARestore has a new cluster give back all that is left of a market, which must bring every bet to exactly nothing.
func (l *laterLoad) voidAfterARestore(market string) {
	l.faults("kill north", "kill south", "kill witness")
	rig := l.newCluster(l.newID())
	out, err := rig.cli(mendLimit, "restore", filepath.Join(l.work, "backup"), "--config", filepath.Join(rig.dir, "homeward.toml"))
	if !l.expect("restore-is-whole", err == nil, "%s", lastLines(out, 3)) {
		return
	}
	must(rig.hosts.launch())
	defer rig.stop()
	l.expect("restore-is-whole", rig.owned(mendLimit), "the restored cluster does not start")
	restored := newCase(rig, l.Setup)
	restored.endHalts()
	out, ok := restored.try("market void --yes " + market)
	if !l.expect("restore-keeps-what-is-left", ok, "%s", lastLines(out, 3)) {
		return
	}
	m := &replayed{held: map[string]int64{}, left: map[Key]int64{}}
	restored.eachExported("--prefix "+market, func(r *pb.Record) {
		if uint8(r.Outcome) == accepted {
			m.apply(r)
		}
	})
	for key, left := range m.left {
		l.expect("restore-keeps-what-is-left", left == 0, "%v ends with %d", key, left)
	}
}

func (c *Case) eachExported(flags string, take func(*pb.Record)) {
	c.do("export --out export.json " + flags)
	for line := range strings.Lines(c.log("export.json")) {
		r := new(pb.Record)
		must(protojson.Unmarshal([]byte(line), r))
		take(r)
	}
}
