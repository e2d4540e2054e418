package sim

import (
	"maps"
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// revokeWhileFrozen revokes stolenToken without a node, and then has the bet "later" placed.
func revokeWhileFrozen(t *testing.T, name string) (s *story, n *machine, thaw func()) {
	s = withStolenToken(t, "2+2+1 extra", 0)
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
func (s *story) answersTo(token registry.Token, requests map[string]ledger.Request, at *machine) map[string]shard.Answer {
	answered := map[string]shard.Answer{}
	for slices.Contains(at.process.host.Registry().Tokens, stolenToken) {
		for _, what := range slices.Sorted(maps.Keys(requests)) {
			req := requests[what]
			req.Bearer = token.ID()
			s.c.client.call(at, req, func(a *shard.Answer) {
				if a.Code == shard.OK {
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
	requests := map[string]ledger.Request{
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

// Until a message reaches it, nothing tells a node that it has been frozen, and a local read waits for no message.
func TestAFrozenNodeAnswersNoLocalReadForARevokedToken(t *testing.T) {
	if knownissue.StillFails(t, "a-revoked-token-still-reads", "answered a local read") {
		return
	}
	s, n, thaw := revokeWhileFrozen(t, "south-2")
	thaw()
	if len(s.answersTo(stolenToken, map[string]ledger.Request{"local": storyRequest("read", "local")}, n)) > 0 {
		t.Error("the revocation had succeeded, and south-2 answered a local read")
	}
}
