package shard

import (
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/replica"
	"github.com/kestrel-odds/homeward/internal/core/service"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// Shard is a replica and its service. It has no state of its own. An event that concerns only the replica goes straight
// to that. Its methods panic with an error if storage fails or an invariant breaks; the driver must then stop the node.
type Shard struct {
	*replica.Replica
	service *service.Service
}

// New starts a shard from its storage. One that has no ledger needs no index. This is the one time
// that it reads the disk itself.
func New(cfg Config, stored shardlog.Stored, disk shardlog.Log, index ledger.Index, now Time, out *Effects) (*Shard, error) {
	r, err := replica.New(cfg, stored, disk, index, now, out)
	if err != nil {
		return nil, err
	}
	return Join(r, service.New(r)), nil
}

// Join is New for a caller that has made both halves.
func Join(r *replica.Replica, sv *service.Service) *Shard { return &Shard{r, sv} }

// Receive takes a message from another replica.
func (s *Shard) Receive(now Time, m Message) {
	s.Replica.Receive(now, m)
	if m.Epoch == s.View().Epoch() { // Late messages from an earlier epoch are ignored.
		s.service.Receive(m.From, m.Body)
	}
}

// Tick runs the timers: renewals, elections and the expiry of calls. Call it every few
// milliseconds.
func (s *Shard) Tick(now Time) {
	s.Replica.Tick(now)
	s.service.Tick()
}

// Flush releases and applies what it can, and adds the resulting writes, messages and replies
// to the Effects. It does a bounded amount of work, and reports whether more is left.
func (s *Shard) Flush(now Time) (more bool) {
	flush := s.BeginFlush(now)
	more = s.service.Apply()
	news := flush.Applied()
	more = s.service.Lead(news) || more
	flush.Announce()
	s.service.Flush()
	more = flush.Save() || more
	s.service.CheckInvariants()
	return more
}

// HandOver starts to hand the shard to its Heir. The owner stops deciding, and
// calls wait until the heir has taken over.
func (s *Shard) HandOver(now Time) {
	s.Observe(now)
	if heir := s.Heir(); heir != 0 {
		s.service.Seal()
		s.HandOverTo(heir)
	}
}

// Status describes the shard as of its last call.
func (s *Shard) Status() Status {
	st := s.Replica.Status()
	s.service.Describe(&st)
	return st
}

// Backlog counts, by name, the work that the shard holds and the places that this takes up.
// Every count returns to zero once the shard has an owner and nobody calls. One that does not is
// a leak, which would go unnoticed until it reached its bound. The simulator checks them all.
func (s *Shard) Backlog(count func(what string, n int)) {
	s.service.Backlog(count)
	s.Replica.Backlog(count)
}

// Upkeep is the side of a shard that its node uses in looking after the disk: when that is full, rotten or old.
type Upkeep struct {
	replica.Upkeep
	service *service.Service
}

// Upkeep returns the shard's.
func (s *Shard) Upkeep() Upkeep { return Upkeep{s.Replica.Upkeep(), s.service} }

// SetSpare says what the disk can spare, and how many shards share that.
func (u Upkeep) SetSpare(spare peers.Spare, shards int) { u.service.SetSpare(spare, shards) }
