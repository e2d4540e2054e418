package node

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

const beatsPerSecond = int(time.Second / shortBeat)

// pacing is a node that has something to seal in every turn.
type pacing struct {
	rate        int
	offset      time.Duration // How far its wall clock is ahead of its own.
	promptAt    time.Duration // When forwarded bets first arrive,
	promptEvery time.Duration // and how often. Zero means never.
	reads       bool          // Its calls are reads.
}

// play returns the count of turns in the second second, and how far into a beat each of its seals was.
func (s pacing) play() (turns int, seals []time.Duration) {
	p := pacer{beat: shortBeat, busyRate: busyRate}
	promptAt := lease.Instant(s.promptAt)
	for now := lease.Instant(0); now < lease.Instant(2*time.Second); {
		wall := time.Duration(now) + s.offset
		if s.promptEvery > 0 && now == promptAt {
			p.prompt(now)
			promptAt = now.Add(s.promptEvery)
		}
		sealed := p.maySeal(now)
		if now >= lease.Instant(time.Second) {
			turns++
			if sealed {
				seals = append(seals, wall%shortBeat)
			}
		}
		at := shard.Time{Mono: now, Wall: schema.Micros(wall.Microseconds())}
		next := p.plan(at, served{sealed: sealed, unsealed: true}, now.Add(tickEvery)).Due
		if s.promptEvery > 0 {
			next = min(next, promptAt)
		}
		for range s.rate * int(next.Since(now)) / int(time.Second) {
			if p.count(1); s.reads {
				p.countHasty(1)
			}
		}
		now = next
	}
	return turns, seals
}

func TestABusyNodeSealsOnceInABeat(t *testing.T) {
	const rate = 10 * busyRate
	for name, c := range map[string]struct {
		pacing
		sealsAt      time.Duration
		turnsPerBeat int
	}{
		"on the beat":                             {pacing{rate: rate}, 0, 1},
		"by the wall clock, which others share":   {pacing{rate: rate, offset: time.Hour + 1234*time.Microsecond}, 0, 1},
		"as forwarded bets arrive":                {pacing{rate: rate, promptAt: time.Millisecond, promptEvery: shortBeat}, time.Millisecond, 2},
		"on the beat, if they arrive just before": {pacing{rate: rate, promptAt: shortBeat - gatherFor/2, promptEvery: shortBeat}, 0, 2},
	} {
		turns, seals := c.play()
		if len(seals) < beatsPerSecond || len(seals) > beatsPerSecond+1 || turns > (beatsPerSecond+1)*c.turnsPerBeat {
			t.Errorf("%s: %d seals and %d turns in a second", name, len(seals), turns)
		}
		for _, at := range seals {
			if (at - c.sealsAt).Abs() > time.Microsecond {
				t.Fatalf("%s: it sealed %v into a beat", name, at)
			}
		}
	}
}

func TestOnlyAClusterWithManyShardsHasTheLongBeat(t *testing.T) {
	for shards, want := range map[int]time.Duration{6: shortBeat, 24: longBeat} {
		r := bootNodeRig(t, n1, shards)
		r.want("the beat", r.pacer.beat, want)
	}
}

func TestATrickleOfForwardedBetsPromptsFewSeals(t *testing.T) {
	_, seals := pacing{rate: 10 * busyRate, promptEvery: 100 * time.Microsecond}.play()
	if len(seals) > (beatsPerSecond+1)*(maxPrompts+1) {
		t.Errorf("%d seals in a second", len(seals))
	}
}

func TestReadsDoNotWaitForTheBeat(t *testing.T) {
	if turns, _ := (pacing{rate: 10 * busyRate, reads: true}).play(); turns < beatsPerSecond*looksPerBeat {
		t.Errorf("%d turns in a second", turns)
	}
}

func TestACalmNodeGathersNothingAndSealsALoneBetAtOnce(t *testing.T) {
	if _, seals := (pacing{rate: busyRate / 2}).play(); len(seals) != int(time.Second/calmPeriod) {
		t.Errorf("%d seals in a second", len(seals))
	}
	p := pacer{beat: shortBeat, busyRate: busyRate}
	if next := p.plan(shard.Time{}, served{}, 9); next != (NextTurn{Due: 9}) || !p.maySeal(0) || !p.onBeat(0) {
		t.Errorf("after a turn that sealed nothing: %+v", next)
	}
}
