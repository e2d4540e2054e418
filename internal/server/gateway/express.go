package gateway

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/net/http/httpguts"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/codec"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// express serves an HTTP/1.1 connection for as long as it carries plain bets.
//
// net/http starts a goroutine for each request to watch its connection, and has to
// wake it again to stop it. That and Connect cost more than the bet does. So a
// connection is taken over at its first plain bet, and is given back, with nothing
// consumed, at the first request that is anything else. net/http still parses
// every head that is not a repeat, so the two cannot disagree about where a request ends.
type express struct {
	*Server
	conn net.Conn
	in   *bufio.Reader

	renewed time.Time // When the connection's deadline was last set.
	head    codec.Head
	request *http.Request // What net/http made of head.

	// All of these are used again for each bet. The desk's comment says why.
	slips     chan<- *slip
	slip      *slip
	timeout   *time.Timer
	record    recordMessage
	response  pb.PlaceBetResponse
	body, out []byte // The answer's body, and all of it.
}

// maxPlainBytes is several times the longest bet.
const maxPlainBytes = 2 << 10

// isPlainBet reports whether r is a PlaceBet in JSON from a holder of a token, with
// nothing about it that needs more than a read and a write.
func (s *Server) isPlainBet(r *http.Request) bool {
	if r.RequestURI != homewardv1connect.BetServicePlaceBetProcedure || r.Method != http.MethodPost || r.Proto != "HTTP/1.1" ||
		r.Close || r.ContentLength <= 0 || r.ContentLength > maxPlainBytes || r.Host == "" {
		return false
	}
	for name, values := range r.Header {
		switch name {
		case "Expect", "Upgrade", "Content-Encoding":
			return false
		case "Connect-Protocol-Version":
			if values[0] != "1" {
				return false
			}
		}
		if !httpguts.ValidHeaderFieldName(name) {
			return false
		}
	}
	_, err := timeoutOf(r)
	format := r.Header.Get("Content-Type")
	_, refusal := s.authorize(r.Header.Get("Authorization"), r.RequestURI)
	return err == nil && (format == "application/json" || format == "application/json; charset=utf-8") && !refusal.failed()
}

func timeoutOf(r *http.Request) (time.Duration, error) {
	millis, err := strconv.ParseUint(cmp.Or(r.Header.Get("Connect-Timeout-Ms"), "0"), 10, 32)
	return time.Duration(millis) * time.Millisecond, err
}

// divertPlainBets takes over the connection of a plain bet.
func (s *Server) divertPlainBets(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		hijacker, ok := w.(http.Hijacker)
		if !ok || !s.isPlainBet(r) {
			next.ServeHTTP(w, r)
			return
		}
		// Shutdown waits for net/http's connections first, and this is still one.
		s.diverted.Add(1)
		defer s.diverted.Done()
		if conn, buffers, err := hijacker.Hijack(); err == nil {
			slips, leave := s.joinDesk()
			defer leave()
			e := &express{Server: s, conn: conn, in: buffers.Reader, slips: slips, slip: s.newSlip()}
			e.run(r)
		}
	})
}

// run starts at the body of r, and ends by closing the connection or giving it back.
func (e *express) run(r *http.Request) {
	defer context.AfterFunc(e.cutOff, func() { _ = e.conn.Close() })()
	forget := context.AfterFunc(e.stopping, func() { _ = e.conn.SetReadDeadline(time.Unix(0, 0)) })
	defer forget()
	_ = e.conn.SetDeadline(time.Now().Add(idleTimeout)) // If it is closed, the read says so.
	for e.answer(r) == nil && e.awaitRequest() {
		if r = e.takePlainHead(); r == nil {
			if forget() {
				giveBack(e.http, e.conn, e.in)
				return
			}
			break
		}
	}
	_ = e.conn.Close()
}

// awaitRequest reports whether one has begun to arrive.
func (e *express) awaitRequest() bool {
	// Moving a deadline moves a timer, so a busy connection does it only now and then.
	if time.Since(e.renewed) > idleTimeout/100 {
		e.renewed = time.Now()
		_ = e.conn.SetDeadline(e.renewed.Add(idleTimeout)) // If it is closed, the read says so.
	}
	// In the other order, that deadline could replace the one that stopping sets.
	if e.stopping.Err() != nil {
		return false
	}
	if e.in.Buffered() == 0 {
		e.in.Reset(e.conn) // At first it reads through net/http, and its locks.
	}
	_, err := e.in.Peek(1)
	return err == nil
}

// takePlainHead consumes the head of the next request, if all of it has arrived
// and it is a plain bet's.
func (e *express) takePlainHead() *http.Request {
	arrived, _ := e.in.Peek(e.in.Buffered())
	size, length, repeated := e.head.Match(arrived)
	if repeated {
		e.request.ContentLength = int64(length)
	} else if e.request, size = parseHead(arrived); e.request != nil {
		e.head = codec.HeadOf(arrived[:size], e.request.ContentLength)
	}
	// A repeat is judged again, since its token may have been revoked.
	if e.request == nil || !e.isPlainBet(e.request) {
		return nil
	}
	_, _ = e.in.Discard(size) // They are all buffered.
	return e.request
}

// parseHead returns the request that b begins with and the size of its head, or nil.
func parseHead(b []byte) (*http.Request, int) {
	rest := bytes.NewReader(b)
	in := bufio.NewReaderSize(rest, 256)
	r, err := http.ReadRequest(in)
	if err != nil {
		return nil, 0
	}
	return r, len(b) - rest.Len() - in.Buffered()
}

// answer reads a bet's body and writes its answer. Its errors are the connection's.
func (e *express) answer(r *http.Request) error {
	e.slip.body = slices.Grow(e.slip.body[:0], int(r.ContentLength))[:r.ContentLength]
	if _, err := io.ReadFull(e.in, e.slip.body); err != nil {
		return err
	}
	if failure := e.place(r); failure != nil {
		return e.writeFailure(r, failure)
	}
	e.out = codec.AnswerHead.Append(e.out[:0], e.body)
	_, err := e.conn.Write(e.out)
	return err
}

// place leaves the answer to the slip's bet in e.body.
func (e *express) place(r *http.Request) (err error) {
	defer e.metrics.observeCall(ledger.Place, time.Now(), &err)
	var expired <-chan time.Time // Nothing watches the client, but the backend answers within seconds.
	if timeout, _ := timeoutOf(r); timeout > 0 {
		if e.timeout == nil {
			e.timeout = time.NewTimer(timeout)
		}
		e.timeout.Reset(timeout)
		expired = e.timeout.C
	}
	e.slips <- e.slip
	select {
	case <-e.slip.done:
	case <-expired:
		e.slip = e.newSlip() // The old one has yet to be answered.
		return connect.NewError(connect.CodeDeadlineExceeded, context.DeadlineExceeded)
	}
	if e.slip.failed() {
		return e.slip.err()
	}
	a := &e.slip.answer
	e.response.Record, e.response.DurableIn = e.record.encode(&a.Record), siteNames[a.DurableIn]
	e.body, err = codec.AppendJSON(e.body[:0], &e.response)
	return err
}

// writeFailure has Connect spell the error, so that it is the same on every path.
func (e *express) writeFailure(r *http.Request, failure error) error {
	w := recorder{response: http.Response{ProtoMajor: 1, ProtoMinor: 1, Header: make(http.Header)}}
	if err := e.errors.Write(&w, r, failure); err != nil {
		return err
	}
	w.response.Body, w.response.ContentLength = io.NopCloser(&w.Buffer), int64(w.Len())
	out := bytes.NewBuffer(e.out[:0])
	if err := w.response.Write(out); err != nil {
		return err
	}
	_, err := out.WriteTo(e.conn)
	return err
}

// recorder is an http.ResponseWriter that keeps what it is given.
type recorder struct {
	response http.Response
	bytes.Buffer
}

func (r *recorder) Header() http.Header    { return r.response.Header }
func (r *recorder) WriteHeader(status int) { r.response.StatusCode = status }
