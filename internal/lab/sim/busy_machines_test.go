package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// loseNorthAmongBusyMachines has every node run for 20 ms at a time, and wait for up to so long in between.
func loseNorthAmongBusyMachines(seed uint64, longestPause time.Duration) *trial {
	c := newTrial(Cell{Layout: Layout{2, 1}}, seed, nil)
	for _, n := range c.installed {
		var stop func()
		stop = func() {
			n.pause()
			pause := c.upTo(longestPause)
			c.after(pause, n.resume)
			c.after(pause+20*ms, stop)
		}
		stop()
	}
	c.runFor(5 * time.Second)
	for _, n := range c.site(topology.North) {
		n.crash(powerLost)
	}
	return c
}

func TestMarketsThatStayKeepTheirLimitOnBusyMachines(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays many seeds")
	}
	t.Parallel()
	known := knownissue.Open(t, "busy-machines-miss-the-limits").Times(48)
	for seed := range uint64(128) {
		c := loseNorthAmongBusyMachines(seed, 60*ms)
		began := c.now
		if c.runFor(3 * time.Second); c.violation != nil {
			t.Fatal(c.violation)
		}
		var longest time.Duration
		for _, b := range c.load.bets {
			if c.shards[b.slot].Home() == topology.South && b.decidedAt > began {
				longest = max(longest, b.decidedAt-b.dueAt)
			}
		}
		if longest > 250*ms {
			known.Miss(longest < time.Second, "seed %d: a bet on a market that stayed waited %v", seed, longest)
		}
	}
}

func TestAFailoverAmongStarvedMachinesKeepsTheLimit(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays many seeds")
	}
	t.Parallel()
	known := knownissue.Open(t, "busy-machines-miss-the-limits").Times(64)
	for seed := range uint64(64) {
		c := loseNorthAmongBusyMachines(seed, 2*time.Second)
		began := c.now
		if c.runFor(25 * time.Second); c.violation != nil {
			t.Fatal(c.violation)
		}
		for slot, id := range c.shards {
			if stall := c.longestStall(slot, began); stall >= stallLimit {
				known.Miss(stall < 25*time.Second, "seed %d: %v decided no bet for %v", seed, id, stall)
			}
		}
	}
}

// electionsOnSharedCores bets on one market through every node of the regions. The nodes share their cores: each runs
// for 20 ms at a time, and then waits for longer the more bets have come meanwhile, but for no more than a second.
func electionsOnSharedCores(t *testing.T, seed uint64, betsASecond int) []string {
	const waitPerBet = ms / 2
	s := &story{T: t, lease: 200 * ms, seed: seed}
	s.play("cluster 2+2+1")
	for _, n := range s.c.installed {
		paidFor := 0
		var stop func()
		stop = func() {
			pause := s.c.upTo(min(time.Duration(s.serial-paidFor)*waitPerBet, time.Second))
			paidFor = s.serial
			n.pause()
			s.c.after(pause, n.resume)
			s.c.after(pause+20*ms, stop)
		}
		stop()
	}
	entrances := s.nodes("north,south")
	for end := s.c.now + 5*time.Second; s.c.now < end && len(s.elected) == 0; s.play("run 10ms") {
		for i := range betsASecond / 100 {
			s.serial++
			s.play(fmt.Sprintf("bet b%d at %v &", s.serial, entrances[i%len(entrances)].id))
		}
	}
	return s.elected
}

func TestABurstOnSharedCoresDeposesNoOwner(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays many seeds")
	}
	t.Parallel()
	known := knownissue.Open(t, "busy-machines-miss-the-limits").Times(32)
	for seed := uint64(1); seed <= 64; seed++ {
		if elected := electionsOnSharedCores(t, seed, 400); len(elected) > 0 {
			t.Fatalf("seed %d: even with no burst, %v were elected", seed, elected)
		}
		if elected := electionsOnSharedCores(t, seed, 20_000); len(elected) > 0 {
			known.Miss(len(elected) <= 2, "seed %d: the burst deposed a live owner, for %v", seed, elected)
		}
	}
}

// The regions are left 5 Mbit/s, which is less than the bets need. One bettor in seven resolves a key that has been in doubt for 3 s.
func TestKeysInDoubtGetTheirTurnOnAThinLink(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes some seconds")
	}
	t.Parallel()
	stalls := knownissue.Open(t, "pairs-miss-the-limits").Times(4)
	holds := knownissue.Open(t, "a-call-waits-out-the-line-and-then-a-replica").Times(3)
	// Only some seeds hold a call for so long, so further ones are played until one does.
	for seed := uint64(1); seed <= 4 || seed <= 24 && !holds.Missed(); seed++ {
		inDoubt, unanswered := resolveOverAThinLink(t, seed)
		if seed <= 4 && inDoubt >= stallLimit {
			stalls.Miss(inDoubt < 25*time.Second, "seed %d: a key was in doubt for %v", seed, inDoubt.Round(100*ms))
		}
		if unanswered > callLimit {
			holds.Miss(unanswered < callLimit+linesOvertime, "seed %d: one call was held for %v", seed, unanswered)
		}
	}
}

// linesOvertime is by how much a call may pass callLimit, if it waits 3 s in the line and then 2.5 s for another node.
const linesOvertime = 600 * ms

// resolveOverAThinLink returns the longest that a key was in doubt, and that one call had no answer.
func resolveOverAThinLink(t *testing.T, seed uint64) (inDoubt, unanswered time.Duration) {
	s := &story{T: t, lease: 200 * ms, seed: seed}
	s.play("cluster 2+2+1\ncrash witness\nrun 1s")
	s.c.network.queueBytes = 16 << 20
	s.narrow("north", "south", 5e6/8)
	s.narrow("south", "north", 5e6/8)
	s.c.client.overtime = linesOvertime
	entrances := s.nodes("north-1,south-1")
	send := func(turn int, req schema.Request, then func(*call.Answer)) {
		sentAt := s.c.now
		s.c.client.call(entrances[turn%2], req, func(a *call.Answer) {
			unanswered = max(unanswered, s.c.now-sentAt)
			then(a)
		})
	}
	var resolve func(key schema.Key, since time.Duration, turn int)
	resolve = func(key schema.Key, since time.Duration, turn int) {
		send(turn, schema.Request{Op: schema.Resolve, Key: key}, func(a *call.Answer) {
			inDoubt = max(inDoubt, s.c.now-since)
			if a.Code.Undecided() {
				s.c.after(retryAfter, func() { resolve(key, since, turn+1) })
			}
		})
	}
	for i := range 90_000 {
		bet := storyRequest("bet", fmt.Sprintf("%064d", i))
		bet.Account = strings.Repeat("a", 64)
		sentAt, decided := s.c.now, false
		send(i, bet, func(a *call.Answer) { decided = !a.Code.Undecided() })
		if i%7 == 0 {
			s.c.after(3*time.Second, func() {
				if !decided {
					resolve(bet.Key, sentAt, i)
				}
			})
		}
		if i%300 == 0 {
			s.c.runFor(50 * ms)
		}
	}
	s.play("run 10s")
	return inDoubt, unanswered
}
