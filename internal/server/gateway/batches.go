package gateway

import (
	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// batches is all that differs between a stream of bets and one of reads.
type batches[Req, Res any] interface {
	// blank returns an empty message to receive into. It may reuse the last.
	blank() *Req
	count(*Req) int
	// decode sets the call's tag, op and key even if item i is invalid.
	decode(call *shard.Call, batch *Req, i int) error
	// encode returns a message that is good until the next call.
	encode([]reply) *Res
}

// betBatches is the messages of PlaceBets.
type betBatches struct {
	slab     slab[betAnswer]
	request  pb.PlaceBetsRequest
	response pb.PlaceBetsResponse
}

type betAnswer struct {
	answer pb.Answer
	record recordMessage
	error  errorMessage
}

func (b *betBatches) blank() *pb.PlaceBetsRequest {
	spare := b.request.Items[:0]
	if cap(spare) > 2*weightPerSubmit {
		spare = nil // One long batch should not cost memory for the life of the stream.
	}
	b.request = pb.PlaceBetsRequest{Items: spare}
	return &b.request
}

func (*betBatches) count(batch *pb.PlaceBetsRequest) int { return len(batch.Items) }

func (*betBatches) decode(call *shard.Call, batch *pb.PlaceBetsRequest, i int) error {
	call.Tag = batch.Items[i].Tag
	return decodeItem(&call.Request, batch.Items[i])
}

func (b *betBatches) encode(replies []reply) *pb.PlaceBetsResponse {
	b.slab.reserve(len(replies))
	b.response.Answers = b.response.Answers[:0]
	for i := range replies {
		r, m := &replies[i], &b.slab[i]
		if r.failed() {
			m.answer = pb.Answer{Tag: r.tag, Error: m.error.encode(r.failure, r.record.Key)}
		} else {
			m.answer = pb.Answer{Tag: r.tag, Record: m.record.encode(&r.record), DurableIn: siteNames[r.durableIn]}
		}
		b.response.Answers = append(b.response.Answers, &m.answer)
	}
	return &b.response
}

// readBatches is the messages of ReadMarkets.
type readBatches struct {
	slab     slab[readAnswer]
	response pb.ReadMarketsResponse
}

type readAnswer struct {
	answer pb.ReadAnswer
	error  errorMessage
}

func (*readBatches) blank() *pb.ReadMarketsRequest { return new(pb.ReadMarketsRequest) }

func (*readBatches) count(batch *pb.ReadMarketsRequest) int { return len(batch.Items) }

func (*readBatches) decode(call *shard.Call, batch *pb.ReadMarketsRequest, i int) error {
	call.Tag = batch.Items[i].Tag
	return decodeRead(&call.Request, batch.Items[i])
}

func (b *readBatches) encode(replies []reply) *pb.ReadMarketsResponse {
	clear(b.slab[:len(b.response.Answers)]) // Or old pages would pile up in it.
	b.slab.reserve(len(replies))
	b.response.Answers = b.response.Answers[:0]
	for i := range replies {
		r, m := &replies[i], &b.slab[i]
		if r.failed() {
			m.answer = pb.ReadAnswer{Tag: r.tag, Error: m.error.encode(r.failure, r.record.Key)}
		} else {
			m.answer = pb.ReadAnswer{Tag: r.tag, Reading: encodeReading(r.reading)}
		}
		b.response.Answers = append(b.response.Answers, &m.answer)
	}
	return &b.response
}

// slab is room for the answers of one message, which is used again for the next.
type slab[T any] []T

func (s *slab[T]) reserve(n int) {
	if len(*s) < n {
		*s = make([]T, min(2*n, weightPerMessage))
	}
}
