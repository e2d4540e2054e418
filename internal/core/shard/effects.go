package shard

import (
	"fmt"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// Effects is the I/O that a replica asks for. Its node collects and empties it after Flush.
type Effects struct {
	// Writes go to disk in order. Each is reported back with one call of Synced.
	Writes []Write
	// Sends are safe to send now: a message that needs a write waits for its Synced.
	Sends   []Message
	Replies []Reply
	Events  []Event
	// Reads may run in any order, and at once. Each is handed back with one call of Finish.
	Reads []*Read
}

// Read is a disk read that runs in the background, so that a replica never blocks on the disk.
type Read struct {
	Kind  ReadKind
	Run   func() // Any goroutine may call it, once.
	Bytes int    // Set by Run, for a read of old entries.
	then  func()
}

// ReadKind lets the node queue each kind of read apart, so that a flood of one does not delay
// the others.
type ReadKind uint8

// The kinds of read.
const (
	ReadKey     ReadKind = iota // A key on a market that is open or suspended.
	ReadColdKey                 // A key on any other market.
	ReadPage                    // A page of a market's records.
	ReadReplay                  // Old entries, for this replica to apply.
	ReadCatchUp                 // Old entries, to send to a follower that lags.
	ReadKinds
)

// Reply is an answer and its address.
type Reply struct {
	Ticket
	Answer Answer
}

// Event is something that an operator may want to know.
type Event struct {
	Shard  topology.ShardID
	Epoch  topology.Epoch
	Kind   EventKind
	Detail string
}

// EventKind names an event, for logs and metrics.
type EventKind string

// The kinds of event.
const (
	EventStood       EventKind = "stood"
	EventElected     EventKind = "elected"
	EventServing     EventKind = "serving"
	EventSteppedDown EventKind = "stepped down"
	EventHandedOver  EventKind = "handed over"
	EventStandIn     EventKind = "stand-in began"
	EventStandInOver EventKind = "stand-in ended"
	EventVouched     EventKind = "vouched for"
	EventSkipped     EventKind = "skipped ahead"
	EventRewound     EventKind = "gave up its log"
	EventMembers     EventKind = "members changed"
)

func (s *Shard) event(kind EventKind, format string, args ...any) {
	s.out.Events = append(s.out.Events, Event{s.cfg.Shard, s.epoch, kind, fmt.Sprintf(format, args...)})
}

func (s *Shard) message(to topology.NodeID, body Body) Message {
	return Message{Shard: s.cfg.Shard, From: s.cfg.Self, Boot: s.cfg.Boot, To: to, Epoch: s.epoch, Body: body}
}

func (s *Shard) send(to topology.NodeID, body Body) {
	s.out.Sends = append(s.out.Sends, s.message(to, body))
}
