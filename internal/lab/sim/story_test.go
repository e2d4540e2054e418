package sim

import (
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// storyMarket is the one market of a story. Its home is north-1.
const storyMarket = "north.derby"

// story is a cluster that does only what a script says. NODES, below, are names
// of nodes or sites, or "all", joined by commas.
type story struct {
	*testing.T
	c    *cluster
	said []string

	elected []string        // Since the script last asked.
	moments map[string]bool // Since the last "until" began.
	sent    map[string]bool // Kinds of message and their senders, since the script last asked.
	rules   []rule          // Messages to drop or hold.
	held    []*packet
	backups map[*node]backup
	serial  int
}

type rule struct {
	kind     string
	from, to []*node
	hold     bool
}

// onNodes are the commands of the form VERB NODES.
var onNodes = map[string]func(*story, *node){
	"crash":   func(_ *story, n *node) { n.crash(0) }, // Loses every unsynced write.
	"start":   func(_ *story, n *node) { n.start() },
	"pause":   func(_ *story, n *node) { n.pause() },
	"stall":   func(_ *story, n *node) { n.stallDisk(true) },
	"freeze":  func(_ *story, n *node) { n.setClock(0, 0) },
	"heal":    func(_ *story, n *node) { n.heal() }, // Undoes all of the above, and mends its links.
	"wipe":    func(_ *story, n *node) { n.crash(0); n.wipe() },
	"backup":  func(s *story, n *node) { s.backups[n] = n.disk.backups[len(n.disk.backups)-1] },
	"restore": func(s *story, n *node) { n.crash(0); n.restore(s.backups[n]) },
	"swap":    func(s *story, n *node) { s.c.swap(n) },
	"fill":    func(_ *story, n *node) { n.setFull(true) },
	"exhaust": func(_ *story, n *node) { n.setFull(true); n.setExhausted(true) },
	"enlarge": func(_ *story, n *node) { n.setFull(false); n.setExhausted(false) },
	"logged":  func(s *story, n *node) { s.say("%v has %d entries", n.id, n.replicas[0].core.Status().Last) },
	"waiting": func(s *story, n *node) { s.say("%v: %s", n.id, n.replicas[0].core.Status().Waiting) },
	"abandon": func(_ *story, n *node) { n.givenUp = true }, // Its records may be lost.
	"mend":    func(s *story, n *node) { s.c.network.mend([]*node{n}, s.c.nodes) },
	"applied": func(s *story, n *node) { s.say("%v has applied %d", n.id, n.replicas[0].core.Status().Applied) },
	"role":    func(s *story, n *node) { s.say("%v: %v", n.id, n.replicas[0].role) },
}

func (s *story) do(verb string, args []string) {
	if do, ok := onNodes[verb]; ok {
		for _, n := range s.nodes(args[0]) {
			do(s, n)
		}
		return
	}
	switch c := s.c; verb {
	case "cluster": // 2+2+1 [never]
		s.begin(args)
	case "run": // DURATION
		d, err := time.ParseDuration(args[0])
		s.must(err)
		c.runFor(d)
	case "skew": // NODES by DURATION
		d, err := time.ParseDuration(args[2])
		s.must(err)
		for _, n := range s.nodes(args[0]) {
			n.skewClock(d)
		}
	case "until": // NODE MOMENT
		clear(s.moments)
		s.wait(func() bool { return s.moments[strings.Join(args, " ")] })
	case "cut": // NODES from NODES
		c.network.cut(s.nodes(args[0]), s.nodes(args[2]), false)
		c.network.cut(s.nodes(args[2]), s.nodes(args[0]), false)
	case "drop", "hold": // KIND from NODES to NODES, where KIND may be "everything"
		s.rules = append(s.rules, rule{args[0], s.nodes(args[2]), s.nodes(args[4]), verb == "hold"})
	case "deliver": // Ends every drop and hold.
		s.deliver()
	case "recover": // without NODES [accepting loss]
		c.recoverWithout(s.nodes(args[1]), len(args) > 2)
	case "bet", "resolve", "get", "read": // ID at NODE [&], where & does not wait for the answer
		s.ask(verb, args[0], s.nodes(args[2])[0], len(args) == 3)
	case "bets": // COUNT at NODE
		s.bets(args[0], s.nodes(args[2])[0])
	case "sent": // KIND from NODE
		s.say("%s sent %s: %v", args[2], args[0], s.sent[args[0]+args[2]])
		clear(s.sent)
	case "elections":
		s.say("elected: [%s]", strings.Join(s.elected, ", "))
		s.elected = nil
	case "leaders":
		s.sayLeaders()
	case "rest": // Ends every fault, and requires progress and a clean audit.
		s.rest()
	default:
		s.Fatalf("unknown command %q", verb)
	}
}

// setExhausted lasts until the node's next boot.
func (n *node) setExhausted(exhausted bool) {
	n.input(func(shard.Time) { n.replicas[0].core.SetExhausted(exhausted) })
}

func (s *story) must(err error) {
	if err != nil {
		s.Fatal(err)
	}
}

// begin makes a cluster with the server's settings, and creates the market.
func (s *story) begin(args []string) {
	sh := shape{
		shards: 1, lease: 600 * ms, standInAfter: 120 * ms, settle: greySettle, catchUp: 50e3,
		regionRTT: 35 * ms, witnessRTT: 50 * ms, sync: ms,
	}
	_, err := fmt.Sscanf(args[0], "%d+%d+%d", &sh.copies, &sh.copies, &sh.seats)
	s.must(err)
	if slices.Contains(args, "never") {
		sh.standInAfter = 0
	}
	var trace io.Writer
	if *traced {
		trace = os.Stdout
	}
	s.c = newCluster(sh, newDice(1), trace)
	s.moments, s.sent, s.backups = map[string]bool{}, map[string]bool{}, map[*node]backup{}
	s.c.network.intercept = s.intercept
	s.c.onMoment = func(n *node, m moment) {
		if s.moments[n.id.String()+" "+string(m)] = true; m == moment(shard.EventElected) {
			s.elected = append(s.elected, n.id.String())
		}
	}
	create := ledger.Request{Op: ledger.Create, Key: ledger.Key{Market: storyMarket}, Rules: ledger.Rules{Selections: 2}}
	s.c.client.insist(create, func(*shard.Answer) {})
	s.c.requireRest()
	s.elected = nil
	clear(s.sent)
}

func (s *story) nodes(names string) []*node {
	var nodes []*node
	for name := range strings.SplitSeq(names, ",") {
		named := s.c.where(func(n *node) bool { return name == "all" || name == n.id.String() || name == n.id.Site().String() })
		if nodes = append(nodes, named...); len(named) == 0 {
			s.Fatalf("no node is called %q", name)
		}
	}
	return nodes
}

// wait takes one step at a time, so that the script can act at the very moment.
func (s *story) wait(done func() bool) {
	for end := s.c.now + patience; !done() && s.c.violation == nil; s.c.step() {
		if s.c.now > end {
			s.Fatalf("still waiting after %v", patience)
		}
	}
}

func (s *story) intercept(p *packet) bool {
	kind := kindOf(p.body)
	s.sent[kind+p.from.id.String()] = true
	if m, ok := p.body.(*shard.Append); ok && m.Bulk {
		s.sent["bulk"+p.from.id.String()] = true
	}
	for _, r := range s.rules {
		if (r.kind == kind || r.kind == "everything") && slices.Contains(r.from, p.from) && slices.Contains(r.to, p.to) {
			if r.hold {
				s.held = append(s.held, p)
			}
			return true
		}
	}
	return false
}

func (s *story) deliver() {
	for _, p := range s.held {
		s.c.network.carry(p)
	}
	s.rules, s.held = nil, nil
}

func storyRequest(verb, id string) ledger.Request {
	req := ledger.Request{Op: ledger.Op(slices.Index(opNames[:], verb)), Key: ledger.Key{Market: storyMarket, Account: "ana", RequestID: id}}
	switch req.Op {
	case ledger.Place:
		req.Bet = evens
		if strings.HasPrefix(id, "timely") {
			req.NotAfter = wallAtStart + ledger.Micros(clearMargin.Microseconds())
		} else if strings.HasPrefix(id, "expired") {
			req.NotAfter = wallAtStart - ledger.Micros(clearMargin.Microseconds())
		}
	case ledger.Read: // Its id is "owner" or "local".
		req.Key, req.Local = ledger.Key{Market: storyMarket}, id == "local"
	}
	return req
}

func (s *story) ask(verb, id string, n *node, wait bool) {
	done := !wait
	s.c.client.call(n, storyRequest(verb, id), func(a *shard.Answer) {
		done = true
		s.say("%s %s: %s", verb, id, outcome(a))
	})
	s.wait(func() bool { return done })
}

// bets places many, each in an entry of its own.
func (s *story) bets(count string, at *node) {
	n, err := strconv.Atoi(count)
	s.must(err)
	answers, accepted := 0, 0
	for range n {
		s.serial++
		s.c.client.call(at, storyRequest("bet", "many-"+strconv.Itoa(s.serial)), func(a *shard.Answer) {
			if answers++; a.Record.Outcome == ledger.Accepted {
				accepted++
			}
		})
		s.c.runFor(2 * tickEvery)
	}
	s.wait(func() bool { return answers == n })
	s.say("%d of %d bets accepted", accepted, n)
}

func (s *story) sayLeaders() {
	leaders := s.c.referees[0].leaders()
	if len(leaders) == 0 {
		s.say("nobody leads")
	}
	for _, r := range leaders {
		var followers []topology.NodeID
		for _, f := range r.core.Status().Followers {
			followers = append(followers, f.Node)
		}
		slices.Sort(followers)
		s.say("%v leads %v", r.id, followers)
	}
}

func (s *story) rest() {
	s.deliver()
	for _, n := range s.c.all() {
		n.heal()
	}
	s.c.requireRest()
	s.c.audit([]string{storyMarket})
	s.say("at rest, with %d records in every ledger", s.c.referees[0].market(storyMarket).newest)
}
