package peers

import (
	"math"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// Vitals is the part of a heartbeat that the view takes in.
type Vitals struct {
	Mono lease.Instant
	Wall schema.Micros
	Condition
	Contacts []Contact // The nodes that the sender finds alive.
	// Confirms has the stamp of the receiver's newest frame to have arrived, on Control and on Live.
	Confirms [Bulk]lease.Instant
}

// Condition is what a node says of itself.
type Condition struct {
	Slow Cause
	// Delay is what the node would add to a bet's wait, beyond the distance between the sites. It adds
	// up SyncTime, two waits of TurnLateness, and the queue on the best path to another site.
	Delay        time.Duration
	SyncTime     time.Duration // From a write to its sync.
	TurnLateness time.Duration // How long an event waits because the node is not running.
	// Loaded means that it has lately sent bets or acknowledgements straight to another site.
	Loaded bool
	// LastSync is what its last write took, however long ago, or the present one if that is longer.
	LastSync time.Duration

	Full       bool // Its disk is nearly full, or it is a witness that has spent its budget.
	CatchingUp bool // Some replica of its own cannot vote yet, or is far behind.
	// RoomForResolves means that it is Full, but has yet to spend the part of its reserve that is for resolves.
	RoomForResolves bool
	// Spare is zero unless its disk is small. A large one can take whatever an owner sends before that hears that it is full.
	Spare Spare
}

// Spare is how much a disk can take before anybody has to notice, for all of its node's shards together. Zero is no limit.
type Spare struct{ Resolves, Markets int64 }

// ownDelay is the part of Delay that arises in the node itself.
func (c *Condition) ownDelay() time.Duration { return c.SyncTime + 2*c.TurnLateness }

// Delayed reports whether the node adds enough to a bet's wait that another could be much quicker.
func (c *Condition) Delayed() bool { return c.Delay > slowBy }

// ShortOfCPU reports whether the node is often kept from running. Unlike Slow, that holds even if no other does better.
func (c *Condition) ShortOfCPU() bool { return 2*c.TurnLateness > slowBy }

// MuchSlowerThan compares two nodes, with their links and without.
func (c *Condition) MuchSlowerThan(other *Condition) bool {
	return muchSlower(c.Delay, other.Delay) || muchSlower(c.ownDelay(), other.ownDelay())
}

// sound reports whether the node could do its share in place of a slow one.
func (c *Condition) sound() bool { return c.Slow == Well && !c.Full && !c.CatchingUp }

// Contact is what one node says of another.
type Contact struct {
	Node topology.NodeID
	// Leg is the round trip of the direct link, or zero if that is unfit to pass frames on.
	Leg time.Duration
	// Sound means that it is prompt and vouched for, has room, and knows the time. Only then is the rest set.
	Sound  bool
	Loaded bool
	Delay  time.Duration
}

// Vitals returns what to tell every peer. Confirm completes it for one.
func (v *View) Vitals() Vitals {
	m := Vitals{Mono: v.now.Mono, Wall: v.now.Wall, Condition: v.own.Condition}
	m.Contacts = slices.Grow(m.Contacts, len(v.all))
	for _, p := range v.all {
		if !p.Alive {
			continue
		}
		c := Contact{Node: p.ID, Leg: p.leg(), Sound: p.Prompt() && p.sound() && !p.Outvoted}
		if c.Sound {
			c.Loaded = p.Loaded
			c.Delay = p.Delay
		}
		m.Contacts = append(m.Contacts, c)
	}
	return m
}

// Confirm tells a peer which of its frames have arrived.
func (m *Vitals) Confirm(p *Peer) {
	for channel := range m.Confirms {
		m.Confirms[channel] = p.in[channel].newest
	}
}

// fullButForResolves is a third value of the boolean that says whether a disk is full.
const fullButForResolves = 2

// spareFollows is added to that value if a Spare comes next.
const spareFollows = 3

// Append encodes m.
func (m *Vitals) Append(b []byte) []byte {
	b = wire.Word(wire.Uint(b, m.Mono), uint64(m.Wall))
	b = wire.Uint(wire.Uint(b, m.Confirms[Control]), m.Confirms[Live])
	b = wire.Uint(b, m.Slow)
	b = m.appendRoom(b)
	b = wire.Bool(wire.Bool(b, m.CatchingUp), m.Loaded)
	b = appendDuration(appendDuration(appendDuration(b, m.Delay), m.SyncTime), m.TurnLateness)
	b = wire.Uint(appendDuration(b, m.LastSync), len(m.Contacts))
	for _, c := range m.Contacts {
		b = appendDuration(wire.Uint(b, c.Node), c.Leg)
		b = appendDuration(wire.Bool(wire.Bool(b, c.Sound), c.Loaded), c.Delay)
	}
	return b
}

// ReadVitals decodes what Append wrote.
func ReadVitals(r *wire.Reader) Vitals {
	m := Vitals{Mono: ReadInstant(r), Wall: schema.Micros(r.Word())}
	m.Confirms = [...]lease.Instant{ReadInstant(r), ReadInstant(r)}
	slow := Cause(r.UintUpTo(uint64(SlowLinks)))
	fullness, spare := readRoom(r)
	m.Condition = Condition{
		Slow: slow, Full: fullness != 0, RoomForResolves: fullness == fullButForResolves, Spare: spare, CatchingUp: r.Bool(), Loaded: r.Bool(),
		Delay: readDuration(r), SyncTime: readDuration(r), TurnLateness: readDuration(r), LastSync: readDuration(r),
	}
	count := r.Count()
	m.Contacts = slices.Grow(m.Contacts, min(count, math.MaxUint8))
	for range count {
		m.Contacts = append(m.Contacts, Contact{Node: quorum.ReadNode(r), Leg: readDuration(r), Sound: r.Bool(), Loaded: r.Bool(), Delay: readDuration(r)})
	}
	return m
}

func (c *Condition) appendRoom(b []byte) []byte {
	fullness := 0
	if c.RoomForResolves {
		fullness = fullButForResolves
	} else if c.Full {
		fullness = 1
	}
	if c.Spare == (Spare{}) {
		return wire.Uint(b, fullness)
	}
	return wire.Uint(wire.Uint(wire.Uint(b, fullness+spareFollows), c.Spare.Resolves), c.Spare.Markets)
}

func readRoom(r *wire.Reader) (fullness uint64, spare Spare) {
	fullness = r.UintUpTo(fullButForResolves + spareFollows)
	if fullness >= spareFollows {
		fullness -= spareFollows
		spare = Spare{int64(r.UintUpTo(math.MaxInt32)), int64(r.UintUpTo(math.MaxInt32))}
	}
	return fullness, spare
}

// ReadInstant decodes an instant.
func ReadInstant(r *wire.Reader) lease.Instant { return lease.Instant(r.UintUpTo(math.MaxInt64)) }

// Durations travel as milliseconds, rounded up, so most take one byte and only zero is zero.
func appendDuration(b []byte, d time.Duration) []byte {
	return wire.Uint(b, (min(d, time.Hour)+time.Millisecond-1)/time.Millisecond)
}

func readDuration(r *wire.Reader) time.Duration {
	return time.Duration(r.UintUpTo(uint64(time.Hour/time.Millisecond))) * time.Millisecond
}
