package node

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// pace plays a node that has something to seal in every turn, and whose wall clock is ahead of
// its own by offset. It returns the count of turns in the second second, and when it sealed.
func pace(rate int, offset time.Duration) (turns int, seals []ledger.Micros) {
	var p pacer
	for now := lease.Instant(0); now < lease.Instant(2*time.Second); {
		at := shard.Time{Mono: now, Wall: ledger.Micros((time.Duration(now) + offset).Microseconds())}
		sealed := p.maySeal(now)
		if now >= lease.Instant(time.Second) {
			turns++
			if sealed {
				seals = append(seals, at.Wall)
			}
		}
		next := p.plan(at, now, served{sealed: sealed, unsealed: true}, now.Add(tickEvery))
		p.count(rate * int(next.Due.Since(now)) / int(time.Second))
		now = next.Due
	}
	return turns, seals
}

func TestBusyNodesSealTogetherAndTakeFewTurns(t *testing.T) {
	const periods = int(time.Second / busyPeriod)
	for _, offset := range []time.Duration{0, time.Hour + 1234*time.Microsecond} {
		turns, seals := pace(10*busyRate, offset)
		if len(seals) < periods || len(seals) > periods+1 || turns > (periods+1)*turnsPerPeriod {
			t.Errorf("%d seals and %d turns in a second", len(seals), turns)
		}
		for _, at := range seals {
			if past := time.Duration(at) * time.Microsecond % busyPeriod; past > time.Microsecond {
				t.Fatalf("it sealed %v into a period", past)
			}
		}
	}
}

func TestACalmNodeNeverRestsAndSealsALoneBetAtOnce(t *testing.T) {
	if _, seals := pace(busyRate/2, 0); len(seals) != int(time.Second/calmPeriod) {
		t.Errorf("%d seals in a second", len(seals))
	}
	var p pacer
	if next := p.plan(shard.Time{}, 1, served{}, 9); next != (NextTurn{NotBefore: 1, Due: 9}) || !p.maySeal(0) {
		t.Errorf("after a turn that sealed nothing: %+v", next)
	}
}
