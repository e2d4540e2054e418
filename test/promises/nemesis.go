package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// Trial is what the nemesis did and saw. Its rules are in trial.go.
type Trial struct {
	Setup
	Played      []Played
	Frames      []Frame
	Statuses    []Status
	Advice      []Advice
	Commands    []Command
	Taps        []*Tap
	Backups     []Backup
	Restored    *Ledger   // from the last of the backups
	Freezes     [][2]Tick // spans through which no node ran
	Exits       []string
	Shrunk      []string
	WrongClocks bool   // some node's were, at some time
	Unmended    string // what was wrong when the nemesis gave up waiting for the cluster to be whole
}

// Played is a step as it was taken.
type Played struct {
	At          Tick
	Words, Note string
	Harms       uint16 // the nodes that it hit, if it was a fault
}

// Status is one run of `homeward status --json`.
type Status struct {
	Began, Ended Tick
	OK           bool // it exited 0
	Level, Says  string
	Whole        []bool // by shard: it has every copy
}

// Advice is a mention of `homeward recover`, by the command or by one node about one shard.
type Advice struct {
	Began, Ended Tick
	Shard, Says  string
}

// Command is an operator's command.
type Command struct {
	Began, Ended Tick
	Name, Says   string
	OK, Hung     bool
}

func (t *Trial) ran(name string) bool {
	return t != nil && slices.ContainsFunc(t.Commands, func(c Command) bool { return c.Name == name })
}

const (
	mendLimit   = 60 * time.Second // for the cluster to be whole, once every fault has ended
	rotLasts    = 12 * second      // in which a running node reads back a log of this size several times
	operatorLag = 12 * second      // for which `recover` is asked for before the operator runs it unbidden
)

// Nemesis plays a plan. It skips any step that would go beyond the faults that docs/promises.md covers.
type Nemesis struct {
	*Load
	*Rig
	*Trial
	plan     *Plan
	commands sync.WaitGroup
	lanes    struct{ change, blanket, backup sync.Mutex }
	export   *exporter
	bound    map[string]string // owner1 and the like
	tracers  map[string]func() // what ends each slow disk
	release  string            // the program that the step install puts in place

	mu                   sync.Mutex
	state                []nodeState
	links                [][]linkState
	voters               []*pb.Replica
	advised              []time.Time
	restarting, changing bool
	badSite, badKind     string // the one site that may have bad disks
	badSince, hidden     Tick
	wholeAt, askedSince  Tick
	without              []string // what the last status said to recover without
	lastStatus           string
}

func (n *Nemesis) run(l *Load) {
	n.Load = l
	size := len(n.nodes)
	n.state, n.advised, n.voters, n.bound = make([]nodeState, size), make([]time.Time, size), make([]*pb.Replica, 2*l.Shards), map[string]string{}
	n.tracers = map[string]func(){}
	for range size {
		n.links = append(n.links, make([]linkState, size))
	}
	ctx, cancel := context.WithCancel(context.Background())
	var watchers sync.WaitGroup
	every := func(pause time.Duration, do func()) {
		watchers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(pause) {
				do()
			}
		})
	}
	every(100*time.Millisecond, n.frame)
	every(600*time.Millisecond, n.status)
	if !n.Quiet {
		n.export = startExport(n.Rig)
	}
	for _, s := range n.plan.Steps {
		n.idleUntil(s.At)
		n.play(s.Words)
	}
	if len(n.plan.Steps) == 0 || n.plan.Steps[len(n.plan.Steps)-1].Words != "mend" {
		n.play("mend")
	}
	n.awaitWhole()
	n.commands.Wait()
	n.cluster.mu.Lock()
	emptied := n.cluster.registry.Emptied
	n.cluster.mu.Unlock()
	if emptied != "" {
		n.operate("region", "return", emptied)
	}
	n.idleUntil(n.Meta.Length + second)
	cancel()
	watchers.Wait()
}

// idleUntil is when the operator runs a `recover` that has long been asked for.
func (n *Nemesis) idleUntil(at Tick) {
	for ; n.now() < at; time.Sleep(min(time.Duration(at-min(at, n.now()))*time.Microsecond, 50*time.Millisecond)) {
		n.mu.Lock()
		due := n.askedSince > 0 && n.now() > n.askedSince+operatorLag && n.Frames[len(n.Frames)-1].AllUp
		if due {
			n.askedSince = 0
		}
		n.mu.Unlock()
		if due {
			n.play("recover")
		}
	}
}

func (n *Nemesis) awaitWhole() {
	for began := n.now(); ; n.idleUntil(n.now() + 100*ms) {
		n.mu.Lock()
		whole, last := n.wholeAt > began, n.lastStatus
		n.mu.Unlock()
		if whole {
			return
		} else if n.now() > began+ticks(mendLimit) {
			n.Unmended = last
			table, _ := n.cli(10*time.Second, "status")
			fmt.Println(table)
			return
		}
	}
}

// becomesWhole waits, for as long as the load lasts, until a new status shows every copy.
func (n *Nemesis) becomesWhole() bool {
	began := n.now()
	return within(n.Options.Length-time.Since(n.Start), func() bool {
		n.mu.Lock()
		defer n.mu.Unlock()
		return n.wholeAt > began
	})
}

var withoutFlag = regexp.MustCompile(`--without ([a-z0-9,-]+)`)

func (n *Nemesis) status() {
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	s := Status{Began: n.now()}
	out, err := n.command(ctx, "status", "--json").Output()
	s.Ended, s.OK = n.now(), err == nil
	type words struct{ Short, Detail string }
	var got struct {
		Nodes  []struct{ Heard bool }
		Shards []struct {
			Name, Waiting string
			Redundant     bool
		}
		Diagnosis struct {
			Level    string
			Troubles []struct{ Happened, Do words }
		}
	}
	_ = json.Unmarshal(out, &got) // it prints nothing if it is cut short
	whole, advice := len(got.Shards) > 0, ""
	for _, node := range got.Nodes {
		whole = whole && node.Heard
	}
	var waits []string
	for _, shard := range got.Shards {
		s.Whole, whole = append(s.Whole, shard.Redundant), whole && shard.Redundant
		if shard.Waiting != "" {
			waits = append(waits, shard.Name)
		}
	}
	for _, t := range got.Diagnosis.Troubles {
		text := fmt.Sprintf("[%s. %s To do: %s. %s] ", t.Happened.Short, t.Happened.Detail, t.Do.Short, t.Do.Detail)
		if s.Says += text; strings.Contains(text, "homeward recover") {
			advice = text
		}
	}
	s.Level = got.Diagnosis.Level

	n.mu.Lock()
	defer n.mu.Unlock()
	n.Statuses, n.lastStatus, n.without = append(n.Statuses, s), s.Level+": "+s.Says, nil
	if advice == "" {
		n.askedSince = 0
	} else {
		n.Advice = append(n.Advice, Advice{s.Began, s.Ended, strings.Join(waits, " "), "status says: " + advice})
		if all := withoutFlag.FindAllStringSubmatch(advice, -1); all != nil { // the last is in what to do
			n.without = strings.Split(strings.Trim(all[len(all)-1][1], ","), ",")
		}
		if n.askedSince == 0 || !n.Frames[len(n.Frames)-1].AllUp {
			n.askedSince = s.Ended
		}
	}
	if whole {
		n.wholeAt = s.Began
		if s.Began > n.badSince { // the very condition on which the next site's disks may go bad
			n.badSite, n.badKind = "", ""
			for i := range n.state {
				n.state[i].lost, n.state[i].old, n.state[i].rotten = false, false, false
			}
		}
	}
}

var ownerName = regexp.MustCompile(`owner\d+`)

// pairs gives the directed links that a target stands for.
func (n *Nemesis) pairs(target string) (found [][2]int) {
	target, _, _ = strings.Cut(target, "@")
	from, to, oneWay := strings.Cut(target, ">")
	if !oneWay {
		from, to, _ = strings.Cut(target, ":")
	}
	others := n.named(to)
	if to == "" {
		others = slices.DeleteFunc(n.named("all"), func(i int) bool { return slices.Contains(n.named(from), i) })
	}
	for _, a := range n.named(from) {
		for _, b := range others {
			if found = append(found, [2]int{a, b}); !oneWay {
				found = append(found, [2]int{b, a})
			}
		}
	}
	return found
}

func (n *Nemesis) play(line string) {
	line = ownerName.ReplaceAllStringFunc(line, func(name string) string {
		if n.bound[name] == "" {
			n.cluster.mu.Lock()
			newest := Sighting{Owner: "north-1"}
			for s := range n.cluster.sightings {
				if s.Shard == n.shardOf[hotMarket] && s.Epoch > newest.Epoch {
					newest = s
				}
			}
			n.cluster.mu.Unlock()
			n.bound[name] = newest.Owner
		}
		return n.bound[name]
	})
	p := Played{At: n.now(), Words: line}
	if err := n.step(&p, strings.Fields(line)); err != nil {
		p.Note = err.Error()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.Played = append(n.Played, p)
}

func (n *Nemesis) faultEach(action string, nodes []int) error {
	errs := make([]error, len(nodes))
	var wg sync.WaitGroup
	for k, i := range nodes {
		wg.Go(func() { errs[k] = n.fault(action, n.nodes[i].Name) })
	}
	wg.Wait()
	return errors.Join(errs...)
}

func (n *Nemesis) mark(nodes []int, edit func(*nodeState)) (bits uint16) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, i := range nodes {
		edit(&n.state[i])
		bits |= 1 << i
	}
	return bits
}

func (n *Nemesis) only(nodes []int, keep func(nodeState) bool) []int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(nodes), func(i int) bool { return !keep(n.state[i]) })
}

func (n *Nemesis) members(nodes []int) []int {
	return slices.DeleteFunc(slices.Clone(nodes), func(i int) bool { return !n.cluster.isMember(i) })
}

func die(s *nodeState) { s.dead, s.starved = true, false }

// claim reserves the one site whose disks may be bad. Old disks are not mixed with lost ones, since a recover must not meet one.
func (n *Nemesis) claim(site, kind string) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.badSite != "" && (n.badSite != site || n.badKind != kind) {
		return fmt.Errorf("skipped: %s may still have %s disks", n.badSite, n.badKind)
	}
	n.badSite, n.badKind, n.badSince = site, kind, never
	return nil
}

// claimed says that a status can know of the damage after so long.
func (n *Nemesis) claimed(after Tick) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.hidden = max(n.hidden, n.now()+after)
	n.badSince = n.hidden
}

// step tells the model of a fault before it is applied, and of a cure afterwards.
func (n *Nemesis) step(p *Played, words []string) error {
	action, target := words[0], "all"
	if len(words) > 1 {
		target = words[1]
	}
	nodes := n.named(target)
	switch action {
	case "kill":
		p.Harms = n.mark(nodes, die)
		return n.fault(action, target)
	case "power-cut": // every node stops in the same instant
		p.Harms = n.mark(nodes, die)
		n.signal(nodes, syscall.SIGSTOP)
		err := errors.Join(n.fault("kill", "north"), n.fault("kill", "south"), n.fault("kill", "witness"))
		if n.RealDisks {
			n.hosts.unplug(nodes)
		}
		return err
	case "unplug":
		if !n.RealDisks {
			must(errors.New("unplug needs real-disks"))
		}
		p.Harms = n.mark(nodes, die)
		n.signal(nodes, syscall.SIGSTOP)
		n.hosts.unplug(nodes)
	case "fail-sync", "fail-sync-once":
		return n.failSyncs(p, nodes, action == "fail-sync-once")
	case "clock", "clock-rate", "true-clock":
		amount, _ := strconv.ParseInt(words[len(words)-1], 10, 64)
		return n.clockStep(p, action, nodes, amount)
	case "term":
		p.Harms = n.mark(nodes, func(s *nodeState) { die(s); s.termed = true })
		n.signal(nodes, syscall.SIGTERM)
	case "pause", "slow":
		nodes = n.only(nodes, func(s nodeState) bool { return !s.dead })
		p.Harms = n.mark(nodes, func(s *nodeState) { s.paused, s.slow = s.paused || action == "pause", s.slow || action == "slow" })
		return n.faultEach(action, nodes)
	case "resume":
		err := n.faultEach(action, n.only(nodes, func(s nodeState) bool { return s.paused || s.slow }))
		n.mark(nodes, func(s *nodeState) { s.paused, s.slow = false, false })
		return err
	case "start":
		nodes = n.only(nodes, func(s nodeState) bool { return s.dead && !s.installing })
		err := errors.Join(n.faultEach("kill", n.only(nodes, func(s nodeState) bool { return s.termed })), n.faultEach("start", nodes),
			n.faultEach("resume", n.only(nodes, func(s nodeState) bool { return s.paused || s.slow })))
		n.mark(nodes, func(s *nodeState) {
			s.dead, s.paused, s.slow, s.starved, s.termed = false, false, false, false, false
			s.started = time.Now()
			s.setRight()
		})
		return err
	case "cut", "thin":
		n.mu.Lock()
		for _, pair := range n.pairs(target) {
			link := &n.links[pair[0]][pair[1]]
			link.cut, link.thin, p.Harms = link.cut || action == "cut", link.thin || action == "thin", p.Harms|1<<pair[0]|1<<pair[1]
		}
		n.mu.Unlock()
		return n.fault(words...)
	case "heal":
		if err := n.fault(words...); err != nil {
			return err
		}
		n.mu.Lock()
		defer n.mu.Unlock()
		if target == "all" {
			target = "all:all"
		}
		for _, pair := range n.pairs(target) {
			n.links[pair[0]][pair[1]] = linkState{}
		}
	case "starve": // starve TARGET [LOOPS]: the nodes share a core, or for "all" and "rig" half the cores, with busy loops
		cores, loops := n.cores[len(n.cores)-1:], 12
		if target == "all" || target == "rig" {
			cores, nodes = n.cores[len(n.cores)/2:], n.named("all")
			loops = 3 * len(cores)
		}
		if len(words) > 2 {
			loops, _ = strconv.Atoi(words[2])
		}
		p.Harms = n.mark(nodes, func(s *nodeState) { s.starved = true })
		for _, i := range nodes {
			pin(n.pid(n.nodes[i].Name), cores)
		}
		if target == "rig" { // the relay too, as on a machine that is busy with something else
			n.pinRelay(cores)
		}
		n.spin(loops, cores)
	case "unstarve":
		n.spin(0, nil)
		n.pinRelay(n.cores)
		for _, node := range n.nodes {
			pin(n.pid(node.Name), n.cores)
		}
		n.mark(n.named("all"), func(s *nodeState) { s.starved = false })
	case "snapshot":
		nodes = n.only(n.members(nodes), func(s nodeState) bool { return !s.dead && !s.paused && !s.slow && !s.lost })
		p.Harms = n.mark(nodes, func(s *nodeState) { s.snapshot = true })
		return n.faultEach(action, nodes)
	case "wipe", "damage", "rollback":
		kind := "lost"
		if nodes = n.members(nodes); action == "rollback" {
			kind, nodes = "old", n.only(nodes, func(s nodeState) bool { return s.snapshot })
		}
		if len(nodes) == 0 {
			return errors.New("skipped: no such member, or no snapshot")
		} else if err := n.claim(n.nodes[nodes[0]].Site, kind); err != nil {
			return err
		}
		defer n.claimed(0)
		p.Harms = n.mark(nodes, func(s *nodeState) {
			die(s)
			if s.old = kind == "old"; !s.old {
				s.lose()
			}
		})
		return n.faultEach(action, nodes)
	case "rot", "rot-index":
		if nodes = n.members(nodes); len(nodes) == 0 {
			return errors.New("skipped: no such member")
		} else if err := n.claim(n.nodes[nodes[0]].Site, "lost"); err != nil {
			return err
		}
		defer n.claimed(rotLasts)
		p.Harms = n.mark(nodes, func(s *nodeState) { s.lost, s.rotten = true, true })
		spoil := n.rot
		if action == "rot-index" {
			bytes, _ := strconv.Atoi(words[len(words)-1])
			spoil = func(node string) string { return n.rotIndex(node, max(bytes, 1)) }
		}
		for _, i := range nodes {
			p.Words += " " + spoil(n.nodes[i].Name)
		}
	case "slow-disk", "fast-disk", "fill", "unfill":
		amount, _ := strconv.Atoi(words[len(words)-1])
		return n.diskStep(p, action, nodes, amount)
	case "freeze":
		return n.freeze(p, words[1])
	case "create-late":
		markets, _ := strconv.Atoi(words[1])
		n.createNow(markets)
	case "retry-early":
		n.sweeps.Add(1)
	case "await":
		n.commands.Wait()
	case "install":
		return installProgram(n.release, n.program)
	case "add":
		return n.inLane(&n.lanes.change, func() { n.add(words[1:]...) })
	case "recover":
		return n.recover(p, target == "keep-disks")
	case "mend":
		return n.mend(p)
	case "run":
		return n.inLane(&n.lanes.change, func() { n.operate(words[1:]...) })
	case "replace":
		return n.inLane(&n.lanes.change, func() { n.replace(nodes[0]) })
	case "suspend-all":
		return n.inLane(&n.lanes.blanket, func() {
			halt := fmt.Sprint("halt-", n.now())
			n.timed("suspend-all", "market", "suspend", "--all", "--halt", halt)
			time.Sleep(700 * time.Millisecond)
			n.timed("reopen-all", "market", "reopen", "--all", "--halt", halt)
		})
	case "backup", "backup-killed":
		return n.inLane(&n.lanes.backup, func() { n.backup(action == "backup-killed") })
	case "export-killed":
		n.export.restart()
	case "secretly": // a fault that the model is not told of, to show that the rules can fail
		if words[1] == "crash" {
			n.signal(n.named(words[2]), syscall.SIGABRT)
			return nil
		}
		return n.fault(words[1:]...)
	default:
		must(fmt.Errorf("no such step: %s", action))
	}
	return nil
}

func (n *Nemesis) mend(p *Played) (err error) {
	for _, cure := range []string{"true-clock", "unstarve", "fast-disk", "unfill", "heal", "start", "resume"} {
		err = errors.Join(err, n.step(p, []string{cure}))
	}
	return err
}

// freeze stops every node for some seconds, in which bets are sent and their deadlines pass.
func (n *Nemesis) freeze(p *Played, seconds string) error {
	length, err := time.ParseDuration(seconds + "s")
	must(err)
	if err := n.step(p, []string{"pause"}); err != nil {
		return err
	}
	time.Sleep(100 * time.Millisecond) // for the signals to arrive
	from := n.now()
	time.Sleep(length)
	n.Freezes = append(n.Freezes, [2]Tick{from, n.now()})
	return n.step(p, []string{"resume"})
}

func (n *Nemesis) signal(nodes []int, signal syscall.Signal) {
	var pids []int
	for _, i := range nodes {
		pids = append(pids, n.pid(n.nodes[i].Name))
	}
	for _, pid := range pids {
		if pid != 0 {
			_ = syscall.Kill(pid, signal)
		}
	}
}

func (n *Nemesis) inLane(lane *sync.Mutex, do func()) error {
	if !lane.TryLock() {
		return errors.New("skipped: the last one is still running")
	}
	n.commands.Go(func() {
		defer lane.Unlock()
		do()
	})
	return nil
}

// timed runs an operator's command, for as long as the faults last and the cluster then has to mend.
func (n *Nemesis) timed(name string, args ...string) bool {
	c := Command{Began: n.now(), Name: name}
	out, err := n.cli(n.commandLimit(), args...)
	return n.ended(c, out, err)
}

func (n *Nemesis) commandLimit() time.Duration {
	return n.Options.Length - time.Since(n.Start) + mendLimit + 20*time.Second
}

func (n *Nemesis) ended(c Command, out string, err error) bool {
	c.Ended, c.OK, c.Hung, c.Says = n.now(), err == nil, errors.Is(err, context.DeadlineExceeded), lastLines(out, 2)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.Commands = append(n.Commands, c)
	return c.OK
}

func lastLines(text string, count int) string {
	lines := strings.Split(strings.TrimSpace(text), "\n")
	return strings.Join(strings.Fields(strings.Join(lines[max(0, len(lines)-count):], " / ")), " ")
}

func (n *Nemesis) operate(args ...string) bool {
	n.mu.Lock()
	n.restarting, n.changing = args[1] == "restart", n.changing || args[0] == "node" && args[1] != "restart"
	n.mu.Unlock()
	ok := n.timed(strings.Join(args, " "), args...)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.restarting, n.changing = false, n.changing && !ok
	return ok
}

// add adds nodes to a cluster from init, each by a command of its own, and starts them together.
func (n *Nemesis) add(names ...string) bool {
	n.mu.Lock()
	n.changing = true
	n.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), n.commandLimit())
	defer cancel()
	began := n.now()
	var results []<-chan error
	var installs []string
	for _, name := range names {
		n.mark(n.named(name), func(s *nodeState) { die(s); s.installing = true })
		n.hosts.erase(name)
		result, begun := n.hosts.add(ctx, name)
		results = append(results, result)
		if begun {
			installs = append(installs, name)
		}
	}
	for _, name := range installs {
		must(n.hosts.install(name))
		n.mark(n.named(name), func(s *nodeState) { s.snapshot = false })
	}
	for _, name := range names {
		n.mark(n.named(name), func(s *nodeState) { die(s); s.installing = false })
		_ = n.step(new(Played), []string{"start", name})
	}
	ok := true
	for i, name := range names {
		err := <-results[i]
		ok = n.ended(Command{Began: began, Name: "node add " + name}, fmt.Sprint(err), err) && ok
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.changing = !ok
	return ok
}

// replace adds a spare, and removes a member. Under dev that one is left running, as if by mistake. Under Hosts it is erased,
// once every shard has every copy.
func (n *Nemesis) replace(old int) {
	site := n.named(n.nodes[old].Site)
	if members := n.members(site); !slices.Contains(members, old) {
		old = members[0]
	}
	for _, i := range site {
		if n.Init && !n.cluster.isMember(i) {
			if !n.add(n.nodes[i].Name) {
				return
			}
		} else if !n.cluster.isMember(i) {
			if n.ran("node remove " + n.nodes[i].Name) { // it has to be erased before its name is used again
				n.mark([]int{i}, die)
				_ = n.fault("wipe", n.nodes[i].Name)
				_ = n.step(new(Played), []string{"start", n.nodes[i].Name})
			}
			if !n.operate("node", "add", n.nodes[i].Name) {
				return
			}
		}
	}
	if n.operate("node", "remove", n.nodes[old].Name) && n.Init && n.becomesWhole() {
		n.hosts.erase(n.nodes[old].Name)
		n.mark([]int{old}, func(s *nodeState) { s.snapshot = false })
	}
}

// recover runs the command that status gives, never a salvage, and wipes the dead nodes that it gave up on, or leaves them their disks.
func (n *Nemesis) recover(p *Played, keepDisks bool) error {
	n.mu.Lock()
	without, allUp := n.without, n.Frames[len(n.Frames)-1].AllUp
	n.mu.Unlock()
	args, site := []string{"recover", "--yes", "--wait", "10s", "--without", strings.Join(without, ",")}, ""
	var nodes []int
	for _, name := range without {
		nodes = append(nodes, n.members(n.named(name))...)
	}
	for _, i := range n.only(nodes, func(s nodeState) bool { return s.dead || s.lost || s.old }) { // it also names nodes that are being added
		if site != "" && site != n.nodes[i].Site {
			return fmt.Errorf("skipped: %v are in two sites", without)
		}
		site = n.nodes[i].Site
	}
	if len(nodes) > 0 && site == "" {
		site = n.nodes[nodes[0]].Site
	}
	if site == "" {
		return errors.New("skipped: status does not ask for it")
	} else if !allUp && len(n.only(nodes, func(s nodeState) bool { return !s.dead && !s.lost && !s.old })) > 0 {
		return fmt.Errorf("skipped: %v may only be out of reach", without)
	}
	kind := "lost"
	if old := n.only(n.named("all"), func(s nodeState) bool { return s.old }); len(old) > 0 && len(old) == len(n.only(nodes, func(s nodeState) bool { return s.old })) {
		kind = "old" // none of them remains
	}
	if err := n.claim(site, kind); err != nil {
		return err
	}
	defer n.claimed(0)
	p.Words += " --without " + strings.Join(without, ",")
	n.timed("recover", args...)
	if keepDisks {
		return nil
	}
	dead := n.only(nodes, func(s nodeState) bool { return s.dead })
	n.mark(dead, (*nodeState).lose)
	return n.faultEach("wipe", dead)
}

var lastWords = regexp.MustCompile(`(?m)^(panic: |fatal error: |SIG[A-Z]+: ).*`)

// blamesTheDisk matches the line with which a node exits after a failed sync.
var blamesTheDisk = regexp.MustCompile(`(?m)^homeward: .*(\n.*)?input/output error`)

// failedSyncs counts a node's exits for a failed sync, but no more than the times that one was made to fail.
func (n *Nemesis) failedSyncs(node string) int {
	faults := 0
	for _, p := range n.Played {
		faults += count(strings.HasPrefix(p.Words, "fail-sync") && p.Harms&(1<<n.cluster.index(node)) != 0)
	}
	return min(faults, len(blamesTheDisk.FindAllString(n.log(filepath.Join("cluster/logs", node+".log")), -1)))
}

// exits finds the nodes that stopped by themselves. One that was sent SIGTERM may exit 0, or die of it before it has begun.
// One whose sync was made to fail may exit 1, once for each such fault, if its last words say why.
func (n *Nemesis) exits() {
	excused := map[string]int{}
	for line := range strings.Lines(n.log("dev.log")) {
		name, how, stopped := strings.Cut(line, " stopped by itself ")
		termed := slices.ContainsFunc(n.Played, func(p Played) bool {
			return strings.HasPrefix(p.Words, "term") && stopped && p.Harms&(1<<n.cluster.index(name)) != 0
		})
		syncFailed := stopped && strings.HasPrefix(how, "(exit status 1)") && excused[name] < n.failedSyncs(name)
		excused[name] += count(syncFailed)
		if stopped && !syncFailed && !(termed && (strings.HasPrefix(how, "(exit status 0)") || strings.HasPrefix(how, "(signal: terminated)"))) {
			n.Exits = append(n.Exits, strings.TrimSpace(strings.ReplaceAll(line, n.work+string(os.PathSeparator), "")))
		}
	}
	for _, node := range n.nodes {
		if words := lastWords.FindString(n.log(filepath.Join("cluster/logs", node.Name+".log"))); words != "" {
			n.Exits = append([]string{node.Name + ": " + words}, n.Exits...)
		}
	}
}
