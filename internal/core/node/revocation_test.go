package node

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

func (r *nodeRig) leased() bool {
	r.registrar.publish()
	return r.effects.Registry.Leased(r.now)
}

// revoke has the first node learn of a change, and runs the sides of a cut until it has been awaited.
func revoke(sides ...rigs) (took time.Duration, err error) {
	first, ended := sides[0][0], false
	changed := first.registrar.newest.After(registry.Entry{Stamp: registry.Stamp{Epoch: 1, Position: 1}})
	first.registrar.adopt(changed)
	first.AwaitRevocations(func(outcome error) { ended, err = true, outcome })
	for ; !ended; took += tickEvery {
		for _, side := range sides {
			side.run(tickEvery)
		}
	}
	return took, err
}

func TestARevocationThatEveryNodeHasWaitsForNoLease(t *testing.T) {
	c := newRigs(t)
	if took, err := revoke(c); err != nil || took > tokenLease/4 {
		t.Errorf("got %v after %v", err, took)
	}
}

func TestARevocationOutlastsTheLeaseOfNodesThatAreCutOff(t *testing.T) {
	c := newRigs(t, func(cfg *Config) { cfg.StandInAfter = time.Second }) // Or South could record no revocation by itself.
	north, rest := c[:2], c[2:]
	north[0].want("leased at first", north[0].leased(), true)
	_, err := revoke(rest, north)
	north[0].want("the outcome", err, error(Unconfirmed{north[0].cfg.Self, north[1].cfg.Self}))
	for i, r := range c {
		r.want(r.cfg.Self.String()+" leased", r.leased(), i >= len(north))
	}
	c.run(time.Second)
	north[0].want("leased again, at the position", []any{north[0].leased(), north[0].registrar.newest.Position}, []any{true, 1})
}

// South may not serve alone, so nobody takes the place of North's owners, which may be frozen.
func TestARevocationThatFailsForWantOfAnOwnerHasStillEndedTheLeases(t *testing.T) {
	c := newRigs(t)
	north, rest := c[:2], c[2:]
	if _, err := revoke(rest, north); err == nil || !strings.Contains(err.Error(), "has no owner") {
		t.Errorf("got %v", err)
	}
	for i, r := range c {
		away := i < len(north)
		r.want(r.cfg.Self.String()+" is leased, and has the revocation", []any{r.leased(), r.registrar.newest.Position == 1}, []any{!away, !away})
	}
}

func TestARevocationFailsWhileAMajorityIsOutOfReach(t *testing.T) {
	c := newRigs(t)
	if _, err := revoke(c[:2], c[2:]); err == nil {
		t.Error("it succeeded, although the others go on renewing their leases")
	}
}

func TestHeartbeatsThatWaitedOutAPauseRenewNoLease(t *testing.T) {
	c := newRigs(t)
	paused, rest := c[0], c[1:]
	var waiting []*Packet
	for range tokenLease / tickEvery {
		for _, from := range rest {
			from.turn(tickEvery)
			for _, to := range rest {
				to.events.Packets = append(to.events.Packets, from.sent[to.cfg.Self]...)
			}
			waiting = append(waiting, from.sent[paused.cfg.Self]...)
			clear(from.sent)
		}
	}
	paused.events.Packets = slices.Concat(paused.events.Packets, waiting)
	paused.turn(tokenLease)
	paused.run(100 * time.Millisecond)
	paused.want("leased", paused.leased(), false)
}

func TestALeaseOnTokensEndsByEitherClock(t *testing.T) {
	view := RegistryView{asOf: shard.Time{Mono: 1, Wall: 1}}
	if view.Leased(shard.Time{Mono: 2, Wall: 1 + schema.Micros(tokenLease.Microseconds())}) {
		t.Error("it outlasted a suspension of the machine")
	}
}

func TestADoubtedWriteGetsItsRecordAndMakesNone(t *testing.T) {
	c := newRigs(t)
	for _, r := range []*nodeRig{c[0], c[2], c[4]} { // In both regions, and at the witness.
		create := schema.Request{Op: schema.Create, Key: schema.Key{Market: "north.of-" + r.cfg.Self.String()}, Rules: schema.Rules{Selections: 1}}
		ask := func(doubted bool) call.Code {
			r.replies = nil
			r.send(call.Call{Request: create, Doubted: doubted})
			c.run(200 * time.Millisecond)
			return r.replies[0].Answer.Code
		}
		r.want("a new key in doubt", ask(true), call.Unavailable)
		r.want("the same, with no doubt", ask(false), call.OK)
		if r.cfg.Self != w1 {
			r.want("an old key in doubt", ask(true), call.OK)
		}
	}
}

// The candidate may have been frozen through a revocation, and must not own a shard without it.
func TestAVoteBringsItsCandidateTheVotersRevocations(t *testing.T) {
	c := newRigs(t)
	candidate, voter := c[0], c[1]
	token := registry.Token{Name: "stolen"}
	voter.registrar.adopt(voter.registrar.newest.After(registry.Entry{
		Stamp:   registry.Stamp{Epoch: 1, Position: 1},
		Changes: []registry.Change{{Kind: registry.TokenCreated, Token: token, Cluster: voter.cfg.Cluster}, {Kind: registry.TokenRevoked, Token: token, Cluster: voter.cfg.Cluster}},
	}))
	for voter.registrar.saved != voter.registrar.newest {
		voter.turn(0)
	}
	clear(voter.sent)
	r := voter.replicas[0]
	r.effects.Sends = append(r.effects.Sends, shard.Message{Shard: r.ID(), To: candidate.cfg.Self, Body: new(shard.Vote)})
	voter.frameSends(r)
	voter.turn(0)
	for _, p := range voter.sent[candidate.cfg.Self] {
		for _, f := range p.Frames {
			if len(f.Messages) > 0 {
				candidate.receive(f)
			}
		}
	}
	candidate.want("it knows of the revocation", candidate.registrar.refuses(token.ID()), true)
}

// A failover has a vote for each shard, and the registry may be a thousand times the size of one.
func TestTheVotesOfOneFrameShareOneRegistry(t *testing.T) {
	c := newRigs(t)
	candidate, voter := c[0], c[1]
	voter.registrar.adopt(voter.registrar.newest.After(registry.Entry{Stamp: registry.Stamp{Epoch: 1, Position: 1}}))
	for voter.registrar.saved != voter.registrar.newest {
		voter.turn(0)
	}
	for range 2 {
		clear(voter.sent)
		for _, r := range voter.replicas {
			r.effects.Sends = append(r.effects.Sends, shard.Message{Shard: r.ID(), To: candidate.cfg.Self, Body: new(shard.Vote)})
			voter.frameSends(r)
		}
		voter.turn(0)
		copies := 0
		for _, p := range voter.sent[candidate.cfg.Self] {
			for _, f := range p.Frames {
				copies += bytes.Count(f.payload, voter.registrar.saved.Encode())
			}
		}
		voter.want("copies of the registry", copies, 1)
	}
}
