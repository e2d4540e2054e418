package gateway

import (
	"sync/atomic"
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

func TestTheNodeIsAskedOnceForTheSameReadsOfOneMessage(t *testing.T) {
	var asked atomic.Int64
	h := start(t, func(r *schema.Request) *call.Answer {
		asked.Add(1)
		return fullPage(r)
	})
	const owner, local, missing, kinds = 0, 1, 2, 3
	reads := make([]*pb.ReadItem, 100*kinds)
	for i := range reads {
		reads[i] = &pb.ReadItem{Tag: uint64(i), Market: "north.final"}
		switch i % kinds {
		case local:
			reads[i].Consistency = pb.Consistency_CONSISTENCY_LOCAL
		case missing:
			reads[i].Market = "north.none"
		}
	}
	answered := map[uint64]bool{}
	for _, a := range receiveReads(t, h.sendReads(reads...), len(reads)) {
		answered[a.Tag] = true
		if kind := a.Tag % kinds; a.Reading.GetAuthoritative() != (kind == owner) || (a.Error != nil) != (kind == missing) {
			t.Errorf("read %d got %v", a.Tag, a)
		}
	}
	if len(answered) != len(reads) || asked.Load() != kinds || h.server.usage.calls.Load() != 0 {
		t.Errorf("%d reads were answered, the node saw %d, and %d count as in flight", len(answered), asked.Load(), h.server.usage.calls.Load())
	}
}

func TestALaterMessageDoesNotShareAReadThatIsUnderWay(t *testing.T) {
	h := start(t, hold)
	read := &pb.ReadItem{Market: "north.final"}
	must(t, h.sendReads(read).Send(&pb.ReadMarketsRequest{Items: []*pb.ReadItem{read}}))
	acceptHeld(h.takeHeld(2)...)
}
