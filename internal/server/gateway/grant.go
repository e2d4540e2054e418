package gateway

import (
	"sync/atomic"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/core/credit"
)

// writeStreams counts those of one token's streams that keep to their credits, and so share them.
type writeStreams struct{ open, answers atomic.Int64 }

// grantee is a stream's part in that. Its receiver sets wanted, and only its sender uses the rest.
type grantee struct {
	wanted atomic.Bool

	credit.Stream
	joined      bool
	answersSeen int64 // The token's, as of the stream's last message.
}

func (s *stream[Req, Res]) noteIfWantsCredits(batch *Req) {
	if m, ok := any(batch).(*pb.PlaceBetsRequest); ok && m.WantsCredits {
		s.grantee.wanted.Store(true)
	}
}

func (s *stream[Req, Res]) leaveCredits() {
	if s.grantee.joined {
		s.exchange.account.writeStreams.open.Add(-1)
	}
}

// grant returns the rest of a message of answers: if the client has asked, how many writes it may now have unanswered.
func (s *stream[Req, Res]) grant(replies []reply) proto.Message {
	if !s.grantee.wanted.Load() || s.statement == nil {
		return nil
	}
	g, all := &s.grantee, &s.exchange.account.writeStreams
	if !g.joined {
		g.joined, g.answersSeen = true, all.answers.Load()
		all.open.Add(1)
	}
	sent := countAnswers(replies)
	answers := all.answers.Add(int64(sent.Final))
	sent.FinalToAll, g.answersSeen = int(answers-g.answersSeen), answers
	sent.InNode, sent.Streams = s.outbox.inNode(), int(all.open.Load())
	statement := s.statement(s.exchange.server.senderOf(s.exchange.token))
	return &pb.PlaceBetsResponse{Credits: uint32(g.Grant(statement, sent)), SilentShards: statement.Silent}
}

func countAnswers(replies []reply) (m credit.Message) {
	for i := range replies {
		switch r := &replies[i]; {
		case r.retryAfter == 0:
			m.Final++
		case r.code == connect.CodeResourceExhausted:
			m.Refused++
		}
	}
	return m
}

// inNode counts the stream's calls that the node has yet to answer.
func (o *outbox) inNode() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.inFlight
}
