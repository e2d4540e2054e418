package sim

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// returnsAfterAQueue plays a queue on the way to a home that is catching up, and reports whether the shard is back 10 s after it has gone.
// The other shard is kept without an owner for some of that time.
func (s *story) returnsAfterAQueue(ownerlessFor time.Duration) bool {
	s.play(`cluster 1+1+1
		crash north
		until south-1 serving
		start north
		run 100ms
		block south,witness to north
		bets 100 at south-1
		unblock south,witness to north
		drop south:Renewal from all to all
		drop south:VoteRequest from all to all`)
	s.c.runFor(ownerlessFor)
	s.play("stop holding")
	s.c.runFor(patience - ownerlessFor)
	home := statusOf(s.nodes("north-1")[0]).Role == shard.Owning
	s.requireBets("north-1")
	s.play("rest")
	return home
}

func TestAShardReturnsSoonAfterAQueue(t *testing.T) {
	withDice(t, func(s *story) {
		if !s.returnsAfterAQueue(0) {
			s.Error("the shard is still away")
		}
	})
}

func TestAShardReturnsSoonAfterAQueueWhileAnotherHadNoOwner(t *testing.T) {
	t.Parallel()
	known := knownissue.Open(t, "a-return-waits-for-another-shards-owner")
	if !(&story{T: t}).returnsAfterAQueue(6 * time.Second) {
		known.Miss(true, "the shard is still away")
	}
}
