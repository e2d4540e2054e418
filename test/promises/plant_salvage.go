package main

import (
	"slices"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// A salvageSpoiling is an error planted in what was seen of a salvage that gave up some answers, and the rule that must catch it.
type salvageSpoiling struct {
	what, rule string
	spoil      func(*Salvage)
}

var salvageSpoilings = []salvageSpoiling{
	{"an answer that named the survivor is lost", "salvage-keeps-what-remains", func(s *Salvage) { s.firstLost().DurableIn = []string{s.Survivor, "witness"} }},
	{"one from before the cluster was whole is lost", "salvage-keeps-what-remains", func(s *Salvage) { s.firstLost().Safe = true }},
	{"recover did not list a shard", "recover-names-what-is-at-risk", func(s *Salvage) { s.Refusal = "" }},
	{"a shard is verified past a lost bet", "salvage-claims-only-what-it-has", func(s *Salvage) { s.Through = map[string]time.Time{s.firstLost().Shard: time.Now()} }},
	{"every shard is", "salvage-claims-only-what-it-has", func(s *Salvage) { s.ThroughAll = time.Now() }},
	{"a bet is accepted in the halt", "salvage-starts-halted", func(s *Salvage) { s.Halted = []*pb.Record{s.Owed[0].Record} }},
	{"status exits 0 in the halt", "salvage-starts-halted", func(s *Salvage) { s.StatusOK = true }},
	{"an old token is answered", "old-tokens-are-refused", func(s *Salvage) { s.OldTokens = []string{success} }},
	{"status says that no bet is lost", "status-never-denies-a-loss", func(s *Salvage) { s.Status += "\nNo answered bet is lost." }},
	{"status knows of no lost bet, ever", "status-never-denies-a-loss", func(s *Salvage) { s.Status += "\nNo node knows of a lost bet." }},
	{"status does not tell of the salvage", "status-never-denies-a-loss", func(s *Salvage) { s.Status = "4 of 4 shards take bets." }},
}

func (s *Salvage) firstLost() *Owed {
	return &s.Owed[slices.IndexFunc(s.Owed, func(o Owed) bool { return !o.Kept })]
}

func rulesOf(spoilings []salvageSpoiling) (rules []string) {
	for _, p := range spoilings {
		rules = append(rules, p.rule)
	}
	return slices.Compact(rules)
}

// plantIn spoils a salvage in one way after another. It reports a rule as breached only if that caught every error that was planted for it.
func (c *Case) plantIn(seen *Salvage) {
	missed := map[string]bool{}
	for _, p := range salvageSpoilings {
		s, caught := *seen, false
		s.Owed = slices.Clone(s.Owed)
		p.spoil(&s)
		s.judge(func(rule string, so bool, _ string, _ ...any) bool {
			caught = caught || rule == p.rule && !so
			return so
		})
		c.say("planted: %s; caught=%v", p.what, caught)
		missed[p.rule] = missed[p.rule] || !caught
	}
	for _, rule := range rulesOf(salvageSpoilings) {
		c.expect(rule, missed[rule], "it caught what was planted")
	}
}

// plantedRefusals expects a refusal of a salvage that is due, and then a salvage without nodes that are alive.
func plantedRefusals(c *Case) {
	c.faults("kill south", "wipe witness", "start witness")
	time.Sleep(2 * time.Second)
	c.refuses("salvage-refuses", "salvage --without south,witness", "as it should")
	c.salvage("south", "north", "")
}
