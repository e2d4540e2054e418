package sim

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/registry"
)

// TestLosses plays the stories in which disks are lost in several sites, or generations meet. Their file says how to read it.
func TestLosses(t *testing.T) {
	table, err := os.ReadFile("testdata/losses.table")
	if err != nil {
		t.Fatal(err)
	}
	scripts := map[string]string{}
	for i, paragraph := range strings.Split(string(table), "\n\n= ")[1:] {
		name, script, _ := strings.Cut(paragraph, "\n")
		if earlier, ok := strings.CutPrefix(script, "as "); ok {
			earlier, script, _ = strings.Cut(earlier, "\n")
			script = scripts[earlier] + "\n" + script
		}
		scripts[name] = strings.ReplaceAll(script, ";", "\n")
		for j, script := range variants(scripts[name]) {
			if !testing.Short() || i%16 == 0 && j == 0 {
				t.Run(name, func(t *testing.T) {
					t.Parallel()
					(&story{T: t}).playLoss(script)
				})
			}
		}
	}
}

// variants returns a script once for each choice of every {this|that} in it.
func variants(script string) (scripts []string) {
	before, rest, found := strings.Cut(script, "{")
	if !found {
		return []string{script}
	}
	choices, after, _ := strings.Cut(rest, "}")
	for choice := range strings.SplitSeq(choices, "|") {
		scripts = append(scripts, variants(before+choice+after)...)
	}
	return scripts
}

func (s *story) playLoss(script string) {
	said := s.play(script)
	s.play("deliver \n heal all \n enlarge all \n obey \n rest")
	s.play(strings.Join(s.finally, "\n"))
	at := s.c.members()[0].id.String()
	for line := range strings.Lines(script) {
		words := strings.Fields(line)
		if len(words) < 2 || words[0] != "bet" {
			continue
		}
		for prefix, want := range map[string]string{"kept": "accepted", "given-up": "aborted"} {
			if id := words[1]; !strings.HasPrefix(id, prefix) {
				continue
			} else if !strings.Contains(said, "bet "+id+": accepted") {
				s.Errorf("%s was never accepted, so this shows nothing: %s", id, said)
			} else if got := s.play("resolve " + id + " at " + at); !strings.Contains(got, want) {
				s.Errorf("got %s, and want it %s", got, want)
			}
		}
	}
	for _, n := range s.c.members() {
		if r := n.process.host.Registry(); s.c.inherits() && slices.Contains(r.Tokens, stolenToken) {
			s.Errorf("%v takes a token of another generation: it has %s", n.id, r.Encode())
		} else if !holdsTokenLease(n) {
			s.Errorf("%v takes no token at all", n.id)
		}
	}
}

// Its turns pass replicas over, and each of those may hold entries that it has yet to write.
func TestAStarvedNodeSaysWhatItHoldsOnlyOnceThatIsWritten(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	s := &story{T: t, shards: 8}
	s.play("cluster 1+1+1")
	s.betOnEveryShard()
	south := s.nodes("south-1")[0]
	for range 10 {
		s.play("run 1s")
		south.busyFor = 20 * ms
		s.play("run 300ms")
		r := s.c.operator.newRun([]*machine{south}, nil)
		stopped, err := r.call(south.id, generation.Request{Step: generation.Stop, Run: 1})
		s.must(err)
		for slot, holding := range stopped.Holdings {
			if synced := r.stopped[south.id].logs[slot].end(); synced != holding.End.Point {
				t.Fatalf("it says that its log ends at %v, and its disk has %v", holding.End.Point, synced)
			}
		}
		south.busyFor = 0
		_, err = r.call(south.id, generation.Request{Step: generation.Release, Run: 1})
		s.must(err)
	}
}

// operate has the commands of a story that only an operator gives.
func (s *story) operate(verb string, args []string) {
	o := &s.c.operator
	switch verb {
	case "obey": // Does as status says, until every shard takes bets.
		o.obey()
	case "salvage": // [among NODES], which are all that run unless they are named. It then has the shards take bets again.
		s.must(s.salvage(args))
		s.reopen()
	case "forgo": // copied volumes, in any later salvage.
		o.logsOnly = true
	case "try": // salvage [among NODES]. It may fail, and nothing is done afterwards.
		s.say("salvage: %v", s.salvage(args[1:]))
	case "at": // agreed: | saved: | applied: COMMAND, in the next salvage, once one node has come so far. "quit" kills that.
		if s.hooks == nil {
			s.hooks = map[string][]string{}
		}
		s.hooks[args[0]] = append(s.hooks[args[0]], strings.Join(args[1:], " "))
	case "unsalvaged": // Requires that the cluster is still in its first generation.
		if s.c.inherits() {
			s.Fatal("it took a salvage")
		}
	case "confirm": // NODE for DURATION, again and again
		d, err := time.ParseDuration(args[2])
		s.must(err)
		for end := s.c.now + d; s.c.now < end && s.c.violation == nil; s.c.runFor(20 * ms) {
			o.confirm(s.nodes(args[0])[0], func(error) {})
		}
	case "finally": // COMMAND, once a story of the table has come to rest.
		s.finally = append(s.finally, strings.Join(args, " "))
	case "active", "removed": // NODES. Requires that every member's registry says so.
		s.requireState(args[0], map[string]registry.NodeState{"active": registry.Active, "removed": registry.Removed}[verb])
	case "fewer": // than COUNT entries at NODE
		count, err := strconv.ParseUint(args[1], 10, 64)
		if s.must(err); statusOf(s.nodes(args[4])[0]).Last >= count {
			s.Fatalf("%s has %d entries", args[4], statusOf(s.nodes(args[4])[0]).Last)
		}
	case "return": // NODE for DURATION. Starts a node that was given up, and requires that it is left alone.
		s.requireLeftAlone(s.nodes(args[0])[0], args[2])
	case "grant", "revoke", "note", "drain", "remove": // [TOKEN | NODE] at NODE [&]
		s.amendAt(verb, args)
	default:
		s.Fatalf("unknown command %q", verb)
	}
}

func (s *story) requireState(names string, want registry.NodeState) {
	for _, n := range s.c.members() {
		for _, named := range s.nodes(names) {
			if r := n.process.host.Registry(); r.Node(named.id).State != want {
				s.Errorf("%v should be %v, and %v has %s", named.id, want, n.id, r.Encode())
			}
		}
	}
}

func (s *story) requireLeftAlone(n *machine, duration string) {
	n.start()
	its, stops, logs := n.history, n.stops, n.asStopped().logs
	s.do("run", []string{duration})
	if n.history != its || its == s.c.history || n.stops > stops {
		s.Fatalf("%v is of generation %v, and has stopped %d times", n.id, n.plan.Name(), n.stops-stops)
	}
	for slot, r := range n.replicas {
		if was := logs[slot]; r.written.base != was.base || r.written.end() != was.end() {
			s.Errorf("%v had the entries from %v to %v, and has those from %v to %v", r, was.base, was.end(), r.written.base, r.written.end())
		}
	}
}

func (s *story) salvage(args []string) error {
	o, steps := &s.c.operator, map[generation.Step]int{}
	o.beforeStep = func(r *run, _ *machine, step generation.Step) {
		moment := map[generation.Step][]string{generation.Save: {"agreed:", "saved:"}, generation.Apply: {"", "applied:"}}[step]
		if steps[step]++; steps[step] > len(moment) {
			return
		}
		for _, command := range s.hooks[moment[steps[step]-1]] {
			if words := strings.Fields(command); command == "quit" {
				r.dead = true
			} else {
				s.do(words[0], words[1:])
			}
		}
		delete(s.hooks, moment[steps[step]-1])
	}
	reached := s.c.installed
	if len(args) > 0 {
		reached = s.nodes(args[1])
	}
	err := o.salvageAmong(reached)
	if o.beforeStep = nil; len(s.hooks) > 0 {
		s.Fatalf("the salvage ended with %v, and never came to %v", err, s.hooks)
	}
	return err
}

// reopen does what the command does after a salvage, and then ends its halt.
func (s *story) reopen() {
	o, c := &s.c.operator, s.c
	for end := c.now + patience; c.violation == nil; {
		if c.runFor(time.Second); c.now > end {
			s.Fatalf("%v after the salvage, these wait: %+v", patience, s.survey().Waiting())
		}
		if o.reopen() && !slices.ContainsFunc(c.referees, func(ref *referee) bool { return len(ref.leaders()) == 0 }) {
			return
		}
		seen := o.survey(c.where(func(n *machine) bool { return n.up() && n.history == c.history }))
		o.recoverAsAdvised(seen, seen.GivenUp())
	}
}

func (s *story) amendAt(verb string, args []string) {
	change := registry.Change{Kind: map[string]registry.Kind{
		"grant": registry.TokenCreated, "revoke": registry.TokenRevoked, "note": registry.Noted, "drain": registry.NodeDrained, "remove": registry.NodeRemoved,
	}[verb]}
	switch verb {
	case "grant", "revoke":
		change.Token = registry.Token{Name: args[0], Role: stolenToken.Role}
	case "drain", "remove":
		change.Node.ID = s.nodes(args[0])[0].id
	}
	at := args[slices.Index(args, "at")+1]
	if slices.Contains(args, "&") {
		s.c.operator.ask(s.nodes(at)[0], change, func(error) {})
	} else {
		s.must(s.amend(at, change))
	}
}
