package main

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
)

// Setup is the cluster and the load of one run.
type Setup struct {
	Layout               string // a shard's voters: 1+1+1, 2+2+1 or 2+2+3
	Nodes, Spares        int    // in each region
	PerHome, Rate        int
	Seconds              int
	Capped, Never, Quiet bool // limits on the hot market; stand_in_after = "never"; no feed, export or restore
	Early                bool // a third of the busier markets take bets before they are created
	Init                 bool // the cluster is from init, and the witness has spares too
	SmallDisks           bool // each node of such a cluster has a tmpfs of its own
	SecondWitness        bool // a lone seat has two nodes to choose from, so that dev can replace one
	Lossy                bool // such a cluster's nodes are 35 ms apart, and 1% of their packets are lost
	RealDisks            bool // each has an ext4 of its own, which a power cut robs of what was not synced
	Budget               int  // such a cluster's witness_budget in MiB, if not the default
	VolumeBytes          int  // the size at which a volume ends, if not the default
	Patient              bool // the load of funded accounts stands still while the cluster is to become whole, so that a slow machine gets there too
	Archive              bool // each region has a store, in a folder
	KeepLocal            int  // the seconds for which a volume stays on local disks, if not for ever
	History              int  // the records that the busiest market of later-lives has before the first fault
	Receipts             int  // the customers whose lost requests the operator sends again, after each salvage or restore of funds
	RTT, WitnessRTT      int  // dev's round trips, if not the defaults
	Limits               bool // the load of funded accounts also has limits, exclusions with an end, and reversals
	FundedOnly           bool // the first deposit ends plain bets, as it does by default
	Burst                int  // so many more funded bets come all at once, in each episode
	TLS                  bool
	Planted              bool   // the case spoils what it does or sees, and so must fail
	Upgrade              bool   // the cluster begins on the previous release
	Case                 string // one of cases, which is played instead of steps
	Seed                 int    // of a case's choices; a fresh one if it is zero
	Cores                int    // the fewest on which it means anything
}

// Step is one line of a plan. The README lists the words.
type Step struct {
	At    Tick
	Words string
}

// Plan is a run as text: a line of setup, and then a time in seconds and a step on each line.
type Plan struct {
	Setup
	Name  string
	Steps []Step
}

func (p *Plan) String() string {
	text := fmt.Sprintf("layout=%s nodes=%d spares=%d shards=%d rate=%d seconds=%d", p.Layout, p.Nodes, p.Spares, p.PerHome, p.Rate, p.Seconds)
	switches := p.switches()
	for _, word := range slices.Sorted(maps.Keys(switches)) {
		if *switches[word] {
			text += " " + word
		}
	}
	if p.Case != "" {
		text += " case=" + p.Case
	}
	if p.Seed > 0 {
		text += fmt.Sprint(" seed=", p.Seed)
	}
	if p.Budget > 0 {
		text += fmt.Sprint(" budget=", p.Budget)
	}
	if p.VolumeBytes > 0 {
		text += fmt.Sprint(" volume-bytes=", p.VolumeBytes)
	}
	if p.KeepLocal > 0 {
		text += fmt.Sprint(" keep-local=", p.KeepLocal)
	}
	if p.History > 0 {
		text += fmt.Sprint(" history=", p.History)
	}
	if p.Receipts > 0 {
		text += fmt.Sprint(" receipts=", p.Receipts)
	}
	if p.Burst > 0 {
		text += fmt.Sprint(" burst=", p.Burst)
	}
	if p.RTT+p.WitnessRTT > 0 {
		text += fmt.Sprint(" rtt=", p.RTT, " witness-rtt=", p.WitnessRTT)
	}
	if p.Cores > 0 {
		text += fmt.Sprint(" cores=", p.Cores)
	}
	for _, s := range p.Steps {
		text += fmt.Sprintf("\n%s %s", secs(s.At), s.Words)
	}
	return text + "\n"
}

func (s *Setup) switches() map[string]*bool {
	return map[string]*bool{"capped": &s.Capped, "never": &s.Never, "quiet": &s.Quiet, "early": &s.Early, "archive": &s.Archive, "patient": &s.Patient, "limits": &s.Limits, "funded-only": &s.FundedOnly,
		"init": &s.Init, "small-disks": &s.SmallDisks, "real-disks": &s.RealDisks, "second-witness": &s.SecondWitness, "lossy": &s.Lossy, "tls": &s.TLS, "upgrade": &s.Upgrade, "planted": &s.Planted}
}

// accountFlags are those that init and dev share.
func (s Setup) accountFlags() (flags []string) {
	if !s.FundedOnly && !s.Upgrade { // The previous release lacks the flag, and an upgrade's load makes no deposit.
		flags = append(flags, "--plain-accounts", "always")
	}
	if s.Limits {
		flags = append(flags, "--cooling-off", coolingOff.String())
	}
	return flags
}

func secs(t Tick) string { return fmt.Sprintf("%.2f", float64(t)/1e6) }

func parsePlan(name, text string) (*Plan, error) {
	p := &Plan{Name: name, Setup: Setup{Layout: "2+2+1", Nodes: 2, PerHome: 4, Rate: 6000, Seconds: 30}}
	numbers := map[string]*int{"nodes": &p.Nodes, "spares": &p.Spares, "shards": &p.PerHome, "rate": &p.Rate, "seconds": &p.Seconds, "cores": &p.Cores, "seed": &p.Seed, "keep-local": &p.KeepLocal,
		"budget": &p.Budget, "burst": &p.Burst, "history": &p.History, "receipts": &p.Receipts, "volume-bytes": &p.VolumeBytes, "rtt": &p.RTT, "witness-rtt": &p.WitnessRTT}
	switches := p.switches()
	for line := range strings.Lines(text) {
		line, _, _ = strings.Cut(line, "#")
		words := strings.Fields(line)
		if len(words) == 0 {
			continue
		}
		if at, err := strconv.ParseFloat(words[0], 64); err == nil && len(words) > 1 {
			p.Steps = append(p.Steps, Step{Tick(at * 1e6), strings.Join(words[1:], " ")})
			continue
		}
		for _, word := range words {
			key, value, _ := strings.Cut(word, "=")
			n, err := strconv.Atoi(value)
			switch {
			case key == "layout" && slices.Contains(layouts, value):
				p.Layout = value
			case key == "case" && cases[value] != nil:
				p.Case = value
			case numbers[key] != nil && err == nil:
				*numbers[key] = n
			case switches[word] != nil:
				*switches[word] = true
			default:
				return nil, fmt.Errorf("%s: cannot understand %q", name, word)
			}
		}
	}
	if (p.Lossy || p.RealDisks || p.Budget > 0) && !p.Init {
		return nil, fmt.Errorf("%s: lossy, real-disks and budget need init", name)
	}
	if p.PerHome > 24 || 2*(p.Nodes+p.Spares)+p.witnesses()+p.Spares*count(p.Init) > 16 {
		return nil, fmt.Errorf("%s: the model has room for 24 shards a home, and 16 nodes", name)
	}
	return p, nil
}

var layouts = []string{"1+1+1", "2+2+1", "2+2+3"}

func (s Setup) copies() int    { return int(s.Layout[0] - '0') }
func (s Setup) witnesses() int { return int(s.Layout[4] - '0') }

// author writes a plan from a seed, as episodes that often overlap.
type author struct {
	*Plan
	*rand.Rand
	owners int
}

func oneOf[T any](a *author, choices ...T) T { return choices[a.IntN(len(choices))] }

// The families of seeds.
const (
	mild      = iota // faults last long enough to test the 10 s
	harsh            // they come faster, and more of them are to disks and members
	storage          // early bets, rot in the index, slow disks and freezes
	installed        // a cluster from init, with replaced witnesses and full disks
	families         // that take turns from firstMixedSeed on
	clocks           // that jump, drift and stand still
	power            // cuts that lose what was not synced, and syncs that fail
	bedlam           // harsh, while clocks go wrong in any site
	distant          // harsh, over late links
)

// firstMixedSeed is where the families begin to take turns. The seeds below it keep the plans that they have always had.
const firstMixedSeed = 1_000_000

// firstHardwareSeed is where clocks and power take turns instead.
const firstHardwareSeed = 2_000_000_000

// firstBedlamSeed is where bedlam and distant do.
const firstBedlamSeed = 3_100_000_000

func familyOf(seed uint64) uint64 {
	switch {
	case seed < 100:
		return mild
	case seed < firstMixedSeed:
		return harsh
	case seed >= firstBedlamSeed:
		return bedlam + seed%2
	case seed >= firstHardwareSeed:
		return clocks + seed%2
	}
	return seed % families
}

// planOf depends on nothing but its arguments. Seeds take the layouts in turn.
func planOf(seed uint64, seconds int) *Plan {
	a := &author{Plan: &Plan{Name: fmt.Sprint("seed-", seed)}, Rand: rand.New(rand.NewPCG(seed, 0x686f6d65))}
	a.Layout, a.Seconds = layouts[seed%3], seconds
	a.Nodes, a.PerHome, a.Rate = a.copies()+a.IntN(2), oneOf(a, 2, 4, 4, 8, 24), oneOf(a, 5000, 5000, 7000, 10_000, 15_000)
	a.Capped, a.Never = a.IntN(2) == 0, a.IntN(10) == 0
	mix := oneOf(a,
		[]episode{flurry, flurry, flurry, powerCut, badDisk, follow},
		[]episode{pair, pair, thinMajority, restartInCut, slowOwner, follow},
		[]episode{badDisk, badDisk, oldDisk, oldDisk, powerCut, flurry, regionAndRestart},
		[]episode{replacement, replacement, operatorChange, flurry, badDisk, oldDisk},
		[]episode{flurry, pair, follow, thinMajority, restartInCut, slowOwner, starvation, powerCut, badDisk, oldDisk, regionAndRestart, replacement, operatorChange})
	family := familyOf(seed)
	switch family {
	case harsh:
		a.Rate, a.PerHome = oneOf(a, 5000, 5000, 8000), oneOf(a, 1, 2, 4)
		mix = oneOf(a,
			[]episode{rot, rot, rot, flurry, powerCut},
			[]episode{exodus, exodus, replacement, replaceTheDead, flurry, oldDisk, badDisk},
			[]episode{oldDisk, oldDisk, oldDisk, flurry, powerCut},
			[]episode{flurry, flurry, oldDisk, badDisk, rot, replacement, replaceTheDead, operatorChange, regionAndRestart, powerCut})
	case storage:
		a.Rate = 8000
		a.PerHome = oneOf(a, 1, 2)
		a.Early = true
		mix = []episode{rotInTheIndex, rotInTheIndex, rot, slowDisk, slowDisk, freeze, regionAndRestart, flurry}
	case installed:
		a.Rate = 4000
		a.PerHome = oneOf(a, 1, 2, 4)
		a.Init = true
		a.SmallDisks = a.IntN(2) == 0
		a.Spares = 1
		mix = []episode{replaceAnywhere, replaceAnywhere, replaceAnywhere, crashes, diskOfAHost, powerCut, regionAndRestart}
		if a.SmallDisks {
			mix = append(mix, fullDisk, fullDisk, fullDisk)
		}
	case bedlam, distant:
		a.Rate = 2000
		a.PerHome = oneOf(a, 1, 2)
		if family == distant {
			a.RTT = oneOf(a, 5, 150, 300, 600)
			a.WitnessRTT = oneOf(a, 150, 300, 600)
		}
		mix = []episode{flurry, flurry, oldDisk, oldDisk, badDisk, replacement, operatorChange, regionAndRestart, powerCut}
	case clocks:
		a.Rate = 4000
		a.PerHome = oneOf(a, 1, 2, 4)
		mix = []episode{wrongTime, wrongTime, wrongRate, wrongRate, wrongRate, hibernation, hibernation}
	case power:
		a.Rate = 4000
		a.PerHome = oneOf(a, 1, 2, 4)
		a.Init = true
		a.RealDisks = true
		a.Spares = 1
		mix = []episode{blackout, blackout, blackout, blackout, lastCopy, lastCopy, replaceAnywhere, diskOfAHost}
	}
	end := float64(seconds) - 6 // when everything is mended
	for at := 2.0; at < end-4; {
		length := oneOf(a, mix...)(a, at)
		if family == harsh || family == bedlam {
			length *= a.between(0.4, 0.9)
		}
		if family == clocks { // so that mostly one site's are wrong at a time
			at += length
			continue
		}
		at += oneOf(a, length*a.between(0.3, 1), length+a.between(0, 1), length+a.between(1, 4))
	}
	for at := 2.0; family == bedlam && at < end; {
		at += oneOf(a, wrongTime, wrongRate, wrongRate, hibernation)(a, at) * a.between(0.3, 1)
	}
	for at := a.between(2, 15); at < end; at += a.between(5, 20) {
		a.do(at, oneOf(a, "backup", "backup", "backup", "backup-killed", "export-killed", "export-killed", "suspend-all"))
	}
	a.Steps = slices.DeleteFunc(a.Steps, func(s Step) bool { return s.At > Tick(end*1e6) })
	a.do(end, "mend")
	slices.SortStableFunc(a.Steps, func(x, y Step) int { return cmp.Compare(x.At, y.At) })
	return a.Plan
}

func (a *author) between(low, high float64) float64 { return low + a.Float64()*(high-low) }
func (a *author) do(at float64, words ...string) {
	a.Steps = append(a.Steps, Step{Tick(at*100) * 10 * ms, strings.Join(words, " ")})
}

// brief times fall around a lease, a stand-in and a return home. Lasting ones outlast the 10 s.
func (a *author) brief() float64 {
	return oneOf(a, a.between(0.05, 0.4), a.between(0.2, 1.5), a.between(1, 5))
}
func (a *author) lasting() float64 { return a.between(13, 16) }

func (a *author) regions() (string, string) { r := a.IntN(2); return sites[r], sites[1-r] }
func (a *author) nodeIn(site string) string {
	if site == "witness" {
		return fmt.Sprint("witness-", 1+a.IntN(a.witnesses()))
	}
	return fmt.Sprint(site, "-", 1+a.IntN(a.Nodes))
}
func (a *author) partOf(site string) string { return oneOf(a, site, a.nodeIn(site)) }
func (a *author) owner() string             { a.owners++; return fmt.Sprint("owner", a.owners) }
func (a *author) target() string {
	if a.IntN(5) == 0 {
		return a.owner()
	}
	return a.partOf(oneOf(a, "north", "north", "south", "south", "witness"))
}

func (a *author) link() string {
	if a.IntN(4) == 0 {
		return a.target()
	}
	order := a.Perm(3)
	if a.IntN(3) == 0 {
		order = a.Perm(2)
	}
	return a.partOf(sites[order[0]]) + oneOf(a, ":", ">") + a.partOf(sites[order[1]])
}

// hold applies a fault, and mends it later.
func (a *author) hold(at, length float64, fault, target string) {
	amount := ""
	switch fault {
	case "thin":
		amount = oneOf(a, "@1", "@3", "@10", "@25")
	case "slow-disk":
		amount = oneOf(a, " 20", " 100", " 200")
	case "fill":
		amount = oneOf(a, " 80", " 80", " 30", " 0")
	}
	a.do(at, fault, target+amount)
	a.do(at+length, map[string]string{"kill": "start", "term": "start", "wipe": "start", "damage": "start", "rollback": "start",
		"unplug": "start", "fail-sync": "start", "fail-sync-once": "start",
		"pause": "resume", "slow": "resume", "cut": "heal", "thin": "heal", "starve": "unstarve", "slow-disk": "fast-disk", "fill": "unfill"}[fault], target)
}

func (a *author) anyFault(at, length float64) {
	if fault := oneOf(a, "kill", "kill", "kill", "term", "pause", "pause", "slow", "cut", "cut", "cut", "thin"); fault == "cut" || fault == "thin" {
		a.hold(at, length, fault, a.link())
	} else {
		a.hold(at, length, fault, a.target())
	}
}
