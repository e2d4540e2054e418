package sdks

import (
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

func funds(t *testing.T, s sdk) {
	const ana, bets = "/south.ana/", "north.final/south.ana/"
	c := harness.Start(t, rig.Options{})
	d := s.start(t, c.Cluster)
	do := func(verb, key string, amount int64) string { return command(verb, key, amount, harness.Patience) }
	d.want(create("north.final"), "created")
	d.want(do("balance", ana, 0), "error not-found")
	d.want(do("deposit", "/ana/k", 100), "error invalid")

	// A deposit, a bet and a payout each have their own keys, and a repeat gets the first answer.
	for range 2 {
		d.want(do("deposit", ana+"k", 100), "entry "+ana+"k ACCEPTED 1 100")
		d.want(place(bets+"k", 70), "record "+bets+"k ACCEPTED 2 70")
		d.want(do("payout", bets+"k", 20), "record "+bets+"k ACCEPTED 3 0")
	}
	d.want(do("withdraw", ana+"k", 100), "error conflict")
	d.want(do("withdraw", ana+"w1", 51), "entry "+ana+"w1 REJECTED 4 50")
	d.want(do("exclude", ana+"x", 0), "entry "+ana+"x ACCEPTED 5 50")
	d.want(place(bets+"late", 1), "record "+bets+"late REJECTED")
	d.want(do("withdraw", ana+"w2", 40), "entry "+ana+"w2 ACCEPTED 7 10")

	// The key that comes with a doubt resolves the withdrawal, and a payout's cannot be taken for an entry's.
	_, err := c.Client().Halt(t.Context(), "storm", func(client.Progress) {})
	harness.Must(t, err)
	d.want(command("payout", bets+"p", 5, bettorsPatience), "doubt "+bets+"p")
	d.want(do("settle-entry", bets+"p", 0), "error invalid")
	d.want(command("withdraw", ana+"w3", 10, bettorsPatience), "doubt "+ana+"w3")
	d.want(do("settle", ana+"w3", 0), "error invalid")
	d.want(do("settle-entry", ana+"w3", 0), "entry "+ana+"w3 ABORTED 8 10")
	d.want(do("balance", ana, 0), "balance 10")

	const records, entries = 4, 8
	fed := slices.DeleteFunc(d.openFeed("follow-all", "").await(records+entries), func(line string) bool { return !strings.HasPrefix(line, "entry") })
	if len(fed) != entries || fed[1] != "entry "+bets+"k ACCEPTED 2 30" {
		t.Errorf("the feed has the entries %q", fed)
	}

	// A limit of zero is not taken for none.
	const bo = "/north.bo/"
	d.want(do("limit", bo+"l", 0), "entry "+bo+"l ACCEPTED 1 0")
	d.want(do("limit", bo+"l", 5), "error conflict")
	d.want(do("deposit", bo+"d", 1), "entry "+bo+"d REJECTED 2 0")
}
