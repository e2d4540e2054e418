package gateway

import (
	"sync/atomic"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/core/credit"
)

// writeStreams counts one token's streams of writes, which share its credits.
type writeStreams struct{ open, answers atomic.Int64 }

// grantee is one of those streams. Only its sender uses it.
type grantee struct {
	credit.Stream
	answersSeen int64 // The token's, as of the stream's last message.
}

// shareCredits enters a stream of writes among its token's, and returns the way to leave. Reads need no credits.
func (s *stream[Req, Res]) shareCredits() (leave func()) {
	if _, writes := any((*Res)(nil)).(*pb.PlaceBetsResponse); !writes {
		return func() {}
	}
	all := &s.exchange.account.writeStreams
	all.open.Add(1)
	s.grantee.answersSeen = all.answers.Load()
	return func() { all.open.Add(-1) }
}

// write sends one message of answers. On a stream of writes it also says how many the client may now have unanswered.
func (s *stream[Req, Res]) write(message *Res) error {
	if m, ok := any(message).(*pb.PlaceBetsResponse); ok && s.statement != nil {
		g, all := &s.grantee, &s.exchange.account.writeStreams
		answers := all.answers.Add(int64(len(m.Answers)))
		g.Answered(len(m.Answers), int(answers-g.answersSeen))
		g.answersSeen = answers
		statement := s.statement(shortHash(s.exchange.token))
		m.Credits = uint32(g.Grant(statement, s.outbox.inNode(), int(all.open.Load())))
		m.SilentShards = statement.Silent
	}
	return s.conn.Send(message)
}

// inNode counts the stream's calls that the node has yet to answer.
func (o *outbox) inNode() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.inFlight
}
