package sdks

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

// bettorsPatience is how long a bettor waits before the bet is resolved instead.
const bettorsPatience = 400 * time.Millisecond

func finalAnswers(t *testing.T, s sdk) {
	c := harness.Start(t, rig.Options{})
	d := s.start(t, c.Cluster)
	d.want(create("north.final"), "created")

	const stake = 1<<53 + 1 // The first whole number that a float64 cannot hold.
	accepted := d.want(place("north.final/ana/b1", stake), fmt.Sprint("record north.final/ana/b1 ACCEPTED 2 ", stake))
	d.want(place("north.final/ana/b1", stake), accepted)
	d.want(resolve("north.final/ana/b1"), accepted)
	d.want(get("north.final/ana/b1"), accepted)
	d.want(escrow("north.final"), fmt.Sprint("escrow ", stake))
	d.want(place("north.final/ana/b1", stake-1), "error conflict")
	d.want(place("north.final/ana/b2", 0), "error invalid")
	d.want(place("north.final/ana/"+strings.Repeat("b", 2000), 10), "error invalid")
	d.want(get("north.final/ana/b2"), "error not-found")
	aborted := d.want(resolve("north.final/ana/b2"), "record north.final/ana/b2 ABORTED 3 0")
	d.want(place("north.final/ana/b2", 10), aborted)

	records, cursor := d.readFeed("", "end")
	wantRecords(t, records, "record north.final// ACCEPTED 1 0", accepted, aborted)
	rejected := d.want(place("south.unknown/ana/b1", 10), "record south.unknown/ana/b1 REJECTED 1 0")
	records, _ = d.readFeed(cursor, "end")
	wantRecords(t, records, rejected)

	// A bet with no request id gets one of its own.
	d.want(place("north.final/bo/", 10), "record north.final/bo/")
	d.want(place("north.final/bo/", 10), "record north.final/bo/")
	d.want(escrow("north.final"), fmt.Sprint("escrow ", stake+20))

	if answer := d.want(command("suspend", "north.final//", 0, harness.Patience), "record north.final//"); strings.Contains(answer, "// ") {
		t.Errorf("a suspension with no request id got %q", answer)
	}

	stranger := c.Cluster
	stranger.Token = "not-a-token"
	denied := s.start(t, stranger)
	// A slow machine may hedge the bet, which is then rightly in doubt.
	harness.Await(t, "a bet to be denied", func() error {
		answer := denied.ask(place("north.final/ana/b3", 10))
		if answer != "error denied" && answer != "doubt north.final/ana/b3" {
			t.Fatalf("a bad token got %q", answer)
		}
		return harness.Mentions(answer, "denied")
	})
	denied.readFeed("", "error denied")

	s.start(t, harness.Start(t, rig.Options{Nodes: 1, Copies: 1}).Cluster).readFeed(cursor, "error cursor-refused")

	d.want("close", "closed")
	d.want(place("north.final/ana/b4", 10), "error closed")
}

func wantRecords(t *testing.T, got []string, want ...string) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Fatalf("the feed has %q, want %q", got, want)
	}
}

// With one site, nothing can be decided. Every write is then in doubt, and no read is.
func doubt(t *testing.T, s sdk) {
	c := harness.Start(t, rig.Options{})
	d, closing := s.start(t, c.Cluster), s.start(t, c.Cluster)
	d.want(create("north.final"), "created")
	closing.want(escrow("north.final"), "escrow 0")
	c.Fault("pause", "south")
	c.Fault("pause", "witness")

	patient := d.begin(place("north.final/ana/patient", 10))
	abandoned := closing.begin(place("north.final/ana/abandoned", 10))
	d.want(command("place", "north.final/ana/b1", 10, bettorsPatience), "doubt north.final/ana/b1")
	d.want(command("resolve", "north.final/ana/b1", 0, bettorsPatience), "doubt north.final/ana/b1")
	drawn := strings.TrimPrefix(d.want(command("place", "north.final/bo/", 10, bettorsPatience), "doubt north.final/bo/"), "doubt ")
	harness.Await(t, "the owner's lease to end, and a read with it", func() error {
		return harness.Mentions(closing.ask(command("escrow", "north.final//", 0, bettorsPatience)), "error unanswered")
	})
	closing.want("close", "closed")
	if answer := abandoned(); answer != "doubt north.final/ana/abandoned" {
		t.Errorf("a bet whose client was closed got %q", answer)
	}

	c.Fault("resume", "south")
	c.Fault("resume", "witness")
	harness.Must(t, harness.Mentions(patient(), "record north.final/ana/patient ACCEPTED"))
	for _, key := range []string{"north.final/ana/b1", "north.final/ana/abandoned", drawn} {
		d.want(place(key, 10), d.want(resolve(key), "record "+key))
	}
}

// A client that is given one address learns the others, and outlives that address's region.
func oneNodeIsEnough(t *testing.T, s sdk) {
	c := harness.Start(t, rig.Options{TLS: true})
	d := s.start(t, client.Cluster{Token: c.Token, CA: c.CA, Nodes: []client.Node{{URL: c.URL("north-1")}}})
	d.want(create("north.final"), "created")
	// Only a client that has learnt of another node can have this answered.
	harness.Await(t, "the client to learn the nodes", func() error {
		c.Fault("pause", "north-1")
		defer d.want(escrow("north.final"), "escrow 0")
		defer c.Fault("resume", "north-1")
		return harness.Mentions(d.ask(command("escrow", "north.final//", 0, 5*time.Second)), "escrow 0")
	})
	c.AwaitEveryCopy()
	c.Fault("kill", "north")
	accepted := d.want(place("north.final/ana/b1", 10), "record north.final/ana/b1 ACCEPTED")
	records, _ := d.readFeed("", "end")
	wantRecords(t, records, "record north.final// ACCEPTED 1 0", accepted)

	// The connections that the dead region never reset must not keep the client from it.
	c.Fault("start", "north")
	c.AwaitEveryCopy()
	c.Fault("kill", "south")
	d.want(place("north.final/ana/b1", 10), accepted)
}

// A client that is far behind, as after a stall of its own, must not bury itself in hedges and retries.
func backlog(t *testing.T, s sdk) {
	const bets = 20_000
	d := s.start(t, harness.Start(t, rig.Options{}).Cluster)
	d.want(create("north.final"), "created")
	allAtOnce := func(verb, want string) {
		var answers []func() string
		for i := range bets {
			answers = append(answers, d.begin(command(verb, fmt.Sprint("north.final/ana/b", i), 1, 2*harness.Patience)))
		}
		for _, await := range answers {
			harness.Must(t, harness.Mentions(await(), want))
		}
	}
	allAtOnce("place", " ACCEPTED ")
	allAtOnce("escrow", fmt.Sprint("escrow ", bets)) // A read may be a call of its own, which costs far more than a bet on a stream.
}
