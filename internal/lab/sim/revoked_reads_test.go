package sim

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// revokeWhileFrozen revokes stolenToken without a node, and then has the bet "later" placed.
func revokeWhileFrozen(t *testing.T, name string) (s *story, n *machine, thaw func()) {
	s = withStolenToken(t, "2+2+1 extra")
	n = s.nodes(name)[0]
	thaw = s.freeze(n)
	s.play("run 2s")
	s.must(s.amend("south-1", registry.Change{Kind: registry.TokenRevoked, Token: stolenToken}))
	s.must(s.awaitRevocations("south-1"))
	s.play("bet later at south-1")
	return s, n, thaw
}

// answersTo sends requests to a node every few milliseconds, as its gateway would, until that has heard of the revocation.
// It returns those that a node then answered, by their names, with the latest answer to each.
func (s *story) answersTo(token registry.Token, requests map[string]schema.Request, at *machine) map[string]call.Answer {
	answered := map[string]call.Answer{}
	for slices.Contains(at.process.host.Registry().Tokens, stolenToken) {
		for _, what := range slices.Sorted(maps.Keys(requests)) {
			req := requests[what]
			req.Bearer = token.ID()
			s.c.client.call(at, req, func(a *call.Answer) {
				if a.Code == call.OK {
					answered[what] = *a
				}
			})
		}
		s.c.runFor(2 * ms)
	}
	s.play("run 1s")
	return answered
}

// The witness has no ledger, so it passes on every call that it takes between waking and hearing of the revocation.
func TestAFrozenNodeFetchesNothingForARevokedToken(t *testing.T) {
	localLookup := storyRequest("get", "later")
	localLookup.Local = true
	requests := map[string]schema.Request{
		"an owner read":  storyRequest("read", "owner"),
		"a local read":   storyRequest("read", "local"),
		"a lookup":       storyRequest("get", "later"),
		"a local lookup": localLookup,
		"a resolve":      storyRequest("resolve", "later"),
	}
	for token, want := range map[registry.Token]int{stolenToken: 0, honestToken: len(requests)} {
		s, n, thaw := revokeWhileFrozen(t, "witness-1")
		thaw()
		if answered := s.answersTo(token, requests, n); len(answered) != want {
			t.Errorf("the %s token got answers to %q", token.Name, slices.Sorted(maps.Keys(answered)))
		}
	}
}

// Its clocks tell it that its lease has run out. The entries that it has missed may reach it before the registry does.
func TestANodeThatIsBackInTouchAnswersNoLocalReadForARevokedToken(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays ten revocations")
	}
	localLookup := storyRequest("get", "later")
	localLookup.Local = true
	for _, away := range []string{"north-1", "north-2", "south-1", "south-2", "south"} {
		for _, paused := range []bool{true, false} {
			s := withStolenToken(t, "2+2+1")
			other := map[byte]string{'n': "south-1", 's': "north-1"}[away[0]]
			requests := map[string]schema.Request{"a lookup of a later bet": localLookup}
			if paused {
				s.play("pause " + away)
				requests["a read"] = storyRequest("read", "local") // One that was cut off answers that, until it hears somebody.
			} else {
				rest := slices.DeleteFunc([]string{"north-1", "north-2", "south-1", "south-2", "witness-1"}, func(n string) bool { return strings.HasPrefix(n, away) })
				s.play("cut " + away + " from " + strings.Join(rest, ","))
			}
			s.play("run 5s")
			s.must(s.revoke(other))
			s.play("bet later at " + other + "\nheal " + away)
			n := s.nodes(away)[0]
			if answered := s.answersTo(stolenToken, requests, n); len(answered) > 0 {
				t.Errorf("%s, paused %t, answered %q", away, paused, slices.Sorted(maps.Keys(answered)))
			}
			s.play("run 2s")
			s.requireLocalRead(n)
		}
	}
}

func TestANodeThatIsCutOffGoesOnWithItsLocalReads(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	for _, fault := range []string{
		"cut south from north,witness",
		"cut south-1 from north,south-2,witness\ncut south-2 from north,witness",
		"crash north,witness",
		"pause south\ncut south from north,witness\nrun 5s\nresume south",
	} {
		s := withStolenToken(t, "2+2+1")
		s.play(fault + "\nrun 5s")
		answered := 0
		for _, n := range s.nodes("south") {
			if holdsTokenLease(n) {
				t.Fatalf("after %q, %v has a lease, so this shows nothing", fault, n.id)
			}
			if s.answersLocalRead(n) {
				answered++
			}
		}
		if answered == 0 {
			t.Errorf("after %q, South answers no local read", fault)
		}
	}
}

// South hears the rest only by way of the witness, and may be no majority with it.
func TestLocalReadsOutlastACutBetweenTheRegions(t *testing.T) {
	for _, layout := range []string{"2+2+1", "2+2+3"} {
		s := withStolenToken(t, layout)
		s.play("crash south-2\ncut south from north\nrun 5s")
		s.requireLocalRead(s.nodes("south-1")[0])
	}
}

// The feed goes on with no lease only at a node that says so.
func TestOnlyANodeThatHearsNoMajorityTakesItselfToBeCutOff(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays five faults")
	}
	for fault, want := range map[string]bool{
		"cut south from north,witness\nrun 5s":                     true,
		"crash north,witness\nrun 5s":                              true,
		"cut south from north\nrun 5s":                             false,
		"pause south\nrun 5s\nresume south":                        false,
		"cut south from north,witness\nrun 5s\nheal south\nrun 1s": false,
	} {
		s := withStolenToken(t, "2+2+1")
		s.play(fault)
		asked := 0
		for _, n := range s.nodes("south") {
			s.c.client.command(n, "say if it is cut off", func(core *node.Node, done func(error)) {
				if asked++; node.CutOff(core) != want {
					t.Errorf("after %q, %v says %t", fault, n.id, !want)
				}
				done(nil)
			}, func(error) {})
		}
		if s.play("run 1s"); asked != 2 {
			t.Errorf("after %q, %d nodes answered", fault, asked)
		}
	}
}

func (s *story) requireLocalRead(at *machine) {
	if !s.answersLocalRead(at) {
		s.Errorf("%v answers no local read for an honest token", at.id)
	}
}

func (s *story) answersLocalRead(at *machine) (answered bool) {
	read := storyRequest("read", "local")
	read.Bearer = honestToken.ID()
	s.c.client.call(at, read, func(a *call.Answer) { answered = a.Code == call.OK })
	s.play("run 1s")
	return answered
}

func TestAFrozenNodeWhoseWallClockIsSetRightAnswersNoLocalReadForARevokedToken(t *testing.T) {
	s, n, thaw := revokeWhileFrozen(t, "south-2")
	thaw()
	if len(s.answersTo(stolenToken, map[string]schema.Request{"local": storyRequest("read", "local")}, n)) > 0 {
		t.Error("the revocation had succeeded, and south-2 answered a local read")
	}
}

// Until a message reaches it, nothing tells a node that it has been frozen, and a local read waits for no message.
// So however long it has been away, the revocation is not confirmed without it.
func TestAFrozenNodeAnswersNoLocalReadForARevokedToken(t *testing.T) {
	s, n, thaw := revokeWhileFrozen(t, "south-2")
	if !testing.Short() {
		s.play("run 70s")
	}
	var missing node.Unconfirmed
	if err := s.confirmRevocations("south-1"); !errors.As(err, &missing) || !slices.Equal(missing, node.Unconfirmed{n.id}) {
		t.Fatalf("with south-2 frozen, got %v", err)
	}
	thaw()
	n.skewClock(-time.Minute) // The thaw has set its wall clock right, which would tell it.
	s.must(s.confirmRevocations("south-1"))
	read := storyRequest("read", "local")
	read.Bearer = stolenToken.ID()
	s.c.client.call(n, read, func(a *call.Answer) {
		if a.Code == call.OK {
			t.Error("the revocation had succeeded, and south-2 answered a local read")
		}
	})
	s.play("run 1s")
}

func TestANodeThatStaysCutOffStopsUsingItsTokensAfterAMinute(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays a minute")
	}
	s := withStolenToken(t, "2+2+1")
	for _, step := range []struct {
		script string
		south  bool
	}{{"cut south from north,witness\nrun 55s", true}, {"run 6s", false}, {"heal south\nrun 2s", true}} {
		s.play(step.script)
		for _, n := range s.c.where((*machine).up) {
			want := step.south || !slices.Contains(s.nodes("south"), n)
			if got := n.process.host.Registry().Usable(n.clock.read(n.now)); got != want {
				t.Errorf("after %q, %v uses its tokens: %t", step.script, n.id, got)
			}
		}
	}
}
