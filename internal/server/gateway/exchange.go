package gateway

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/registry"
)

// exchange is one HTTP request and its response. It stands between HTTP and every
// handler, as a buffering proxy would: a handler reads only messages that have arrived
// whole (body.go), and writes only into a buffer. So the exchange alone waits for the
// client, always with a deadline, and it knows how many bytes it holds meanwhile.
type exchange struct {
	http.ResponseWriter
	server  *Server
	conn    *conn
	request *http.Request   // As it arrived, with the real body.
	token   *registry.Token // Set once the token is known to allow this request.
	account *account        // Nil unless the request has a valid token.
	body    requestBody

	arrived     time.Time
	traceparent string // As the client sent it.

	// Only the handler's goroutine uses these.
	streaming  bool // Each message is sent when it is flushed, not when the handler returns.
	status     int  // From WriteHeader, until it is passed on.
	started    bool // The status has been passed on.
	wrote      bool // It has submitted a write, so it can no longer say that it recorded nothing.
	answer     []byte
	answerCost int64
	sendErr    error
	patience   time.Duration // See call.Call.
	// sendTimeout is how long the client may leave a message unread.
	sendTimeout time.Duration

	mu       sync.Mutex
	payer    payer
	held     int64
	refs     int  // The handler, and each group of calls that the node has yet to answer.
	returned bool // The handler has returned, so the ResponseWriter must not be used.
}

// exchangeKey finds a request's *exchange in its context.
type exchangeKey struct{}

func exchangeOf(ctx context.Context) *exchange { return ctx.Value(exchangeKey{}).(*exchange) }

// serveHTTP is the way in for every request, whatever its path.
func (s *Server) serveHTTP(w http.ResponseWriter, r *http.Request) {
	x := &exchange{ResponseWriter: w, server: s, conn: r.Context().Value(connKey{}).(*conn), request: r, refs: 1, sendTimeout: s.limits.sendTimeout}
	x.arrived = time.Now()
	x.traceparent, x.patience = r.Header.Get("Traceparent"), plainTimeout(r.Header.Get("Homeward-Patience-Ms"), time.Millisecond)
	if token, _ := s.findToken(r.Header.Get("Authorization")); token != nil {
		x.account = s.usage.accountOf(token)
	}
	headerBytes, cost := measure(r)
	if pool := x.conn.beginRequest(x.account); x.account == nil {
		x.payer = pool
		defer context.AfterFunc(pool.dismissed, x.evict)()
	} else {
		x.payer = &x.account.memory
	}
	defer x.finish()
	if r.ProtoMajor == 2 { // It has had its turn already.
		x.conn.handlerStarted()
	} else {
		s.awaitTurn(x.account)
	}
	if r.Method != http.MethodPost {
		x.discardBody()
	}

	switch fits := !x.account.barred() && x.take(cost, forRequests); {
	case fits && headerBytes > maxHeaderBytes:
		// net/http's own limit is looser, by up to two buffers that it may have read ahead.
		if r.ProtoMajor == 1 { // In HTTP/2, a proxy may share the connection.
			x.Header().Set("Connection", "close")
		}
		http.Error(x, "the request's headers are too large", http.StatusRequestHeaderFieldsTooLarge)
	case fits && hasLongSetting(r.Header): // The connection stays open, since a proxy may share it.
		http.Error(x, "a header that holds a time-out, an encoding or a version is too long", http.StatusRequestHeaderFieldsTooLarge)
	case fits:
		s.mux.ServeHTTP(x, r.WithContext(context.WithValue(r.Context(), exchangeKey{}, x)))
	case x.take(cost, forAnswers):
		x.refuse(memoryFull)
	default:
		x.cutOff()
		return
	}
	x.discardBody()
	x.dropRedirect()
	x.translateNotFound()
	x.setContentLength()
	x.send()
}

// dropRedirect answers "not found" where the router would redirect, as it does if a path has a slash too many or too few.
// That comes before any token is checked, and quotes the path and the query at several times their length. See settingHeaders.
func (x *exchange) dropRedirect() {
	if x.Header()["Location"] != nil {
		delete(x.Header(), "Location")
		x.status, x.answer = 0, x.answer[:0]
		http.NotFound(x, x.request)
	}
}

// settingHeaders hold a word or a number. Connect quotes one that it refuses, at up to six times its length. Behind a
// proxy, so large an answer could be left unread on a connection that bets share.
var settingHeaders = []string{"Content-Encoding", "Connect-Content-Encoding", "Connect-Protocol-Version", "Connect-Timeout-Ms", "Grpc-Encoding", "Grpc-Timeout"}

const maxSettingBytes = 64

func hasLongSetting(h http.Header) bool {
	return slices.ContainsFunc(settingHeaders, func(name string) bool { return len(h[name]) > 0 && len(h[name][0]) > maxSettingBytes })
}

// measure returns the size of a request's URL and headers, and what the request is charged.
func measure(r *http.Request) (headerBytes int, cost int64) {
	headerBytes, cost = len(r.RequestURI)+len(r.Host), requestCost
	if r.ProtoMajor == 2 {
		cost += handlerCost
	}
	for name, values := range r.Header {
		for _, value := range values {
			headerBytes, cost = headerBytes+len(name)+len(value), cost+headerCost
		}
	}
	// net/http takes the header "Trailer" out, and makes another map of the names in it.
	for name := range r.Trailer {
		headerBytes += len(name)
		cost += headerCost
	}
	return headerBytes, cost + int64(headerBytes)
}

// refuse answers with an error, in whichever protocol the request uses.
func (x *exchange) refuse(why failure) {
	_ = x.server.errors.Write(x, x.request, why.err()) // This fails only if the client was cut off.
}

// take charges the exchange's payer. Whatever is not released earlier is released once
// the handler has returned and the node has answered the exchange's calls.
func (x *exchange) take(bytes int64, r ratio) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.returned || !x.payer.take(bytes, r) {
		return false
	}
	x.held += bytes
	return true
}

func (x *exchange) release(bytes int64) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.refs > 0 && bytes > 0 {
		x.held -= bytes
		x.payer.release(bytes)
	}
}

// chargeTo moves an anonymous exchange to a token that the node has just learnt of.
func (x *exchange) chargeTo(a *account) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	if !a.memory.take(x.held, forRequests) {
		return false
	}
	x.payer.release(x.held)
	x.account, x.payer = a, &a.memory
	return true
}

// ref keeps the exchange's memory charged until unref. Otherwise a client could pile up
// calls in the node for nothing, by hanging up after each batch.
func (x *exchange) ref() {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.refs++
}

func (x *exchange) unref() {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.refs--; x.refs == 0 {
		x.payer.release(x.held)
	}
}

func (x *exchange) finish() {
	x.mu.Lock()
	x.returned = true
	x.mu.Unlock()
	x.unref()
	x.conn.endRequest()
}

// evict cuts the request off, unless it has turned out to have a token.
func (x *exchange) evict() {
	x.mu.Lock()
	anonymous := x.account == nil
	x.mu.Unlock()
	if anonymous {
		x.cutOff()
	}
}

// cutOff ends a request for which its payer has no room, with its connection unless other tokens share that. Any goroutine may call it.
func (x *exchange) cutOff() {
	x.control(func(c *http.ResponseController) error {
		if !x.conn.hasBystanders(x.account) {
			x.conn.cutOff()
			return nil
		}
		x.server.metrics.cutOff.Inc()
		return c.SetWriteDeadline(longAgo)
	})
}

// control calls f unless the handler has returned. Any goroutine may call it.
func (x *exchange) control(f func(*http.ResponseController) error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if !x.returned {
		_ = f(http.NewResponseController(x.ResponseWriter)) // If the connection is closed, its reader or writer finds out.
	}
}

var longAgo = time.Unix(1, 0)

// interruptRead and interruptWrite are called from timers.
func (x *exchange) interruptRead() {
	x.control(func(c *http.ResponseController) error { return c.SetReadDeadline(longAgo) })
}

func (x *exchange) interruptWrite() {
	x.server.metrics.cutOff.Inc()
	x.server.http.ErrorLog.Printf("cut off %s, which stopped reading its answers", x.request.RemoteAddr)
	x.control(func(c *http.ResponseController) error { return c.SetWriteDeadline(longAgo) })
}

// Unwrap lets the profiler extend its deadline through an http.ResponseController.
func (x *exchange) Unwrap() http.ResponseWriter { return x.ResponseWriter }

// WriteHeader holds the status back, so that the length can still be added to the headers.
func (x *exchange) WriteHeader(status int) {
	if x.status == 0 {
		x.status = status
	}
}

var errAnswersUnread = errors.New("the client has left too many answers unread")

// Write only buffers. This also joins a message to its prefix, which Connect writes
// apart and HTTP/2 would send as two frames.
func (x *exchange) Write(b []byte) (int, error) {
	if x.sendErr == nil && !x.chargeAnswer(len(b)) {
		x.sendErr = errAnswersUnread
		x.cutOff()
	}
	if x.sendErr != nil {
		return 0, x.sendErr
	}
	x.answer = append(bytePool.grow(x.answer, len(b)), b...)
	return len(b), nil
}

// chargeAnswer charges for n more bytes of answer. A token's share shrinks when other tokens
// get busy, and that must not lose the answers to calls that were already taken. So an
// answer that does not fit is still sent, if it is smaller than what the exchange has paid.
func (x *exchange) chargeAnswer(n int) bool {
	if cost := answerFactor * int64(n); x.take(cost, forAnswers) {
		x.answerCost += cost
		return true
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	return answerFactor*int64(len(x.answer)+n) <= x.held
}

// Flush implements http.Flusher. Connect calls it after each message.
func (x *exchange) Flush() {
	if x.streaming {
		x.send()
	}
}

// setContentLength lets an answer that is sent in one piece do without the chunked encoding.
func (x *exchange) setContentLength() {
	h := x.Header()
	hasTrailers := strings.HasPrefix(h.Get("Content-Type"), "application/grpc")
	if !x.started && !hasTrailers && len(x.answer) > 0 {
		h.Set("Content-Length", strconv.Itoa(len(x.answer)))
	}
}

// send passes the buffer to the client, and cuts off a client that does not read it in
// time. It always flushes: net/http's own last flush would wait where nothing is charged.
func (x *exchange) send() {
	if x.sendErr != nil || x.started && len(x.answer) == 0 {
		return
	}
	if !x.started {
		x.claimNoCompression()
		if len(x.answer) == 0 && x.frameAsTrailersOnly() {
			return // The headers end the stream if they leave when the handler returns.
		}
	}
	watchdog := time.AfterFunc(x.sendTimeout, x.interruptWrite)
	defer watchdog.Stop()
	if !x.started && x.status != 0 {
		x.ResponseWriter.WriteHeader(x.status)
	}
	x.started = true
	if len(x.answer) > 0 {
		_, x.sendErr = x.ResponseWriter.Write(x.answer)
	}
	if x.sendErr == nil {
		x.sendErr = http.NewResponseController(x.ResponseWriter).Flush()
	}
	if x.sendErr == nil {
		x.release(x.answerCost)
		bytePool.put(x.answer)
		x.answer, x.answerCost = nil, 0
	}
}
