package gateway

import (
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// grantee is a stream's part in its token's credits. Its receiver sets wanted, and only its sender uses joined.
type grantee struct {
	wanted atomic.Bool
	joined bool // It is counted in account.grantees.
}

func (s *stream[Req, Res]) noteIfWantsCredits(batch *Req) {
	if m, ok := any(batch).(*pb.PlaceBetsRequest); ok && m.WantsCredits {
		s.grantee.wanted.Store(true)
	}
}

func (s *stream[Req, Res]) leaveCredits() {
	if s.grantee.joined {
		s.exchange.account.grantees.Add(-1)
	}
}

// grant returns the rest of a message of answers: if the client has asked, how many writes it may now have unanswered.
func (s *stream[Req, Res]) grant() proto.Message {
	if !s.grantee.wanted.Load() || s.statement == nil {
		return nil
	}
	streams := &s.exchange.account.grantees
	if !s.grantee.joined {
		s.grantee.joined = true
		streams.Add(1)
	}
	statement := s.statement(s.exchange.server.senderOf(s.exchange.token))
	return &pb.PlaceBetsResponse{Credits: uint32(statement.Grant(int(streams.Load()), s.outbox.inNode())), SilentShards: statement.Silent}
}

// inNode counts the stream's calls that the node has yet to answer.
func (o *outbox) inNode() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.inFlight
}
