package sdks

import (
	"testing"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

func laterLife(t *testing.T, s sdk) {
	const bet = "north.final/ana/b1"
	c := harness.Start(t, rig.Options{})
	d := s.start(t, c.Cluster)
	do := func(verb, key string, amount int64) string { return command(verb, key, amount, harness.Patience) }
	d.want(create("north.final"), "created")
	d.want(place(bet, 100), "record "+bet+" ACCEPTED 2 100")

	// Each kind has its own keys, and a repeat gets the first record.
	for range 2 {
		d.want(do("cancel", bet, 0), "record "+bet+" ACCEPTED 3 0")
		d.want(do("release", bet, 30), "record "+bet+" ACCEPTED 4 0")
		d.want(do("amend", "north.final//a1", 50), "record north.final//a1 ACCEPTED 5 0")
	}
	d.want(do("release", bet, 31), "error conflict")
	d.want(do("release", bet+":more", 71), "record "+bet+":more REJECTED")
	d.want(escrow("north.final"), "escrow 70")
	d.want(do("remaining", bet, 0), "remaining 70")
	d.want(do("release", bet+":rest", 0), "record "+bet+":rest ACCEPTED")
	d.want(place("north.final/ana/b2", 51), "record north.final/ana/b2 REJECTED")
	d.want(place("north.final/ana/b3", 50), "record north.final/ana/b3 ACCEPTED")
	d.want(do("payout", bet, 20), "record "+bet+" ACCEPTED 10 0")
	d.want(do("payout", "north.final/ana/w", 0), "error invalid")
	d.want(do("payout", "north.final/ana/wrong", 9), "record north.final/ana/wrong ACCEPTED 11 0")
	for range 2 {
		d.want(do("reverse", "north.final/ana/wrong", 0), "record north.final/ana/wrong ACCEPTED 12 0")
		d.want(do("reverse", "north.final/ana/wrong:again", 0), "record north.final/ana/wrong:again REJECTED 13 0")
	}

	// The key that comes with a doubt resolves the payout, and not the accepted bet that has the same request id.
	sdk := c.Client()
	_, err := sdk.Halt(t.Context(), "storm", func(client.Progress) {})
	harness.Must(t, err)
	d.want(command("payout", "north.final/ana/b3", 5, bettorsPatience), "doubt north.final/ana/b3")
	d.want(do("cancel", "north.final/ana/b3", 0), "record north.final/ana/b3 ACCEPTED")
	d.want(do("settle", "north.final/ana/b3", 0), "record north.final/ana/b3 ABORTED")
	d.want(command("reverse", bet, 0, bettorsPatience), "doubt "+bet)
	d.want(do("settle", bet, 0), "record "+bet+" ABORTED")
	d.want(escrow("north.final"), "escrow 30")
}
