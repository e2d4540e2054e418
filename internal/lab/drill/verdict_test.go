package drill

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/lab/audit"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

var fiveVoters = []string{"north-1", "north-2", "south-1", "south-2", "witness-1"}

// spansOf plays steps such as "kill north" or "caught-up north-1", the first at 1 s and then one a second.
func spansOf(neverStandIn bool, steps ...string) []span {
	var actions []history.Fault
	var reports []caughtUp
	for i, step := range steps {
		at := time.Duration(i+1) * time.Second
		action, target, _ := strings.Cut(step, " ")
		if action == "caught-up" {
			reports = append(reports, caughtUp{at, target})
		} else {
			actions = append(actions, history.Fault{Action: action, Target: target, Began: at, InForce: at})
		}
	}
	return safeSpans(fiveVoters, neverStandIn, actions, reports)
}

func TestWhenASafeMajorityExists(t *testing.T) {
	const s = time.Second
	always := []span{{0, never}}
	for story, want := range map[string][]span{
		"kill north":                                                     always,
		"wipe north, start north":                                        always,
		"cut north:south":                                                always,
		"cut witness, kill north-1":                                      always,
		"slow north, thin south@5, kill witness":                         always,
		"kill north, kill witness":                                       {{0, 2 * s}},
		"kill north, cut witness>south, heal":                            {{0, 2 * s}, {3 * s, never}},
		"kill north, pause south-1, resume south":                        {{0, 2 * s}, {3 * s, never}},
		"cut north:south, kill north-1, kill south-1":                    always, // The witness relays.
		"cut north:south, kill north-1, kill south-1, cut south:witness": {{0, 4 * s}},
		// A restarted voter counts only once it has caught up, or if every voter is up with its data.
		"kill north, kill south-1, start south-1":                  {{0, 2 * s}},
		"kill north, start north, kill south":                      {{0, 3 * s}},
		"kill north-1, start north, caught-up north-1, kill south": always,
		"kill north-1, caught-up north-1, start north, kill south": {{0, 4 * s}},
		"kill north, kill south, start north, start south":         {{0, 2 * s}, {4 * s, never}},
		"rollback north, kill south, start north, start south":     {{0, 2 * s}, {4 * s, never}},
		"rollback north, rollback south, start north, start south": {{0, 2 * s}},
		"wipe north, kill south, start north, start south":         {{0, 2 * s}},
	} {
		if got := spansOf(false, strings.Split(story, ", ")...); !slices.Equal(got, want) {
			t.Errorf("%s: safe during %v, want %v", story, got, want)
		}
	}
	if got := spansOf(true, "kill north-1", "kill north-2"); !slices.Equal(got, []span{{0, 2 * s}}) {
		t.Errorf("with no stand-in, safe during %v", got)
	}
}

func TestTheVerdict(t *testing.T) {
	const s = time.Second
	lost := func(e *history.Entry) { e.Result = history.Unanswered }
	shed := func(e *history.Entry) { e.Result, e.Shed = history.Unanswered, true }
	for _, c := range []struct {
		name      string
		steps     []string
		market    string
		due, took time.Duration
		change    func(*history.Entry)

		missed             string // The limits, by their first words.
		fails, failsStrict bool
	}{
		{name: "a quick bet", market: "north.a", took: 399 * ms},
		{name: "a slow bet", market: "north.a", took: 410 * ms, missed: "400", failsStrict: true},
		{name: "a refusal in a surge", market: "north.a", took: 100 * ms, change: shed},
		{name: "a stall with no fault", market: "north.a", took: 11 * s, missed: "10 400", fails: true},
		{name: "a takeover in time", steps: []string{"kill north"}, market: "north.a", due: s, took: 9 * s},
		{name: "a late takeover", steps: []string{"kill north"}, market: "north.a", due: s, took: 13 * s, missed: "10 10", fails: true},
		{name: "no takeover", steps: []string{"kill north"}, market: "north.a", due: s, change: lost, missed: "10 10 250", fails: true},
		{name: "a slow bystander", steps: []string{"kill north"}, market: "south.a", due: s, took: 260 * ms, missed: "250", failsStrict: true},
		{name: "no majority", steps: []string{"kill north", "kill witness"}, market: "north.a", due: s, took: 20 * s, missed: "10"},
		{
			name: "late after a majority returned", steps: []string{"pause north", "pause south", "resume south"},
			market: "north.a", due: s, took: 13 * s, missed: "10 10", fails: true,
		},
	} {
		story := newStory()
		story.safe = map[topology.ShardID][]span{}
		for _, shard := range topology.Shards(1) {
			story.safe[shard] = spansOf(false, c.steps...)
		}
		epoch := uint64(1)
		if len(c.steps) > 0 {
			story.act(s, "kill")
			if c.market == "north.a" {
				epoch = 2
			}
		}
		if c.change == nil {
			c.change = func(*history.Entry) {}
		}
		story.bet(c.market, epoch, c.due, c.took, c.change)

		r := story.report()
		var missed []string
		for _, text := range r.Missed {
			missed = append(missed, strings.Fields(text)[0])
		}
		fails := r.Err() != nil
		r.Strict = true
		failsStrict := r.Err() != nil
		if strings.Join(missed, " ") != c.missed || fails != c.fails || failsStrict != (c.fails || c.failsStrict) {
			t.Errorf("%s: missed %q, fails: %t, fails if strict: %t", c.name, r.Missed, fails, failsStrict)
		}
	}
}

func TestKeysAreCountedOnceByOutcome(t *testing.T) {
	s := newStory()
	record := func(position uint64, outcome history.Outcome) func(*history.Entry) {
		return func(e *history.Entry) {
			e.Account = "ana"
			e.Record.Key = e.Key
			e.Record.Position = position
			e.Record.Outcome = outcome
		}
	}
	s.bet("north.final", 1, 0, ms, record(2, history.Accepted))
	s.bet("north.final", 1, 0, ms, record(2, history.Accepted))
	s.bet("south.derby", 1, 0, ms, record(2, history.Accepted))
	s.bet("north.final", 1, 0, ms, record(66, history.Rejected))
	s.bet("north.final", 1, 0, ms, record(3, history.Aborted))
	s.bet("north.final", 1, 0, ms, func(e *history.Entry) { e.Result, e.Shed = history.Unanswered, true })
	if r := s.report(); r.Bets != 4 || r.Accepted != 2 || r.Rejected != 1 || r.Aborted != 1 || r.Refused != 1 || r.Unanswered != 0 {
		t.Errorf("got %+v", r)
	}
}

func TestAQuietShardHasRecoveredBeforeItsNextBet(t *testing.T) {
	s := newStory()
	s.act(time.Second, "kill")
	s.reigns["north/0"] = append(s.reigns["north/0"], reign{2, "south-1", 1_700 * ms})
	s.bet("north.final", 2, 30*time.Second, 50*ms)
	near(t, "recovery", s.report().Recovery, 0.75)
}

func TestAQuickRunStillFailsIfItsAuditDoes(t *testing.T) {
	s := newStory()
	s.bet("north.final", 1, 0, ms)
	r := s.report()
	r.Audit = new(audit.Report)
	if err := r.Err(); err != nil {
		t.Fatal(err)
	}
	r.Audit.Findings[audit.Once].Violations++
	if r.Err() == nil {
		t.Error("it passed with a key in the ledger twice")
	}
}
