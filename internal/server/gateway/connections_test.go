package gateway

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2/hpack"
)

// From RFC 9113.
const (
	settingsFrame = 4
	pingFrame     = 6
	goAwayFrame   = 7
	endStreamFlag = 1

	http2Preface      = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
	frameHeaderBytes  = 9
	headersFrame      = 1
	continuationFrame = 9
	endHeadersFlag    = 4
)

var (
	http2Start = http2Preface + frame(settingsFrame, 0, 0, "")
	// deafStart leaves no room for any answer.
	deafStart = http2Preface + frame(settingsFrame, 0, 0, "\x00\x04\x00\x00\x00\x00")
)

// headerBlocks returns a function that encodes one connection's blocks of headers, from pairs of name and value.
func headerBlocks() func(pairs ...string) string {
	var out bytes.Buffer
	e := hpack.NewEncoder(&out)
	return func(pairs ...string) string {
		out.Reset()
		for i := 0; i < len(pairs); i += 2 {
			e.WriteField(hpack.HeaderField{Name: pairs[i], Value: pairs[i+1]})
		}
		return out.String()
	}
}

// awaitFrame skips frames until one of a kind, and returns its stream.
func (c *rawConn) awaitFrame(kind byte) uint32 {
	c.t.Helper()
	must(c.t, c.SetReadDeadline(time.Now().Add(time.Minute)))
	for {
		var header [frameHeaderBytes]byte
		_, err := io.ReadFull(c.in, header[:])
		must(c.t, err)
		_, err = c.in.Discard(int(binary.BigEndian.Uint32(header[:]) >> 8))
		must(c.t, err)
		if header[3] == kind {
			return binary.BigEndian.Uint32(header[5:])
		}
	}
}

// ping returns once the node has read all that was sent before.
func (c *rawConn) ping() {
	c.t.Helper()
	c.send(frame(pingFrame, 0, 0, "the ping"))
	c.awaitFrame(pingFrame)
}

func (c *rawConn) wantClosed() {
	c.t.Helper()
	must(c.t, c.SetReadDeadline(time.Now().Add(20*time.Second)))
	if _, err := io.Copy(io.Discard, c.in); errors.Is(err, os.ErrDeadlineExceeded) {
		c.t.Error("the connection is still open")
	}
}

func TestAConnectionThatHangsUpInMidRequestIsFreed(t *testing.T) {
	const (
		connections  = 500
		allowed      = 8 << 20
		unknownFrame = 99
	)
	check := headerBlocks()(":method", "POST", ":scheme", "http", ":path", "/grpc.health.v1.Health/Check", "content-type", "application/grpc")
	h := start(t, accept)
	before := liveHeap()
	for range connections {
		c := h.dial()
		c.send(http2Start + frame(headersFrame, endHeadersFlag, 1, check) + frame(unknownFrame, 0, 0, string(make([]byte, maxFrameBytes))))
		c.ping()
		c.Close()
	}
	u := &h.server.usage
	eventually(t, "they are closed", func() bool { return u.openConnections.Load() == 0 && u.anonymous.inUse() == 0 })
	eventually(t, "they are freed", func() bool { return liveHeap()-before < allowed })
}

func TestAnIdleConnectionIsClosedGracefullyAndABusyOneIsNot(t *testing.T) {
	h := start(t, accept, func(l *limits) { l.idleTimeout = 200 * time.Millisecond })
	busy := h.openStream(t.Context())
	must(t, busy.Send(items(0, 1)))
	receive(t, busy, 1)

	idle := h.dial()
	idle.send(http2Start)
	idle.awaitFrame(goAwayFrame)
	idle.wantClosed()

	must(t, busy.Send(items(1, 1)))
	receive(t, busy, 1)
}

// Malformed headers are an error of their stream alone, and later streams are still accepted.
func TestForbiddenRequestsHoldNothingAfterAMalformedOne(t *testing.T) {
	const capitalInAName = "\x00\x01A\x00"
	for _, begin := range []starter{start, startTLS} {
		for _, stream := range []int{1, 99, 1<<31 - 20_003} {
			begin(t, accept).wantRefusedAndForgotten(frame(headersFrame, endHeadersFlag, stream, capitalInAName), stream+2)
		}
	}
}

// requestsWithTrailers have no token. Each announces one trailer, and sends 900.
func requestsWithTrailers(block func(...string) string, firstStream, count int) string {
	var trailers []string
	for i := range 900 {
		trailers = append(trailers, "x"+strconv.FormatInt(int64(i), 36), "")
	}
	var text strings.Builder
	for i := range count {
		stream := firstStream + 2*i
		text.WriteString(frame(headersFrame, endHeadersFlag, stream, block(":method", "POST", ":scheme", "http", ":path", "/nowhere", "trailer", "t")))
		text.WriteString(frame(headersFrame, endStreamFlag|endHeadersFlag, stream, block(trailers...)))
	}
	return text.String()
}

func TestARequestWithTrailersHoldsNoMoreThanItIsCharged(t *testing.T) {
	const requests = 200
	h := start(t, accept, func(l *limits) { l.sendTimeout = time.Hour })
	c, before := h.dial(), liveHeap()
	c.send(deafStart + requestsWithTrailers(headerBlocks(), 1, requests))
	c.ping()
	eventually(t, "they are charged", func() bool {
		charged := h.server.usage.anonymous.inUse()
		return charged > requests*handlerCost && charged > liveHeap()-before
	})
}

func TestUnfinishedHeadersInHTTP2AreCutOffInTime(t *testing.T) {
	get := headerBlocks()(":method", "GET", ":scheme", "http", ":path", "/healthz")
	h := start(t, accept, func(l *limits) { l.headerTimeout = 500 * time.Millisecond })
	finished, noContinuation, halfAFrame := h.dial(), h.dial(), h.dial()
	finished.send(http2Start + frame(headersFrame, endStreamFlag, 1, get[:1]) + frame(continuationFrame, endHeadersFlag, 1, get[1:]))
	finished.ping()
	noContinuation.send(http2Start + frame(headersFrame, 0, 1, get))
	halfAFrame.send(http2Start + frame(headersFrame, endHeadersFlag, 1, get)[:frameHeaderBytes+1])
	noContinuation.wantClosed()
	halfAFrame.wantClosed()
	finished.ping()
}
