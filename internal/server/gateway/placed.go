package gateway

import (
	"sync"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/server/gateway/convert"
)

// placedBet is room for the answer to a single bet, which takes a kilobyte on its way from a record's bytes to a message's.
type placedBet struct {
	records  ledger.Unpacker
	record   convert.RecordMessage
	response pb.PlaceBetResponse
}

var placedBets = sync.Pool{New: func() any { return new(placedBet) }}

// encode returns a message that is good until its next call.
func (p *placedBet) encode(a *call.Answer) *pb.PlaceBetResponse {
	p.response.Record, p.response.DurableIn = p.record.Encode(p.records.Unpack(a.Record)), convert.SiteNames[a.DurableIn]
	return &p.response
}
