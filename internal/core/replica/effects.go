package replica

import (
	"errors"
	"fmt"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// Effects is the I/O that a replica asks for. Its node collects and empties it after Flush.
type Effects struct {
	// Writes go to disk in order. Each is reported back with one call of Synced.
	Writes []shardlog.Write
	// Sends are safe to send now: a message that needs a write waits for its Synced.
	Sends   []message.Message
	Replies []call.Reply
	Events  []Event
	// Calls are errands, and have no Caller. Each but a Settle is handed back with one call of Answered.
	Calls []call.Call
	// Reads may run in any order, and at once. Each is handed back with one call of Finish.
	Reads []*Read
}

// Read is a disk read that runs in the background, so that a replica never blocks on the disk.
type Read struct {
	Kind  ReadKind
	Run   func() // Any goroutine may call it, once.
	Bytes int    // Set by Run, for a read of old entries.
	// Unpaced is how many of those only keep up with the log, and so do not count against the pace of catching up.
	Unpaced int
	Brief   bool // It is one search of a few pages, so only the disk can make it long.

	Then func() // Finish calls it, in a later turn.

	gotEntries bool // Set by Then: history has entries that a follower may be waiting for.
}

// ReadKind lets the node queue each kind of read apart, so that a flood of one does not delay
// the others.
type ReadKind uint8

// The kinds of read.
const (
	ReadKey        ReadKind = iota // The key of a write, on a market that is open or suspended; and all that the registry needs.
	ReadColdKey                    // Any other key.
	ReadPage                       // A page of a market's records.
	ReadStoredKey                  // A key whose search has met ErrArchived.
	ReadStoredPage                 // A page that has.
	ReadReplay                     // Old entries, for this replica to apply.
	ReadCatchUp                    // Old entries, to send to a follower that lags.
	ReadStoredLog                  // Old entries that have met ErrArchived.
	ReadKinds
)

// WaitsForStore reports whether such a read may be long through no fault of the disk.
func (k ReadKind) WaitsForStore() bool {
	return k == ReadStoredKey || k == ReadStoredPage || k == ReadStoredLog
}

// readEntries starts a read of a log, and another from the stores if the disk has left the entries to them.
// then returns Read.gotEntries.
func (e *Effects) readEntries(kind ReadKind, log shardlog.Log, lo, hi uint64, maxBytes int, then func([]shardlog.Entry, error) bool) *Read {
	var entries []shardlog.Entry
	var err error
	read := &Read{Kind: kind}
	read.Run = func() {
		entries, err = log.Entries(lo, hi, maxBytes)
		for _, e := range entries {
			read.Bytes += len(e.Data)
		}
	}
	read.Then = func() {
		if errors.Is(err, shardlog.ErrArchived) {
			e.readEntries(ReadStoredLog, shardlog.WithStores(log), lo, hi, maxBytes, then)
		} else {
			read.gotEntries = then(entries, err)
		}
	}
	e.Reads = append(e.Reads, read)
	return read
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
	EventRebuilt     EventKind = "rebuilt"
	EventForgot      EventKind = "forgot its history"
	EventMembers     EventKind = "members changed"
)

// outbox adds to the Effects in the replica's name.
type outbox struct {
	*Effects
	cfg   *Config
	epoch *topology.Epoch // The replicator's.
}

func (o *outbox) event(kind EventKind, format string, args ...any) {
	o.Events = append(o.Events, Event{o.cfg.Shard, *o.epoch, kind, fmt.Sprintf(format, args...)})
}

func (o *outbox) message(to topology.NodeID, body message.Body) message.Message {
	return message.Message{Shard: o.cfg.Shard, From: o.cfg.Self, Boot: o.cfg.Boot, To: to, Epoch: *o.epoch, Body: body}
}

func (o *outbox) send(to topology.NodeID, body message.Body) {
	o.Sends = append(o.Sends, o.message(to, body))
}
