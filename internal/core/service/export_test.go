package service

import (
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/replica"
)

// Join is shard.Join. That package imports this one, so join_test.go sets it from outside.
var Join func(*replica.Replica, *Service) Joined

// Joined is what the tests use of a shard.Shard.
type Joined interface {
	Observe(replica.Time)
	Receive(replica.Time, message.Message)
	Tick(replica.Time)
	Flush(replica.Time) bool
	Synced(replica.Time)
	Finish(replica.Time, *replica.Read)
	Submit(replica.Time, *call.Slab)
	HasCalls() bool
	TakeCalls(replica.Time) bool
	Seal(replica.Time) bool
	Answered(replica.Time, uint64, *call.Answer)
	Abdicate(replica.Time)
	Needed(replica.Time, bool) bool
	Status() replica.Status
	Books() replica.Books
	Backlog(func(string, int))
}
