package funds

import (
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/test/harness"
)

var claimsNoChange = regexp.MustCompile(`nothing was|no market changed|did not change|was not closed`)

// Each command is run while no shard has a majority, so that what it sends may take effect only after it has ended.
func TestEveryCommandIsTruthfulAboutWhatItRecorded(t *testing.T) {
	if testing.Short() {
		t.Skip("it stops every shard")
	}
	b := open(t, oneOfEach)
	b.create("north.m", "north.s", "north.r", "north.c", "north.a", "north.void", "north.pay", "north.cup.s", "north.cup.r", "north.cup.c")
	for _, account := range []string{"north.wd", "north.ex", "north.fr", "north.re"} {
		b.accept(client.Deposit{Account: account, RequestID: "card", Amount: 100})
	}
	b.accept(bet("north.m", "ana", "b", 100), bet("north.void", "ana", "b", 100), bet("north.pay", "ana", "b", 100))
	for _, line := range []string{"market suspend north.r", "account freeze north.re"} {
		b.command(succeeds, line)
	}
	reopenCup := regexp.MustCompile(`market reopen --prefix \S+ --suspension \S+`).FindString(b.command(succeeds, "market suspend --prefix north.cup.r"))
	// For each command, a read, and what that shows only once all of the command is done.
	effects := map[string][2]string{
		"market create north.new south.new":                                           {"market read south.new", "open"},
		"market suspend north.s --request-id k":                                       {"market read north.s", "version 2"},
		"market reopen north.r --market-version 2 --request-id k":                     {"market read north.r", "version 3"},
		"market close north.c --request-id k":                                         {"market read north.c", "closed"},
		"market amend north.a --max-stake 9 --market-version 1 --request-id k":        {"market read north.a", "version 2"},
		"market suspend --prefix north.cup.s":                                         {"market read north.cup.s", "suspended"},
		reopenCup:                                                                     {"market read north.cup.r", "version 3"},
		"market close --prefix north.cup.c":                                           {"market read north.cup.c", "closed"},
		"market void north.void":                                                      {"market read north.void", "void:"},
		"market payout north.m ana 5 --request-id single":                             {"market read north.m", "single"},
		"market payout north.pay --file " + b.file("ana;listed;5\n"):                  {"market read north.pay", "listed"},
		"bet place north.m bo placed --selection 1 --side back --price 200 --stake 5": {"market read north.m", "placed"},
		"bet resolve north.m bo settled":                                              {"market read north.m", "settled"},
		"bet cancel north.m ana b --request-id regretted":                             {"market read north.m", "regretted"},
		"bet release north.m ana b --cause lapsed --amount 5 --request-id freed":      {"market read north.m", "freed"},
		"account deposit north.de 7 --request-id k":                                   {"account read north.de", "balance 7"},
		"account deposit --batch k --file " + b.file("north.fi;k;7\n"):                {"account read north.fi", "balance 7"},
		"account withdraw north.wd 7 --request-id k":                                  {"account read north.wd", "balance 93"},
		"account resolve north.wd settled":                                            {"account read north.wd", "settled"},
		"account exclude north.ex --request-id k":                                     {"account read north.ex", "excluded"},
		"account freeze north.fr --request-id k":                                      {"account read north.fr", "frozen"},
		"account reopen north.re --account-version 2 --request-id k":                  {"account read north.re", "version 3"},
	}
	type ending struct {
		said string
		err  error
	}
	run := func(line string) (e ending) {
		e.said, e.err = harness.Homeward(t, append(strings.Fields(line), "--dir", b.Dir)...)
		return e
	}
	isDone := func(line string) bool {
		e := run(effects[line][0])
		return e.err == nil && strings.Contains(e.said, effects[line][1])
	}
	endings := map[string]*ending{}
	for line := range effects {
		if endings[line] = new(ending); isDone(line) {
			t.Fatalf("%s seems done before it has run", line)
		}
	}

	b.Fault("pause", "south")
	b.Fault("pause", "witness")
	var commands sync.WaitGroup
	for line, e := range endings {
		commands.Go(func() { *e = run(line + " --timeout 1s") })
	}
	commands.Wait()
	b.Fault("resume", "south")
	b.Fault("resume", "witness")
	b.accept(bet("north.m", "ana", "last", 1))
	b.AwaitEveryCopy()

	for line, first := range endings {
		done := isDone(line)
		if first.err == nil || done && claimsNoChange.MatchString(first.said) {
			t.Errorf("%s ended with %v, and is done: %t. It said:\n%s", line, first.err, done, first.said)
		}
		again := run(line)
		if foundNothingLeft := strings.Contains(line, "--prefix"); again.err != nil && !foundNothingLeft || !isDone(line) {
			t.Errorf("%s is not done by a second run, which ended with %v:\n%s", line, again.err, again.said)
		}
	}
}
