package gateway

import (
	"encoding/binary"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
)

func frame(kind, flags byte, stream int, payload string) string {
	header := binary.BigEndian.AppendUint32(nil, uint32(len(payload))<<8|uint32(kind))
	header = binary.BigEndian.AppendUint32(append(header, flags), uint32(stream))
	return string(header) + payload
}

// forbiddenRequests has a "connection" header in each, so net/http refuses them itself. It
// leaves no room for the refusals, so it holds every request for as long as it can.
func forbiddenRequests(count int) string {
	const (
		settings, noWindow = 4, "\x00\x04\x00\x00\x00\x00"
		endOfEverything    = 5
		getWithConnection  = "\x82\x86\x84\x00\x0aconnection\x01x"
	)
	var b strings.Builder
	b.WriteString(http2Preface + frame(settings, 0, 0, noWindow))
	for i := range count {
		b.WriteString(frame(headersFrame, endOfEverything, 1+2*i, getWithConnection))
	}
	return b.String()
}

func TestRequestsThatNeverReachAHandlerAreChargedAndThenCutOff(t *testing.T) {
	for _, begin := range []starter{start, startTLS} {
		h := begin(t, accept, func(l *limits) { l.startTimeout = time.Millisecond })
		c := h.dial()
		c.send(forbiddenRequests(maxUnstarted))
		eventually(t, "they are charged", func() bool { return h.server.usage.anonymous.inUse() > maxUnstarted*unstartedCost })
		c.send(frame(headersFrame, 0, 1+2*maxUnstarted, ""))
		io.Copy(io.Discard, c)
		eventually(t, "they are released", func() bool { return h.server.usage.anonymous.inUse() == 0 })
	}
}

func TestABurstOfCallsOnOneConnectionIsServed(t *testing.T) {
	const calls = 20 * maxUnstarted
	h := startTLS(t, hold, func(l *limits) { l.startTimeout = time.Hour })
	var wg sync.WaitGroup
	for range calls {
		wg.Go(func() {
			request := &pb.ResolveBetRequest{Market: "north.final", Account: "ana", RequestId: "b1"}
			if err := h.grpc.Invoke(authorized(t.Context()), homewardv1connect.BetServiceResolveBetProcedure, request, new(pb.ResolveBetResponse)); err != nil {
				t.Error(err)
			}
		})
	}
	acceptHeld(h.takeHeld(calls)...)
	wg.Wait()
	eventually(t, "only the connection is charged", func() bool { return h.server.usage.charged() == connectionCost+tlsCost+http2Cost })
}
