package main

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
)

// How a run ends. These are its exit statuses.
const (
	passed = iota
	failed
	broke   // the checker could not finish it
	starved // only a limit on time was missed, and the rig itself was late then
	skipped // it needs something that is not there
	endings
)

func unplayable(why string) {
	fmt.Println("SKIPPED", why)
	os.Exit(skipped)
}

// Verdict is what one run found.
type Verdict struct {
	Breaches, Starved Breaches
	ByDesign          Breaches // of the brief, by what the documents say that Homeward does
	Tried             []string // the rules that it put to the test
	Met               []string // what happened in it, in the words of the last column of PROMISES.md
	Figures           string
}

// exit prints the verdict, in lines that the campaign reads.
func (v Verdict) exit() {
	fmt.Println("TRIED", strings.Join(v.Tried, " "))
	fmt.Println("MET", strings.Join(v.Met, " "))
	v.Breaches.print()
	for _, rule := range v.ByDesign.rules() {
		fmt.Printf("DESIGN %s x%d: %s\n", rule, v.ByDesign[rule].count, v.ByDesign[rule].example)
	}
	for _, rule := range v.Starved.rules() {
		fmt.Printf("RIG %s x%d: %s\n", rule, v.Starved[rule].count, v.Starved[rule].example)
	}
	switch {
	case len(v.Breaches) > 0:
		fmt.Println("FAIL", v.Breaches.rules(), v.Figures)
		os.Exit(failed)
	case len(v.Starved) > 0:
		fmt.Println("STARVED", v.Starved.rules(), v.Figures)
		os.Exit(starved)
	}
	fmt.Println("PASS", v.Figures)
	os.Exit(passed)
}

// playOne plays the plan in a folder, in this process.
func (c *Campaign) playOne(work string) Verdict {
	text, err := os.ReadFile(filepath.Join(work, "plan.txt"))
	must(err)
	plan, err := parsePlan(work, string(text))
	must(err)
	if cores := len(allowedCores()); cores < plan.Cores {
		unplayable(fmt.Sprintf("it needs %d cores, and has %d", plan.Cores, cores))
	}
	program := c.program
	if plan.Upgrade {
		if c.previous == "" {
			unplayable("it needs -previous")
		}
		program = filepath.Join(work, "homeward")
		must(installProgram(c.previous, program))
	}
	rig, err := startRig(program, work, plan.Setup)
	must(err)
	if plan.Case != "" {
		return playCase(rig, plan, c.docs)
	}
	h := playSteps(rig, plan, c.program)
	v := judge(h)
	if c.keepAll || len(v.Breaches)+len(v.Starved) > 0 {
		must(h.save(filepath.Join(work, "history")))
	}
	return v
}

// playSteps plays a plan under load, and gathers all that there is to check.
func playSteps(rig *Rig, plan *Plan, release string) *History {
	c, err := openCluster(filepath.Join(rig.dir, "cluster.json"), rig.nodes...)
	must(err)

	n := &Nemesis{Rig: rig, Trial: &Trial{Setup: plan.Setup}, plan: plan, release: release}
	feed := &feeder{Tap: &Tap{Name: "feed"}, cluster: c}
	markets := 2000
	if plan.Early {
		markets = 20_000
	}
	var stop atomic.Bool
	var following sync.WaitGroup
	h, err := runLoad(c, Options{Rate: Schedule{{0, float64(plan.Rate)}}, Replays: Schedule{{0, float64(plan.Rate / 10)}}, HotShare: 25.0 / 60,
		Markets: markets, Reads: plan.Rate / 5, Workers: 1, Length: time.Duration(plan.Seconds) * time.Second,
		Hedge: 120 * time.Millisecond, Patience: 3 * time.Second, Drain: mendLimit + 10*time.Second,
		Seed: xxh3.HashString(plan.String()), Varied: true, Capped: plan.Capped, Early: plan.Early, Stray: true, Backlog: 2 * second,
		Beside: func(l *Load) {
			if feed.numbers, feed.now = numbered(l.names), l.now; !plan.Quiet {
				following.Go(func() { feed.follow(&stop) })
			}
			n.run(l)
		}})
	must(err)
	h.Trial = n.Trial
	stop.Store(true)
	following.Wait()
	if h.Ledgers, err = fetchLedgers(c, n.names, 30*time.Second); err == nil && n.Trial.ran("suspend-all") {
		h.Crossings, err = fetchCrossings(c, n.names, time.Minute)
	}
	if err != nil {
		n.Unmended += " The ledgers cannot be read: " + lastLines(err.Error(), 1)
		h.Ledgers = [2]Ledger{}
	} else if !plan.Quiet {
		if err := feed.finish(); err != nil {
			feed.Errors = append(feed.Errors, err.Error())
		}
		n.export.finish(n.now(), feed.numbers)
		n.Taps = []*Tap{feed.Tap, n.export.Tap}
	}
	n.exits()
	if w := rig.wire; w != nil {
		fmt.Printf("The wire carried %d packets, and lost %d.\n", w.carried.Load(), w.lost.Load())
	}
	rig.stop()
	if len(n.Backups) > 0 && !plan.Quiet {
		if err := n.restore(); err != nil {
			n.Backups = append(n.Backups, Backup{Spoilt: "restoring it: " + err.Error()})
		}
	}
	return h
}

func checkTrial(h *History) (Breaches, *Liveness) {
	l := checkLiveness(h)
	all := maps.Clone(l.Breaches)
	if h.Ledgers[0].Offsets != nil { // otherwise cluster-mends-itself has failed
		maps.Copy(all, checkSafety(h))
	}
	return all, l
}

// judge prints a run's story, and checks it.
func judge(h *History) Verdict {
	breaches, l := checkTrial(h)
	fmt.Print(l.story())
	t := h.Trial
	faults, passedOver := 0, 0
	for _, p := range t.Played {
		faults += count(p.Harms != 0)
		passedOver += count(p.Note != "")
	}
	figures := fmt.Sprintf("%s rate=%d records=%d answers=%d json=%d reads=%d faults=%d skipped=%d commands=%d backups=%d restored=%v lasting=%d+%d longest-stall=%ss slow-stall=%ss",
		t.Layout, t.Rate, len(h.Ledgers[0].Entries), h.Answers.size(), h.Singles, h.Reads.size(), faults, passedOver, len(t.Commands), len(t.Backups), t.Restored != nil,
		l.Tested[majority], l.Tested[slowly], secs(l.Longest[majority]), secs(l.Longest[slowly]))
	if t.Lossy {
		figures += " stood-in=" + strings.Join(l.KeptUp, ",")
	}
	byDesign := Breaches{}
	for a := range h.Answers.all() {
		if a.Kind != lookup && a.DurableIn&3 != 3 {
			byDesign.add("both-regions", "at %s s the witness stood in for a region", secs(a.At))
		}
	}
	return Verdict{Breaches: breaches, Starved: l.Starved, ByDesign: byDesign, Tried: l.tried(), Met: l.met(), Figures: figures}
}

// tried names the rules that had something to judge.
func (l *Liveness) tried() (rules []string) {
	t := l.Trial
	add := func(so bool, names string) {
		if so {
			rules = append(rules, strings.Fields(names)...)
		}
	}
	add(true, `no-node-exits cluster-mends-itself voters-never-shrink every-key-resolves
		status-tells-of-stops status-counts-copies recover-only-if-needed recover-not-offered-with-a-majority`)
	add(l.Tested[majority] > 0, "bets-go-on doubt-ends-in-10s")
	add(l.Tested[slowly] > 0, "bets-go-on-slowly")
	add(len(t.Commands) > 0, "change-completes")
	add(len(l.KeptUp) > 0, "loss-leaves-no-region-behind")
	add(t.Upgrade, "upgrade-completes")
	if l.Ledgers[0].Offsets == nil {
		return rules
	}
	add(true, `answer-is-in-ledger exactly-once nothing-invented regions-agree other-terms-refused two-sites both-regions no-gaps epochs-rise
		books-balance one-owner owner-read-is-fresh read-is-a-prefix local-read-is-local read-states-epoch suspension-holds real-time-order
		right-decision errors-are-retryable decided-at-rises lookup-finds-acknowledged limits-hold deadlines-hold`)
	add(t.Never, "both-regions-if-never")
	add(len(t.Taps) > 0, "feed-has-no-gap feed-matches-ledger feed-is-whole cursor-is-honoured export-keeps-going")
	add(len(t.Backups) > 0, "backup-is-whole backup-stays-good")
	add(t.Restored != nil, "restore-is-a-prefix restore-suspends")
	add(t.ran("suspend-all"), "blanket-holds blanket-is-lifted reopen-all-spares-traders")
	return rules
}

// met names the layout, the steps that were not skipped, and the commands that were run.
func (l *Liveness) met() []string {
	t := l.Trial
	met := []string{t.Layout}
	for _, p := range t.Played {
		words := append(strings.Fields(p.Words), "")
		if p.Note != "" {
			continue
		}
		met = append(met, words[0])
		if (words[0] == "kill" || words[0] == "wipe") && (words[1] == "north" || words[1] == "south") {
			met = append(met, "region-loss")
		}
	}
	for _, c := range t.Commands {
		words := strings.Fields(c.Name)
		met = append(met, strings.Join(words[:min(2, len(words))], "-"))
	}
	slices.Sort(met)
	return slices.Compact(met)
}
