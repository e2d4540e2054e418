package sim

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/server/config"
)

// A node of an older release could not read a record whose version leaps.
func TestAVersionLeapsAfterALossOnlyOnceTheProtocolAllowsIt(t *testing.T) {
	for _, inForce := range []protocol.Version{protocol.VersionLeaps - 1, protocol.VersionLeaps} {
		s := &story{T: t, lease: config.DefaultLease, firstProtocol: inForce}
		s.play(`cluster 1+1+1
			crash north
			abandon north
			wipe witness-1
			start witness-1
			run 3s
			recover without north,witness-1 accepting loss
			run 3s`)
		goal := ledger.Request{Op: ledger.SetStatus, Key: ledger.Key{Market: storyMarket, RequestID: "goal"}, Status: ledger.Suspended}
		s.c.client.insist(goal, func(*shard.Answer) {})
		s.play("run 3s")
		version := s.c.refereeOf(storyMarket).market(storyMarket).version
		if version < 2 || (version > 2) != (inForce == protocol.VersionLeaps) || s.c.violation != nil {
			t.Errorf("with protocol %d the suspension has version %d, and the violation is %v", inForce, version, s.c.violation)
		}
	}
}
