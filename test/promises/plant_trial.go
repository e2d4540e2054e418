package main

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// plantTrial shows that each rule can fail: by spoiling a passing history, and by faults of which the model is not told.
func plantTrial(play func(*Plan, []int, ...string) (dir, output string, status int)) {
	run := func(name string, more ...string) (string, string, int) {
		p, err := plans("", name, 0)
		must(err)
		return play(p[0], allowedCores(), more...)
	}
	dir, _, status := run("planted-calm", "-keep-all")
	if status != passed {
		must(fmt.Errorf("the run to be spoilt did not pass: see %s", dir))
	}
	planted, missed := 0, 0
	report := func(what, rule string, caught bool) {
		fmt.Printf("%-58s %-36s caught=%v\n", what, rule, caught)
		planted, missed = planted+1, missed+count(!caught)
	}
	for _, p := range append(ledgerSpoilings(), trialSpoilings()...) {
		h, err := loadHistory(filepath.Join(dir, "history"))
		must(err)
		h.Trial.forgetLags()
		p.spoil(h)
		breaches, _ := checkTrial(h)
		report(p.what, p.rule, breaches[p.rule] != nil)
	}
	must(os.RemoveAll(dir))

	for name, rules := range map[string][]string{
		"planted-secrets": {"no-node-exits", "bets-go-on", "doubt-ends-in-10s"},
		// Its readers see no gap: their cursors are from the ledger that was lost, and get them no further.
		"planted-loss":     {"answer-is-in-ledger", "read-is-a-prefix", "feed-matches-ledger", "cursor-is-honoured", "feed-is-whole", "restore-is-a-prefix"},
		"planted-salvage":  append(rulesOf(salvageSpoilings), "given-up-node-is-refused", "given-up-disk-is-kept", "decided-once-in-a-generation"),
		"planted-founding": {"no-ledger-before-found", "found-only-once", "operator-token-cannot-bet"},
		"planted-lives":    slices.Sorted(maps.Keys(laterSpoilings)),
		"planted-funds":    slices.Sorted(maps.Keys(fundsSpoilings)),
		"planted-limits":   slices.Sorted(maps.Keys(limitSpoilings)),
		"planted-line":     slices.Sorted(maps.Keys(lineSpoilings)),
		"planted-midnight": {"no-bet-counts-in-a-day-that-is-over"},
		"planted-resettle": {"a-wrong-sum-reverses-nothing", "a-result-is-corrected-once", "statements-read-any-way", "what-is-left-is-told", "unknown-fields-are-refused"},
		"planted-claims":   {"recover-claims-only-what-it-has"},
		"planted-floor":    {"floor-needs-no-operator"},
		"planted-cut":      {"revoke-waits-for-every-node", "cut-off-node-goes-quiet"},
		"planted-refusals": {"salvage-refuses", "salvage-goes-ahead"},
	} {
		dir, out, _ := run(name)
		for _, rule := range rules {
			report("a real cluster, in "+name, rule, strings.Contains(out, "BREACH "+rule+" "))
		}
		must(os.RemoveAll(dir))
	}
	finish(missed == 0, fmt.Sprintf("caught %d of %d planted errors", planted-missed, planted))
}

// forgetLags keeps a planted delay from being blamed on a rig that happened to be late just then.
func (t *Trial) forgetLags() {
	for i := range t.Frames {
		t.Frames[i].Lags = [3]Tick{}
		t.Frames[i].Late = 0
	}
}

func trialSpoilings() []spoiling {
	// edit changes, in both regions, the first record that matches.
	edit := func(h *History, match func(Entry) bool, change func(*Entry)) {
		i := slices.IndexFunc(h.Ledgers[0].Entries, match)
		change(&h.Ledgers[0].Entries[i])
		change(&h.Ledgers[1].Entries[i])
	}
	letIn := func(reason pb.Reason) func(*History) {
		return func(h *History) {
			edit(h, func(e Entry) bool { return e.Reason == uint8(reason) }, func(e *Entry) { e.Outcome, e.Reason, e.Liability = accepted, 0, liability(h.terms(e.Key)) })
		}
	}
	keepOut := func(reason pb.Reason) func(*History) {
		return func(h *History) {
			edit(h, func(e Entry) bool { return e.Class == betting && e.Outcome == accepted }, func(e *Entry) { e.Outcome, e.Reason, e.Liability = rejected, uint8(reason), 0 })
		}
	}
	// stall holds back the hot shard's answers, from the eleventh second on.
	stall := func(h *History, length Tick) {
		shardOf := shardsOf(h.marketNames(), h.Shards)
		for a := range h.Answers.all() {
			if shardOf[h.Bets[a.Bet].Market] == 0 && a.At > 10*second {
				a.At = max(a.At, 10*second+length)
			}
		}
	}
	// after spoils the answer to a bet that came just after a command.
	after := func(name string, change func(*Answer)) func(*History) {
		return func(h *History) {
			run := h.Trial.Commands[slices.IndexFunc(h.Trial.Commands, func(c Command) bool { return c.Name == name })]
			for a := range h.Answers.all() {
				if b := h.Bets[a.Bet]; b.Sent > run.Ended && b.Market >= suspended && !h.late(b.Market) {
					change(a)
					return
				}
			}
		}
	}
	advise := func(at Tick) func(*History) {
		return func(h *History) { h.Trial.Advice = []Advice{{at, at + ms, "north/0", "run homeward recover"}} }
	}
	return []spoiling{
		{"a bet over maxStake is accepted", "limits-hold", letIn(pb.Reason_REASON_ABOVE_MAX_STAKE)},
		{"a bet under minStake is accepted", "limits-hold", letIn(pb.Reason_REASON_BELOW_MIN_STAKE)},
		{"a bet over maxLiability is accepted", "limits-hold", letIn(pb.Reason_REASON_OVER_LIABILITY_CAP)},
		{"a bet within maxStake is rejected for it", "limits-hold", keepOut(pb.Reason_REASON_ABOVE_MAX_STAKE)},
		{"a bet within maxLiability is rejected for it", "limits-hold", keepOut(pb.Reason_REASON_OVER_LIABILITY_CAP)},
		{"a closed market takes a bet", "suspension-holds", letIn(pb.Reason_REASON_MARKET_CLOSED)},
		{"a market that exists is called unknown", "right-decision", keepOut(pb.Reason_REASON_UNKNOWN_MARKET)},
		{"a stale reopen takes effect", "right-decision", func(h *History) {
			edit(h, func(e Entry) bool { return e.Class == change && e.Status == open && e.Outcome == accepted }, func(e *Entry) { e.Named++ })
		}},
		{"a reopen leaves its market suspended", "right-decision", func(h *History) {
			edit(h, func(e Entry) bool { return e.Class == change && e.Status == open && e.Outcome == accepted }, func(e *Entry) { e.Status = halted })
		}},
		{"decidedAt goes back", "decided-at-rises", func(h *History) {
			edit(h, func(e Entry) bool { return e.Position == 100 }, func(e *Entry) { e.DecidedAt -= 1e6 })
		}},
		{"a bet is accepted after a freeze that outlasted its notAfter", "deadlines-hold", func(h *History) {
			h.Trial.Freezes = [][2]Tick{{10 * second, 15 * second}}
		}},
		{"so it is while a minority's clocks are wrong", "deadlines-hold", func(h *History) {
			h.Trial.Freezes = [][2]Tick{{10 * second, 15 * second}}
			for i, f := range h.Trial.Frames {
				h.Trial.Frames[i].WrongClocks = f.Voters[0] & -f.Voters[0]
			}
		}},
		{"so it is behind a late relay, with only others' clocks wrong", "deadlines-hold", func(h *History) {
			h.Trial.Freezes = [][2]Tick{{10 * second, 15 * second}}
			witness := slices.IndexFunc(h.Nodes, func(n Node) bool { return n.Site == "witness" })
			for i := range h.Trial.Frames {
				h.Trial.Frames[i].WrongClocks = 1 << witness
				h.Trial.Frames[i].Lags[1] = 10 * second
			}
		}},
		{"a late bet is accepted in a run with wrong clocks", "right-decision", func(h *History) {
			h.Trial.WrongClocks = true
			var before Entry
			edit(h, func(e Entry) bool {
				newTime := e.DecidedAt != before.DecidedAt
				before = e
				return e.Reason == tooLate && newTime
			}, func(e *Entry) { e.Outcome, e.Reason, e.Liability = accepted, 0, liability(h.terms(e.Key)) })
		}},
		{"GetBet misses an acknowledged bet", "lookup-finds-acknowledged", func(h *History) {
			h.Errors.add(Attempt{Kind: lookup, Code: uint8(pb.ErrorCode_ERROR_CODE_NOT_FOUND)})
		}},
		{"the witness stands in although it never may", "both-regions-if-never", func(h *History) {
			h.Trial.Never = true
			for a := range h.Answers.all() {
				a.DurableIn = uint8(3 + 2*count(a.Bet == 7))
			}
		}},
		{"the feed skips a record", "feed-has-no-gap", func(h *History) {
			t := h.Trial.Taps[0]
			i := slices.IndexFunc(t.Records, func(r Fed) bool { return r.Position == 100 })
			t.Records, t.Ends = slices.Delete(t.Records, i, i+1), nil
		}},
		{"the export repeats a record", "feed-has-no-gap", func(h *History) { t := h.Trial.Taps[1]; t.Records = append(t.Records, t.Records[500]) }},
		{"the feed gives a record that is not the ledger's", "feed-matches-ledger", func(h *History) { h.Trial.Taps[0].Records[5000].Epoch++ }},
		{"the export ends early", "feed-is-whole", func(h *History) { h.Trial.Taps[1].Ends[0].Records -= 10 }},
		{"a good cursor is refused", "cursor-is-honoured", func(h *History) { h.Trial.Taps[0].Errors = []string{"failed_precondition"} }},
		{"a following export exits", "export-keeps-going", func(h *History) { h.Trial.Taps[1].Quits = []string{"exit 1"} }},
		{"a backup states too late a time", "backup-is-whole", func(h *History) { h.Trial.Backups[0].Before = h.Length }},
		{"a restored market lacks its last bets", "backup-is-whole", func(h *History) {
			owed := 0 // A backup may hold any number of records beyond these.
			for a := range h.Answers.all() {
				if h.Bets[a.Bet].Market == hotMarket && a.At < h.Trial.Backups[len(h.Trial.Backups)-1].Before {
					owed = max(owed, int(a.Position))
				}
			}
			l := h.Trial.Restored
			lost := l.Offsets[1] - (owed - 1)
			l.Entries = slices.Delete(l.Entries, owed-1, l.Offsets[1])
			for m := 1; m < len(l.Offsets); m++ {
				l.Offsets[m] -= lost
			}
		}},
		{"a killed backup spoils the last", "backup-stays-good", func(h *History) { h.Trial.Backups[1].Spoilt = "bad checksum" }},
		{"a restored record differs", "restore-is-a-prefix", func(h *History) { h.Trial.Restored.Entries[50].Epoch++ }},
		{"a restored market is open", "restore-suspends", func(h *History) {
			h.Trial.Restored.Heads[hotMarket].Status = open
		}},
		{"a bet gets past suspend --all", "blanket-holds", after("suspend-all", func(a *Answer) { a.Outcome = accepted })},
		{"reopen --all misses a market", "blanket-is-lifted", after("reopen-all", func(a *Answer) { a.Reason = uint8(pb.Reason_REASON_MARKET_SUSPENDED) })},
		{"reopen --all ends a trader's suspension", "reopen-all-spares-traders", func(h *History) {
			for m := range uint32(suspended) {
				entries := h.Ledgers[0].of(m)
				for i := 1; i < len(entries); i++ {
					if before := entries[i-1]; before.Class == change && before.Status == halted && before.Outcome == accepted && entries[i].Class == betting {
						h.Crossings[m] = []Crossing{{before.Position, false}, {before.Position, true}}
						entries[i].Outcome = accepted
						return
					}
				}
			}
		}},
		{"a shard stalls for 11 s", "bets-go-on", func(h *History) { stall(h, 11*second) }},
		{"it does so behind a thin link", "bets-go-on-slowly", func(h *History) {
			stall(h, 11*second)
			for _, f := range h.Trial.Frames {
				f.Chances[0] = slowly
			}
		}},
		{"one key stays in doubt for 12 s", "doubt-ends-in-10s", func(h *History) {
			bet := slices.IndexFunc(h.Bets, func(b Bet) bool { return b.Sent != never && b.Sent > 10*second })
			for a := range h.Answers.all() {
				a.At += Tick(count(int(a.Bet) == bet)) * 12 * second
			}
		}},
		{"status says that all is well through a stall of 8 s", "status-tells-of-stops", func(h *History) {
			stall(h, 8*second)
			h.Trial.Statuses = append(h.Trial.Statuses, Status{Began: 16 * second, Ended: 16 * second, OK: true})
		}},
		{"status counts a dead node as a copy", "status-counts-copies", func(h *History) {
			for i := range h.Trial.Frames {
				h.Trial.Frames[i].Dead = 1
			}
		}},
		{"status asks for recover with every node up", "recover-only-if-needed", advise(4 * second)},
		{"status offers recover with one node down", "recover-not-offered-with-a-majority", advise(8 * second)},
		{"a shard has too few voters in a site", "voters-never-shrink", func(h *History) { h.Trial.Shrunk = []string{"north/0"} }},
		{"the cluster never becomes whole", "cluster-mends-itself", func(h *History) { h.Trial.Unmended = "catching up" }},
		{"a command never ends", "change-completes", func(h *History) { h.Trial.Commands[0].Hung = true }},
	}
}
