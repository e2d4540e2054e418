package gateway

import (
	"crypto/tls"
	"encoding/binary"
	"io"
	"strings"
	"sync"
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
)

func frame(kind, flags byte, stream int, payload string) string {
	header := binary.BigEndian.AppendUint32(nil, uint32(len(payload))<<8|uint32(kind))
	header = binary.BigEndian.AppendUint32(append(header, flags), uint32(stream))
	return string(header) + payload
}

// forbiddenRequests has a "connection" header in each, so no handler sees them. It leaves no room for the body of a refusal.
func forbiddenRequests(first, count int) string {
	const (
		settings, noWindow = 4, "\x00\x04\x00\x00\x00\x00"
		endOfEverything    = 5
		getWithConnection  = "\x82\x86\x84\x00\x0aconnection\x01x"
	)
	var b strings.Builder
	b.WriteString(http2Preface + frame(settings, 0, 0, noWindow))
	for i := range count {
		b.WriteString(frame(headersFrame, endOfEverything, first+2*i, getWithConnection))
	}
	return b.String()
}

// wantRefusedAndForgotten sends more forbidden requests than a connection may have open, after the given frames.
func (h *harness) wantRefusedAndForgotten(before string, firstStream int) {
	const requests, allowed = 10_000, 2 << 20
	c, heap := h.dial(), liveHeap()
	go io.WriteString(c, deafStart+before+strings.TrimPrefix(forbiddenRequests(firstStream, requests), deafStart))
	for range requests {
		c.awaitFrame(headersFrame)
	}
	if grown := liveHeap() - heap; grown > allowed || h.served.Load() > 0 {
		h.t.Errorf("the heap grew by %d KiB, and %d were served", grown>>10, h.served.Load())
	}
}

func TestRequestsThatNeverReachAHandlerHoldNothing(t *testing.T) {
	for _, begin := range []starter{start, startTLS} {
		begin(t, accept).wantRefusedAndForgotten("", 1)
	}
}

func TestAClientThatChoseHTTP2IsNotAnsweredInHTTP1(t *testing.T) {
	h := startTLS(t, accept)
	settings := h.tls.Clone()
	settings.NextProtos = []string{"h2"}
	socket, err := tls.Dial("tcp", strings.TrimPrefix(h.url, "https://"), settings)
	must(t, err)
	defer socket.Close()
	io.WriteString(socket, "INVALID CONNECTION PREFACE\r\n\r\n")
	if answer, _ := io.ReadAll(socket); len(answer) > 0 {
		t.Errorf("got %q", answer)
	}
}

func TestABurstOfCallsOnOneConnectionIsServed(t *testing.T) {
	const calls = 640
	h := startTLS(t, hold)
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
