package gateway

import (
	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// carriesWrites reports whether the stream's items need credits. Those of a stream of reads do not.
func (s *stream[Req, Res]) carriesWrites() bool {
	_, ok := any((*Res)(nil)).(*pb.PlaceBetsResponse)
	return ok
}

// write sends one message of answers. On a stream of writes it also says how many the client may now have unanswered.
func (s *stream[Req, Res]) write(message *Res) error {
	if m, ok := any(message).(*pb.PlaceBetsResponse); ok && s.statement != nil {
		x := s.exchange
		statement := s.statement(shortHash(x.token))
		m.Credits = uint32(statement.Grant(s.outbox.inNode(), int(x.account.writeStreams.Load())))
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
