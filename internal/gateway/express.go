package gateway

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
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
)

// express serves an HTTP/1.1 connection for as long as it carries plain bets.
//
// net/http starts a goroutine for each request to watch its connection, and has to
// wake it again to stop it. That and Connect cost more than the bet does. So a
// connection is taken over at its first plain bet, and is given back, with nothing
// consumed, at the first request that is anything else. net/http still parses
// every head, so the two cannot disagree about where a request ends.
type express struct {
	*Server
	conn net.Conn
	in   *bufio.Reader

	peeked bytes.Reader // A head that is still in the buffer of in.
	head   *bufio.Reader
	body   []byte // The request's, and then the answer's.
	out    []byte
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
	return err == nil && (format == "application/json" || format == "application/json; charset=utf-8") &&
		s.tokens.check(r.Header.Get("Authorization")) == nil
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
			e := &express{Server: s, conn: conn, in: buffers.Reader, head: bufio.NewReaderSize(nil, 256)}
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
	// In the other order, this deadline could replace the one that stopping sets.
	if e.conn.SetDeadline(time.Now().Add(idleTimeout)) != nil || e.stopping.Err() != nil {
		return false
	}
	_, err := e.in.Peek(1)
	return err == nil
}

// takePlainHead consumes the head of the next request, if all of it has arrived
// and it is a plain bet's.
func (e *express) takePlainHead() *http.Request {
	arrived, _ := e.in.Peek(e.in.Buffered())
	e.peeked.Reset(arrived)
	e.head.Reset(&e.peeked)
	r, err := http.ReadRequest(e.head)
	if err != nil || !e.isPlainBet(r) {
		return nil
	}
	_, _ = e.in.Discard(len(arrived) - e.peeked.Len() - e.head.Buffered()) // They are all buffered.
	return r
}

// answer reads a bet's body and writes its answer. Its errors are the connection's.
func (e *express) answer(r *http.Request) error {
	e.body = slices.Grow(e.body[:0], int(r.ContentLength))[:r.ContentLength]
	if _, err := io.ReadFull(e.in, e.body); err != nil {
		return err
	}
	if failure := e.place(r); failure != nil {
		return e.writeFailure(r, failure)
	}
	e.out = append(e.out[:0], "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: "...)
	e.out = strconv.AppendInt(e.out, int64(len(e.body)), 10)
	e.out = append(append(e.out, "\r\n\r\n"...), e.body...)
	_, err := e.conn.Write(e.out)
	return err
}

// place replaces the bet in e.body with its answer.
func (e *express) place(r *http.Request) error {
	var bet pb.PlaceBetRequest
	if err := (jsonCodec{}).Unmarshal(e.body, &bet); err != nil {
		return invalid(fmt.Errorf("unmarshal message: %w", err)) // In Connect's words.
	}
	ctx := context.Background() // Nothing watches the client, but the backend answers within seconds.
	if timeout, _ := timeoutOf(r); timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	answer, err := e.placeBet(ctx, &bet)
	if err != nil {
		if ctx.Err() != nil {
			return connect.NewError(connect.CodeDeadlineExceeded, ctx.Err())
		}
		return err
	}
	e.body, err = jsonCodec{}.MarshalAppend(e.body[:0], answer)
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
