package console

import (
	"cmp"
	"maps"
	"slices"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/server/driver"
)

// A diary forgets its oldest seconds and events beyond these bounds.
const (
	maxSeconds = 300
	maxEvents  = 1024

	// marketSeconds is how far back the busiest markets are reckoned.
	marketSeconds = 5
	// maxMarkets is how many of them each node names.
	maxMarkets = 24
	// enoughPicks keeps a quiet market that was picked by chance from passing for a busy one.
	enoughPicks = 3
)

// Bets counts the bets that entered at one node.
type Bets struct {
	Answered  uint64 // With a record.
	Undecided uint64 // With "send it again".
	Timed     uint64
	Waits     []Bucket
}

// Bucket counts the timed bets that waited no more than UpTo seconds.
type Bucket struct {
	UpTo  float64
	Count uint64
}

// minus returns the bets that were counted after the earlier ones.
func (b Bets) minus(earlier Bets) Bets {
	d := Bets{b.Answered - earlier.Answered, b.Undecided - earlier.Undecided, b.Timed - earlier.Timed, slices.Clone(b.Waits)}
	for i := range earlier.Waits {
		d.Waits[i].Count -= earlier.Waits[i].Count
	}
	return d
}

// diary is what a node remembers, or a part of it. Times are by that node's clock.
type diary struct {
	Until   time.Time // When its newest part was written.
	Seconds []second
	Events  []event
	Markets map[string]int // Estimated bets in the last marketSeconds.
}

type second struct {
	Written time.Time // At its end.
	Bets
	LogBytes int64
}

type event struct {
	At, Written time.Time
	Kind        shard.EventKind
	Shard       topology.ShardID // For what happened to a replica.
	Detail      string
}

// The kinds of event that concern a whole node.
const (
	eventStarted shard.EventKind = "started"
	eventSilent  shard.EventKind = "fell silent" // The detail names the peer.
	eventHeard   shard.EventKind = "heard again" // Likewise.
)

// extend adds a later part of the same node's diary.
func (d *diary) extend(later diary) {
	d.Until, d.Markets = later.Until, later.Markets
	d.Seconds = newest(append(d.Seconds, later.Seconds...), maxSeconds)
	d.Events = newest(append(d.Events, later.Events...), maxEvents)
}

func newest[T any](items []T, limit int) []T { return items[max(len(items)-limit, 0):] }

// diarist writes this node's own diary.
type diarist struct {
	diary
	bets    Bets
	samples [][]driver.Pick // One for each of the last marketSeconds.
	heard   map[string]bool // By peer. One that was never heard is missing.
}

func (d *diarist) begin(now time.Time) {
	d.heard = make(map[string]bool)
	d.Events = []event{{At: now, Written: now, Kind: eventStarted}}
}

func (d *diarist) writeSecond(now time.Time, bets Bets, sample []driver.Pick, logBytes int64) {
	d.Seconds = newest(append(d.Seconds, second{now, bets.minus(d.bets), logBytes}), maxSeconds)
	d.bets, d.samples = bets, newest(append(d.samples, sample), marketSeconds)
}

func (d *diarist) writeEvents(now time.Time, events []driver.Event, peers []*pb.Peer) {
	for _, e := range events {
		if headings[e.Kind] != nil {
			d.Events = append(d.Events, event{e.At, now, e.Kind, e.Shard, e.Detail})
		}
	}
	for _, p := range peers {
		switch was, known := d.heard[p.Node]; {
		case was && !p.Heard:
			d.Events = append(d.Events, event{At: now.Add(-p.Silent.AsDuration()), Written: now, Kind: eventSilent, Detail: p.Node})
		case known && !was && p.Heard:
			d.Events = append(d.Events, event{At: now, Written: now, Kind: eventHeard, Detail: p.Node})
		case !p.Heard:
			continue
		}
		d.heard[p.Node] = p.Heard
	}
	d.Events = newest(d.Events, maxEvents)
}

// after returns what has been written since t.
func (d *diarist) after(t time.Time) diary {
	part := diary{Until: t, Markets: busiest(slices.Concat(d.samples...))}
	isNew := func(written time.Time) bool {
		if written.After(part.Until) {
			part.Until = written
		}
		return written.After(t)
	}
	for _, s := range d.Seconds {
		if isNew(s.Written) {
			part.Seconds = append(part.Seconds, s)
		}
	}
	for _, e := range d.Events {
		if isNew(e.Written) {
			part.Events = append(part.Events, e)
		}
	}
	return part
}

func busiest(sample []driver.Pick) map[string]int {
	bets, picks := make(map[string]int), make(map[string]int)
	for _, p := range sample {
		bets[p.Market] += p.Weight
		picks[p.Market]++
	}
	// A market with as many picks as bets was counted, not estimated.
	maps.DeleteFunc(bets, func(market string, n int) bool { return picks[market] < min(n, enoughPicks) })
	ranking := ranked(bets)
	for _, market := range ranking[min(len(ranking), maxMarkets):] {
		delete(bets, market)
	}
	return bets
}

// ranked lists markets, busiest first.
func ranked(bets map[string]int) []string {
	return slices.SortedFunc(maps.Keys(bets), func(a, b string) int { return cmp.Or(bets[b]-bets[a], cmp.Compare(a, b)) })
}
