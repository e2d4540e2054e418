package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/server/config"
)

var stolenToken = registry.Token{Name: "stolen", Role: "bettor"}

// withStolenToken begins a cluster in which every node knows stolenToken. Its three shards a region have different replicas.
func withStolenToken(t *testing.T, layout string) *story {
	s := &story{T: t, lease: config.DefaultLease, shards: 3}
	s.play("cluster " + layout)
	s.must(s.amend("north-1", registry.Change{Kind: registry.TokenCreated, Token: stolenToken}))
	s.play("run 1s")
	return s
}

// revoke does as the gateway does. If that succeeds, no node may take a write with the token.
func (s *story) revoke(at string) (outcome error) {
	s.must(s.amend(at, registry.Change{Kind: registry.TokenRevoked, Token: stolenToken}))
	if outcome = s.awaitRevocations(at); outcome == nil {
		s.requireNoLeaseOnStolenToken()
	}
	return outcome
}

// awaitRevocations returns nil once no node takes a write with a revoked token, although some may not have confirmed.
func (s *story) awaitRevocations(at string) error {
	err := s.confirmRevocations(at)
	if errors.As(err, new(node.Unconfirmed)) {
		return nil
	}
	return err
}

func (s *story) confirmRevocations(at string) (outcome error) {
	done := false
	s.c.client.command(s.nodes(at)[0], "await revocations", (*node.Node).AwaitRevocations, func(err error) { done, outcome = true, err })
	s.wait(func() bool { return done })
	return outcome
}

func (s *story) requireNoLeaseOnStolenToken() {
	for _, n := range s.c.where((*machine).up) {
		if holdsTokenLease(n) && slices.Contains(n.process.host.Registry().Tokens, stolenToken) {
			s.Errorf("the revocation has succeeded, and %v still takes writes with the token", n.id)
		}
	}
}

func holdsTokenLease(n *machine) bool {
	view := n.process.host.Registry()
	return view != nil && view.Leased(n.clock.read(n.now))
}

func TestARevocationSucceedsWithoutAMinority(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	for _, fault := range []string{
		"crash south",
		"pause south",
		"cut south from north,witness",
		"cut witness from north,south",
		"delay south from north,witness by 5s",
		"crash south\nrun 1s\ndrain south-1",
		"add south-4\ncrash south\nrun 1s",
	} {
		s := withStolenToken(t, "2+2+1 extra")
		s.play(fault)
		if err := s.revoke("north-1"); err != nil {
			t.Errorf("after %q: %v", fault, err)
		}
	}
}

// Those who are cut off have heard of the drain no more than of the revocation, and run a shard that they no longer should.
func TestARevocationFailsWhileAShardRunsWhereItNoLongerBelongs(t *testing.T) {
	s := withStolenToken(t, "2+2+1 extra")
	s.play("cut north-2,south-2,witness from north-1,north-3,south-1,south-3\nrun 3s")
	s.must(s.amend("north-1", registry.Change{Kind: registry.NodeDrained, Node: registry.Node{ID: s.nodes("north-2")[0].id}}))
	if s.revoke("north-1") == nil {
		t.Error("it succeeded")
	}
}

// Those who are cut off are a majority of one shard, and not of the registry's.
func TestARevokedTokenBetsOnlyWhereAndWhileTheCommandSaysThatItMay(t *testing.T) {
	s := withStolenToken(t, "2+2+1 extra")
	s.play("cut north-2,south-2,witness from north-1,north-3,south-1,south-3\nrun 3s")
	said, away := fmt.Sprint(s.revoke("north-1")), s.nodes("north-2,south-2,witness")
	if !strings.Contains(said, "may take bets") {
		t.Errorf("the command said: %s", said)
	}
	for _, n := range s.c.where((*machine).up) {
		takes := holdsTokenLease(n) && slices.Contains(n.process.host.Registry().Tokens, stolenToken)
		if takes != slices.Contains(away, n) || takes && !strings.Contains(said, n.id.String()) {
			t.Errorf("%v takes writes with the token: %v, and the command said: %s", n.id, takes, said)
		}
	}
	s.play("heal all\nrun 3s")
	s.must(s.confirmRevocations("north-1"))
	s.requireNoLeaseOnStolenToken()
	s.betWith(stolenToken, "late", away[0])
	s.requireNoRecord("late")
}

// Of those who should keep each shard only the witness is left. But north-1 is still a voter, so bets, and a recovery, can go on.
func TestAMajorityOfVotersRenewsTheLeaseOnTokensInTheMiddleOfAMove(t *testing.T) {
	s := withStolenToken(t, "1+1+1")
	s.play("crash south\nrun 1s\nadd north-2\ncrash north-2\ndrain north-1")
	for _, then := range []string{"run 5s", "crash north-1,witness\nstart north-1,witness\nrun 1s"} {
		s.play(then)
		for _, n := range s.nodes("north-1,witness") {
			if !holdsTokenLease(n) {
				t.Errorf("after %q, %v has no lease", then, n.id)
			}
		}
	}
}

var honestToken = registry.Token{Name: "honest", Role: "bettor"}

// freeze pauses a node with both of its clocks, as a virtual machine may be. It returns what wakes it, with its lease.
func (s *story) freeze(n *machine) (thaw func()) {
	stoppedAt := s.c.now
	s.play("pause " + n.id.String() + "\nfreeze " + n.id.String())
	return func() {
		n.skewClock(stoppedAt - s.c.now)
		if !holdsTokenLease(n) {
			s.Fatal("the lease has run out, so this shows nothing")
		}
		s.play("heal " + n.id.String())
	}
}

// betWith sends a bet as a gateway does that has taken a token. It returns what waits for the answer.
func (s *story) betWith(token registry.Token, id string, at *machine) (accepted func() bool) {
	var answer *call.Answer
	bet := storyRequest("bet", id)
	bet.Bearer = token.ID()
	s.c.client.call(at, bet, func(a *call.Answer) { kept := *a; answer = &kept })
	return func() bool {
		s.wait(func() bool { return answer != nil })
		if s.c.violation != nil {
			s.Fatal(s.c.violation)
		}
		return answer.Record.Unpack().Outcome == schema.Accepted
	}
}

func (s *story) requireNoRecord(id string) {
	s.Helper()
	if said := s.play("run 3s \n resolve " + id + " at south-1"); !strings.Contains(said, "aborted") {
		s.Errorf("the revocation had succeeded, and then %s", said)
	}
}

// Each node in turn is frozen: owners, followers, and those that keep no replica.
func TestANodeWhoseClocksBothStopPlacesNoBetForARevokedToken(t *testing.T) {
	names := []string{"south-2", "north-1", "north-2", "north-3", "south-3", "witness-1"}
	if testing.Short() {
		names = names[:2]
	}
	for _, name := range names {
		s := withStolenToken(t, "2+2+1 extra")
		n := s.nodes(name)[0]
		thaw := s.freeze(n)
		s.play("run 2s")
		s.must(s.amend("south-1", registry.Change{Kind: registry.TokenRevoked, Token: stolenToken}))
		s.must(s.awaitRevocations("south-1"))
		s.betWith(stolenToken, "stolen", n)
		thaw()
		s.requireNoRecord("stolen")
	}
}

// Nobody takes the place of a frozen owner, so it would commit whatever it decides as it wakes.
func TestARevocationFailsWhileAFrozenNodeMayStillOwnAShard(t *testing.T) {
	s := withStolenToken(t, "2+2+1")
	s.play("drop VoteRequest from all to all")
	thaw := s.freeze(s.c.referees[0].leaders()[0].machine)
	s.must(s.amend("south-1", registry.Change{Kind: registry.TokenRevoked, Token: stolenToken}))
	if s.awaitRevocations("south-1") == nil {
		t.Error("it succeeded")
	}
	thaw()
	s.must(s.awaitRevocations("south-1"))
}

func TestARevocationRefusesNoHonestBetWhileARegionIsDead(t *testing.T) {
	s := withStolenToken(t, "2+2+1")
	s.play("crash north \n run 3s")
	var bets []func() bool
	revoked := false
	s.c.operator.ask(s.nodes("south-1")[0], registry.Change{Kind: registry.TokenRevoked, Token: stolenToken}, func(err error) { revoked = err == nil })
	for i := range 100 {
		bets = append(bets, s.betWith(honestToken, fmt.Sprint("honest-", i), s.nodes("south,witness")[i%3]))
		s.play("run 10ms")
	}
	if !revoked || slices.ContainsFunc(bets, func(accepted func() bool) bool { return !accepted() }) {
		t.Errorf("the revocation was recorded: %v, and if so a bet was refused", revoked)
	}
	s.must(s.awaitRevocations("south-1"))
}

// What a node does by itself waits until it has heard from the others, and so of the revocation.
func TestALeaseThatWasFrozenDoesNotPassForARenewedOne(t *testing.T) {
	for _, cutOff := range []bool{false, true} {
		s := withStolenToken(t, "2+2+1")
		n := s.nodes("south-2")[0]
		thaw := s.freeze(n)
		s.must(s.amend("north-1", registry.Change{Kind: registry.TokenRevoked, Token: stolenToken}))
		s.must(s.awaitRevocations("north-1"))
		thaw()
		if cutOff {
			s.play("cut south-2 from north,south-1,witness")
		}
		done := false
		s.c.client.command(n, "renew tokens", (*node.Node).RenewTokens, func(err error) {
			done = true
			if takes := slices.Contains(n.process.host.Registry().Tokens, stolenToken); (err != nil) != cutOff || err == nil && takes {
				t.Errorf("cut off: %v; got %v, and it takes the token: %v", cutOff, err, takes)
			}
		})
		s.wait(func() bool { return done })
	}
}

// churnTokens creates and revokes as many tokens as a registry has tombstones.
func (s *story) churnTokens(at string) {
	for round := range 8 {
		left := 0
		for i := range 64 {
			token := registry.Token{Name: fmt.Sprint("t", round*64+i)}
			for _, kind := range []registry.Kind{registry.TokenCreated, registry.TokenRevoked} {
				left++
				s.c.operator.ask(s.nodes(at)[0], registry.Change{Kind: kind, Token: token}, func(err error) { left--; s.must(err) })
			}
		}
		s.wait(func() bool { return left == 0 })
	}
}

func TestAFrozenNodePlacesNoBetForATokenWhoseTombstoneIsGone(t *testing.T) {
	s := withStolenToken(t, "2+2+1")
	s.must(s.amend("north-1", registry.Change{Kind: registry.TokenCreated, Token: honestToken}))
	n := s.nodes("south-2")[0]
	thaw := s.freeze(n)
	s.must(s.amend("north-1", registry.Change{Kind: registry.TokenRevoked, Token: stolenToken}))
	s.must(s.awaitRevocations("north-1"))
	s.churnTokens("north-1")
	s.betWith(stolenToken, "stolen", n)
	accepted := s.betWith(honestToken, "honest", n)
	thaw()
	if !accepted() {
		t.Error("the honest bet was refused")
	}
	s.requireNoRecord("stolen")
}
