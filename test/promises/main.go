// Promises checks Homeward from the outside, against the list in PROMISES.md. See README.md.
package main

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

const usage = `usage: promises COMMAND [flags]
  run       send load to -cluster, read both ledgers, check, and keep it all in -history if that is given
  check     check -history again; with -cluster, against ledgers read afresh
  plant     spoil a passing -history in many ways, and see that each is caught
  nemesis   start clusters, play seeded faults and operators' changes under load, and check each run; see nemesis -h
  restored  check that -cluster holds all that -history had acknowledged -before a backup
`

func must(err error) {
	if err != nil {
		fmt.Println("ERROR", strings.ReplaceAll(err.Error(), "\n", "; "))
		os.Exit(broke)
	}
}

func main() {
	debug.SetGCPercent(25) // the history is large, and has no pointers to follow
	if len(os.Args) > 1 && os.Args[1] == "nemesis" {
		nemesisMain(os.Args[2:])
	} else if len(os.Args) > 1 && os.Args[1] == "spin" { // what starves a node
		//lint:ignore SA5002 It is meant to spin.
		for {
		}
	}
	o := Options{Rate: Schedule{{0, 60_000}}, Replays: Schedule{{0, 2000}}}
	clusterFile := flag.String("cluster", "", "a cluster.json")
	historyFile := flag.String("history", "", "a history file")
	timeline := flag.String("timeline", "", "a file for each second's figures")
	phases := flag.String("phases", "", "spans to report apart, each by its start: calm=0s,fault=20s,after=50s")
	excuse := flag.String("excuse", "", "rules of timing to report without failing, with commas between")
	before := flag.String("before", "", "the time that a backup states, as in 2027-01-04 13:42:40.697")
	settle := flag.Duration("settle", 5*time.Minute, "how long reading the final ledgers may take")
	flag.Var(&o.Rate, "rate", "bets a second, in steps: 60000,30s=600000,50s=60000")
	flag.Var(&o.Replays, "replays", "repeats a second of answered keys, through the other region, in steps")
	flag.Float64Var(&o.HotShare, "hot", 25.0/60, "the hot market's share of the bets")
	flag.BoolVar(&o.ReadyOnly, "ready-only", false, "never retry at a node that is not ready, like a load balancer that asks /readyz")
	flag.IntVar(&o.Markets, "markets", 200_000, "markets")
	flag.IntVar(&o.Reads, "reads", 4000, "reads a second")
	flag.IntVar(&o.Workers, "workers", 2, "streams to each node")
	flag.DurationVar(&o.Length, "length", time.Minute, "how long bets fall due")
	flag.DurationVar(&o.Lead, "lead", 0, "begin this long after starting, to line up with planned faults")
	flag.DurationVar(&o.Hedge, "hedge", 120*time.Millisecond, "silence after which a bet goes to the other region too")
	flag.DurationVar(&o.Patience, "patience", 3*time.Second, "after which a bettor gives up, and the key is resolved")
	flag.DurationVar(&o.Drain, "drain", time.Minute, "how long to go on resolving once the load has ended")
	if len(os.Args) < 2 || !slices.Contains([]string{"run", "check", "plant", "restored"}, os.Args[1]) {
		fmt.Fprint(os.Stderr, usage)
		flag.PrintDefaults()
		os.Exit(2)
	}
	must(flag.CommandLine.Parse(os.Args[2:]))
	if o.Length+o.Drain > time.Hour || o.Markets < suspended {
		must(errors.New("a run lasts an hour at most, and needs a dozen markets"))
	}
	command := os.Args[1]
	if command == "plant" {
		planted, missed := plant(*historyFile)
		finish(missed == 0, fmt.Sprintf("caught %d of %d planted errors", planted-missed, planted))
	}

	var c *Cluster
	var h *History
	var err error
	if *clusterFile != "" || command != "check" {
		c, err = openCluster(*clusterFile)
		must(err)
	}
	if command == "run" {
		h, err = runLoad(c, o)
	} else {
		h, err = loadHistory(*historyFile)
	}
	must(err)
	if command == "restored" {
		at, err := time.Parse(time.DateTime, *before)
		must(err)
		ledgers, err := fetchLedgers(c, h.marketNames(), *settle)
		must(err)
		b := checkRestored(h, ledgers[:], ticks(at.Sub(h.Start)))
		b.print()
		finish(len(b) == 0, fmt.Sprintf("each region has %d of the old cluster's %d records", len(ledgers[0].Entries), len(h.Ledgers[0].Entries)))
	}

	t := timingOf(h)
	whole := report(t, *phases, *timeline)
	if c != nil {
		h.Ledgers, err = fetchLedgers(c, h.marketNames(), *settle)
	}
	if command == "run" && *historyFile != "" {
		must(h.save(*historyFile))
	}
	must(err)
	fmt.Println("clocks:", t.clocks())
	safety, timing := checkSafety(h), whole.breaches()
	safety.print()
	timing.print()
	failing := maps.Clone(timing)
	for rule := range strings.SplitSeq(*excuse, ",") {
		delete(failing, rule)
	}
	finish(len(safety)+len(failing) == 0, fmt.Sprintf("safety=%v timing=%v records=%d %v", safety.rules(), timing.rules(), len(h.Ledgers[0].Entries), whole))
}

// report prints what needs no ledger, and returns the figures of the whole run.
func report(t *Timing, phases, timeline string) Figures {
	spans, to := strings.FieldsFunc(phases, func(r rune) bool { return r == ',' }), t.Length
	for i := len(spans) - 1; i >= 0; i-- {
		name, at, _ := strings.Cut(spans[i], "=")
		from, err := time.ParseDuration(at)
		must(err)
		spans[i], to = fmt.Sprintf("%s@%d: %v", name, ticks(from)/second, t.between(ticks(from), to)), ticks(from)
	}
	for _, line := range spans {
		fmt.Println(line)
	}
	codes := map[pb.ErrorCode]int{}
	for e := range t.Errors.all() {
		codes[pb.ErrorCode(e.Code)]++
	}
	fmt.Printf("answers=%d retries=%d unsent=%d changes=%d reads=%d/%d errors=%v\n",
		t.Answers.size(), t.Retries.size(), t.Unsent, len(t.Changes), t.Reads.size(), t.ReadsSent, codes)
	if timeline != "" {
		f, err := os.Create(timeline)
		must(err)
		t.timeline(f)
		must(f.Close())
	}
	return t.between(0, t.Length)
}

func finish(ok bool, summary string) {
	if ok {
		fmt.Println("PASS", summary)
		os.Exit(0)
	}
	fmt.Println("FAIL", summary)
	os.Exit(1)
}
