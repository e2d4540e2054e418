package main

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"google.golang.org/protobuf/proto"
)

// Generation is one history of the ledger, as its clients know it. A token belongs to one, so each answer says which gave it.
type Generation struct {
	token     string
	inherited map[*pb.Record]bool // the answers of earlier generations that its salvage kept
}

// Source is how an answer came.
type Source struct {
	token     string
	durableIn []string
}

// owes says whether a generation's ledger must have an answer.
func (c *Case) owes(g *Generation, r *pb.Record) bool {
	return len(c.generations) == 1 || g.inherited[r] || c.sourceOf(r).token == g.token
}

// secure waits until every site has every answer so far. No salvage may then give one of those up.
func (c *Case) secure(lag time.Duration) {
	c.safe = len(c.answered())
	time.Sleep(lag) // A region that is up to date may be a round trip behind.
	c.whole()
}

// recoverIfStopped does as a careful operator does: it waits, tries recover, and salvages only if that refuses and says to.
// It reports whether bets go on.
func (c *Case) recoverIfStopped(survivor, without string, salvage func(survivor, without, refusal string) bool) bool {
	if c.serves(3 * time.Second) {
		return true
	}
	out, ok := c.try("recover --yes --timeout 500ms --wait 12s --without " + without)
	if refusal := atRisk(out); !ok && refusal != "" {
		c.expect("status-never-denies-a-loss", !deniesLoss.MatchString(out) && !knowsOfNone.MatchString(out), "with a salvage ahead: %s", out)
		return salvage(survivor, without, refusal)
	}
	if !ok {
		c.try("status")
	}
	// It may refuse, as it does if the folder lists a node that the survivors never heard of. If it goes ahead, it must work.
	c.expect("recover-goes-ahead", ok || strings.Contains(out, "refusing") || c.serves(time.Second), "%s", lastLines(out, 3))
	return ok
}

// atRisk gives the part of a refusal of recover's that lists shards, if it names salvage.
func atRisk(out string) string {
	_, refusal, _ := strings.Cut(out, "refusing")
	if !strings.Contains(refusal, "homeward salvage") {
		return ""
	}
	return refusal
}

func salvageCommand(without string) string {
	return "salvage --yes --timeout 500ms --wait 20s --without " + without
}

// salvage goes on with one region and the witness, judges the new generation, and ends its halt. It reports whether bets go on.
func (c *Case) salvage(survivor, without, refusal string) bool {
	out, ok := c.try(salvageCommand(without))
	if !ok && c.mayRefuseSalvage && strings.Contains(out, "refusing") {
		return false
	}
	if !c.expect("salvage-goes-ahead", ok, "%s", lastLines(out, 3)) {
		c.abandon(errors.New("the cluster is stopped"))
	}
	c.afterSalvage(survivor, without, refusal, out)
	return true
}

// salvageClumsily sometimes kills a first salvage. A second must then finish its work, unless there is none left.
func (c *Case) salvageClumsily(survivor, without, refusal string) bool {
	if c.dice.IntN(3) > 0 {
		return c.salvage(survivor, without, refusal)
	}
	out, ok := "", c.interrupt(salvageCommand(without), "write")
	if !ok {
		out, ok = c.try(salvageCommand(without))
	}
	token, _ := c.tokens()
	if !c.expect("salvage-goes-ahead", ok || token != c.admin && c.owned(10*time.Second), "killed and run again: %s", lastLines(out, 3)) {
		c.abandon(errors.New("the cluster is stopped"))
	}
	c.afterSalvage(survivor, without, refusal, out)
	return true
}

// afterSalvage takes up the new token, and holds the new generation against the one whose disks remained.
func (c *Case) afterSalvage(survivor, without, refusal, printed string) {
	parent, token := c.disks[survivor], c.admin
	next := &Generation{inherited: map[*pb.Record]bool{}}
	next.token, _ = c.tokens()
	if !c.expect("old-tokens-are-refused", next.token != token, "cluster.json has the token that it had before the salvage") {
		c.abandon(errors.New("there is no new token"))
	}
	earlier := c.generations
	c.mu.Lock()
	c.admin = next.token
	c.mu.Unlock()
	c.generations = append(c.generations, next)
	c.disks[survivor], c.disks["witness"] = next, next
	c.rememberDisks(without)

	s := &Salvage{Survivor: survivor, Refusal: refusal, Through: verifiedThrough(printed)}
	via := c.memberIn(survivor)
	for _, market := range c.markets {
		c.bet(via, market, 100)
	}
	s.Status, s.StatusOK = c.try("status")
	s.OldTokens = c.tryTokens(earlier, via)
	view := new(pb.GetStatusResponse)
	c.insist(via, c.admin, "ClusterService/GetStatus", "{}", view)
	s.ThroughAll = view.Generation.GetVerifiedThrough().AsTime()
	ledger := c.ledger()
	for i, r := range c.answered() {
		switch source := c.sourceOf(r); {
		case source.token == next.token:
			s.Halted = append(s.Halted, r)
		case c.owes(parent, r):
			kept := proto.Equal(r, ledger[keyOf(r)])
			s.Owed = append(s.Owed, Owed{r, c.shardOf(r.Market), source.durableIn, i < c.safe || parent.inherited[r], kept})
			next.inherited[r] = kept
		}
	}
	s.judge(c.expect)
	if c.Planted {
		c.plantIn(s)
	}
	c.endHalts()
	c.expect("blanket-is-lifted", c.serves(10*time.Second), "the salvage's halt was ended, and bets do not go on")
	c.resendLost(s, via)
}

// memberIn gives a node of a site that is in the cluster.
func (c *Case) memberIn(site string) string {
	for _, i := range c.named(site) {
		name, view := c.nodes[i].Name, new(pb.GetStatusResponse)
		if c.call(name, c.admin, "ClusterService/GetStatus", "{}", view) == success && len(view.Replicas) > 0 && view.Generation != nil {
			return name
		}
	}
	c.abandon(fmt.Errorf("no node of %s takes the new token", site))
	return ""
}

// tryTokens gives the codes that the tokens of some generations get, for a bet and for a local read.
func (c *Case) tryTokens(generations []*Generation, via string) (codes []string) {
	for _, g := range generations[max(0, len(generations)-4):] {
		codes = append(codes, c.insist(via, g.token, "BetService/PlaceBet", betJSON(c.markets[0], "revoked-"+c.newID(), 5), nil),
			c.insist(via, g.token, "MarketService/ReadMarket", localRead(c.markets[0]), nil))
	}
	return codes
}

// resendLost sends some bets that were given up to the new generation, twice. It decides each afresh, and audit sees that it does so once.
func (c *Case) resendLost(s *Salvage, via string) {
	lost := slices.DeleteFunc(slices.Clone(s.Owed), func(o Owed) bool { return o.Kept })
	c.say("the salvage gave up %d of %d answers", len(lost), len(s.Owed))
	c.lost += len(lost)
	var resends []func()
	for _, o := range slices.Repeat(lost[:min(len(lost), 10)], 2) {
		resends = append(resends, func() {
			out := new(pb.PlaceBetResponse)
			if c.insist(via, c.admin, "BetService/PlaceBet", betJSON(o.Market, o.RequestId, 100), out) == success {
				c.note(out.Record, c.admin, out.DurableIn)
			}
		})
	}
	together(resends...)
}

var keptRow = regexp.MustCompile(`(?m)^((?:north|south)/\d+)\s+(?:\d+\s+)?(\S+ \S+) UTC`)

// verifiedThrough reads the table that salvage or recover prints.
func verifiedThrough(printed string) map[string]time.Time {
	through := map[string]time.Time{}
	for _, row := range keptRow.FindAllStringSubmatch(printed, -1) {
		at, err := time.Parse(time.DateTime, row[2])
		must(err)
		through[row[1]] = at
	}
	return through
}

// Salvage is what was seen of one, before its halt was ended.
type Salvage struct {
	Survivor   string               // the region whose disks remained
	Refusal    string               // recover's, which lists the shards at risk
	Through    map[string]time.Time // by shard, as salvage printed it
	ThroughAll time.Time            // as the nodes give it
	Owed       []Owed
	Halted     []*pb.Record // the new generation's answers
	OldTokens  []string     // the codes that they got
	Status     string
	StatusOK   bool
}

// Owed is an answer that the salvaged generation had to have.
type Owed struct {
	*pb.Record
	Shard     string
	DurableIn []string
	Safe      bool // the cluster has been whole since, or an earlier salvage kept it
	Kept      bool
}

var (
	deniesLoss  = regexp.MustCompile(`(?i)\b(no (\w+ )?(bet|record)s?|nothing) (is|was|are|were|has been|have been) (lost|gone)|bets safe\? yes`)
	knowsOfNone = regexp.MustCompile(`.*No node knows of a lost bet.*`)
	admitsLoss  = regexp.MustCompile(`(?s)was salvaged.*may be gone`)
)

// An expecter tries a rule, as Case.expect does.
type expecter func(rule string, so bool, format string, args ...any) bool

func (s *Salvage) judge(expect expecter) {
	for _, o := range s.Owed {
		remained := o.Safe || slices.Contains(o.DurableIn, s.Survivor)
		expect("salvage-keeps-what-remains", o.Kept || !remained, "%s had {%v}, which was durable in %v (whole since: %v)", s.Survivor, o.Record, o.DurableIn, o.Safe)
		expect("recover-names-what-is-at-risk", o.Kept || strings.Contains(s.Refusal, o.Shard+":"), "it did not list %s, which lost {%v}", o.Shard, o.Record)
		at := o.DecidedAt.AsTime()
		claimed := at.Before(s.Through[o.Shard]) || at.Before(s.ThroughAll)
		expect("salvage-claims-only-what-it-has", o.Kept || !claimed, "%s is verified through %v, and every shard through %v, without {%v}", o.Shard, s.Through[o.Shard], s.ThroughAll, o.Record)
	}
	expect("salvage-starts-halted", len(s.Halted) > 0 && !s.StatusOK, "%d bets were answered, and status exited 0=%v", len(s.Halted), s.StatusOK)
	for _, r := range s.Halted {
		expect("salvage-starts-halted", r.Reason == pb.Reason_REASON_MARKET_SUSPENDED, "before the halt was ended, {%v}", r)
	}
	for _, code := range s.OldTokens {
		expect("old-tokens-are-refused", code == "unauthenticated", "a token of an earlier generation got %s", code)
	}
	judgeStatusAfterSalvage(expect, s.Status)
}

// judgeStatusAfterSalvage lets it say that no node knows of a lost bet only of the time since, in a line that admits the loss.
func judgeStatusAfterSalvage(expect expecter, status string) {
	claim := knowsOfNone.FindString(status)
	bounded := claim == "" || strings.Contains(claim, "Since the salvage") && strings.Contains(claim, "may be gone")
	expect("status-never-denies-a-loss", admitsLoss.MatchString(status) && !deniesLoss.MatchString(status) && bounded, "after a salvage it says %s", lastLines(status, 3))
}

var requestID = regexp.MustCompile(`r\d+`)

// idsOnDisk gives the request ids that a node's log has. The check's own are plain to see there.
func (c *Case) idsOnDisk(node string) map[string]bool {
	ids := map[string]bool{}
	for _, path := range c.segments(node) {
		text, _ := os.ReadFile(path)
		for _, id := range requestID.FindAll(text, -1) {
			ids[string(id)] = true
		}
	}
	return ids
}

// ledgerFiles gives the sum of every file in a node's log and volumes.
func (c *Case) ledgerFiles(node string) map[string][sha256.Size]byte {
	sums := map[string][sha256.Size]byte{}
	volumes, _ := filepath.Glob(filepath.Join(c.home(node), "data/shard-volumes/*/*"))
	for _, path := range append(c.segments(node), volumes...) {
		text, _ := os.ReadFile(path)
		sums[path] = sha256.Sum256(text)
	}
	return sums
}

// rememberDisks notes the answered bets that are on the disks of the region which a salvage has just given up.
func (c *Case) rememberDisks(without string) {
	site, _, _ := strings.Cut(without, ",")
	c.givenUp = map[string][]string{}
	answers := c.answered()
	for _, i := range c.named(site) {
		node := c.nodes[i].Name
		ids := c.idsOnDisk(node)
		for _, r := range answers {
			if ids[r.RequestId] && slices.Contains(c.sourceOf(r).durableIn, site) {
				c.givenUp[node] = append(c.givenUp[node], r.RequestId)
			}
		}
	}
}

// emptyGivenUp meets nodes that have been started on the disks of another generation. They must be refused, and keep those disks as they were.
// It then empties them, and leaves them stopped.
func (c *Case) emptyGivenUp() {
	if len(c.generations) == 1 || c.givenUp == nil {
		return
	}
	generationAt := func(node string) string {
		view := new(pb.GetStatusResponse)
		c.insist(node, c.operator, "ClusterService/GetStatus", "{}", view)
		return view.Generation.GetId()
	}
	survivor := sites[count(c.disks[sites[0]] != c.generation())]
	via := c.memberIn(survivor)
	current, members := generationAt(via), c.members(via)
	if c.Planted {
		for node := range c.givenUp {
			c.faults("wipe "+node, "start "+node)
		}
	}
	time.Sleep(time.Second) // in which they meet the others
	var strangers []string
	for _, node := range c.nodes {
		if id := generationAt(node.Name); id != "" && id != current {
			strangers = append(strangers, node.Name)
		}
	}
	status, _ := c.try("status")
	judgeStatusAfterSalvage(c.expect, status)
	before := map[string]map[string][sha256.Size]byte{}
	for node := range c.givenUp {
		before[node] = c.ledgerFiles(node)
	}
	time.Sleep(3 * time.Second) // in which they would go on packing
	for node, bets := range c.givenUp {
		c.expect("given-up-disk-is-kept", maps.Equal(before[node], c.ledgerFiles(node)), "%s has changed its log or its volumes", node)
		code := c.call(node, c.admin, "BetService/PlaceBet", betJSON(c.markets[0], c.newID(), 5), nil)
		told := !slices.Contains(members, node) || regexp.MustCompile(node+`.* of another generation`).MatchString(status)
		c.expect("given-up-node-is-refused", slices.Contains(strangers, node) && code != success && told, "%s is not among the strangers %v, or answered a bet (%s), or status does not name it (%v)", node, strangers, code, told)
		ids := c.idsOnDisk(node)
		gone := slices.DeleteFunc(slices.Clone(bets), func(id string) bool { return ids[id] })
		c.expect("given-up-disk-is-kept", len(gone) == 0, "the log of %s has lost %d of its %d bets", node, len(gone), len(bets))
	}
	for _, node := range strangers {
		c.faults("wipe " + node)
	}
	c.forgetGivenUp()
}

// forgetGivenUp is for when no disk of another generation is left.
func (c *Case) forgetGivenUp() {
	c.givenUp = nil
	for _, site := range sites {
		c.disks[site] = c.generation()
	}
}

// startAll starts every node, empties those that a salvage gave up, and runs the recover that status asks for, if it does. That accepts no loss.
func (c *Case) startAll() {
	starts := []string{"heal", "start north", "start south", "start witness"}
	c.faults(starts...)
	if c.givenUp != nil {
		c.emptyGivenUp()
		c.faults(starts...)
	}
	if !c.serves(8 * time.Second) {
		c.try("status")
		if remedy := c.report().Diagnosis.Remedy; remedy.Action == "recover" {
			c.try("recover --yes --wait 12s --without " + strings.Join(remedy.Nodes, ","))
		}
	}
	c.whole()
	if len(c.generations) > 1 {
		status, _ := c.try("status")
		judgeStatusAfterSalvage(c.expect, status)
	}
}

// expectDecidedOnce holds even of the answers that were given up. Within a generation, a key has one record, and a position one key.
// Across them an epoch is never used again.
func (c *Case) expectDecidedOnce() {
	answers := c.answered()
	firsts := map[string]*pb.Record{}
	once := func(rule string, r *pb.Record, name ...any) {
		id := fmt.Sprintln(name...)
		c.expect(rule, firsts[id] == nil || proto.Equal(firsts[id], r), "{%v} and {%v}", firsts[id], r)
		firsts[id] = r
	}
	if c.Planted {
		twin := proto.CloneOf(answers[0])
		twin.Liability++
		c.sources[twin] = c.sourceOf(answers[0])
		answers = append(answers, twin)
	}
	for _, r := range answers {
		token := c.sourceOf(r).token
		once("decided-once-in-a-generation", r, token, keyOf(r))
		once("decided-once-in-a-generation", r, token, r.Market, r.Position)
		once("epochs-are-never-reused", r, r.Market, r.Epoch, r.Position)
	}
}

func (c *Case) salvageFigures() string {
	return fmt.Sprintf("salvages=%d given-up=%d ", len(c.generations)-1, c.lost)
}
