package gateway

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"time"

	"golang.org/x/net/http2"
)

// From RFC 8446.
const (
	recordHeaderBytes = 5
	handshakeRecord   = 22
	maxRecordBytes    = 1 << 14
)

// lobby is a listener whose connections have finished their TLS handshakes, if the port has TLS, and
// speak HTTP/1.1. It hands those that speak HTTP/2 to their own server.
//
// When a region dies, thousands of its clients connect to the other at once. If all of their handshakes
// began together, they would take the cores from the bets of those who stayed, and fill the anonymous
// pool, which would evict each just before it finished. So a caller waits here, where it costs a
// sixth as much, until it has sent its ClientHello and the turnstile lets it through.
type lobby struct {
	connListener
	turnstile *turnstile
	arrivals  chan arrival
	open      context.Context // Ends when the listener is closed.
	close     context.CancelFunc
}

// arrival is one result of Accept.
type arrival struct {
	conn net.Conn
	err  error
}

func newLobby(l connListener) *lobby {
	b := &lobby{connListener: l, arrivals: make(chan arrival)}
	b.open, b.close = context.WithCancel(context.Background())
	settings := l.tls.Clone()
	if settings != nil {
		b.turnstile = newTurnstile(l.limits)
		settings.NextProtos = []string{"h2", "http/1.1"}
	}
	go func() {
		for b.open.Err() == nil {
			if c, err := l.accept(); err != nil {
				b.announce(arrival{err: err}) // net/http waits before it asks again, or closes the listener.
			} else {
				go b.greet(c, settings)
			}
		}
	}()
	return b
}

func (b *lobby) Accept() (net.Conn, error) {
	select {
	case a := <-b.arrivals:
		return a.conn, a.err
	case <-b.open.Done():
		return nil, net.ErrClosed
	}
}

func (b *lobby) Close() error {
	b.close()
	return b.Listener.Close()
}

// announce returns false if the listener was closed first.
func (b *lobby) announce(a arrival) bool {
	select {
	case b.arrivals <- a:
		return true
	case <-b.open.Done():
		return false
	}
}

// greet takes one connection from its first byte to the server of its protocol, or closes it.
func (b *lobby) greet(c *conn, settings *tls.Config) {
	defer context.AfterFunc(b.open, func() { _ = c.Close() })()
	tooSlow := time.AfterFunc(b.limits.headerTimeout, func() { _ = c.Close() })
	var first string
	plaintext, err := b.decrypt(c, settings)
	if err == nil {
		tooSlow.Reset(b.limits.headerTimeout)
		first, err = b.readPreface(plaintext)
	}
	tooSlow.Stop()
	if first == http2.ClientPreface {
		go c.serveHTTP2(plaintext)
	} else if err != nil || !b.announce(arrival{conn: &http1Conn{Conn: plaintext, conn: c, unread: first}}) {
		_ = c.Close()
	}
}

// decrypt takes nil settings on a plain port.
func (b *lobby) decrypt(c *conn, settings *tls.Config) (net.Conn, error) {
	if settings == nil {
		return c, nil
	}
	secure, err := b.handshake(c, settings)
	if notTLS, ok := errors.AsType[tls.RecordHeaderError](err); ok && notTLS.Conn != nil {
		_, _ = io.WriteString(c, "HTTP/1.0 400 Bad Request\r\n\r\nThis is an HTTPS server: begin the URL with https://\n") // It may have gone.
	}
	if err != nil {
		b.http.ErrorLog.Printf("TLS handshake with %s: %v", c.RemoteAddr(), err)
	}
	return secure, err
}

func (b *lobby) handshake(c *conn, settings *tls.Config) (*tls.Conn, error) {
	hello, err := readFirstRecord(c)
	if err != nil {
		return nil, err
	}
	address, _, _ := net.SplitHostPort(c.RemoteAddr().String())
	turn := b.turnstile.await(address, c.closing)
	if turn == nil {
		return nil, net.ErrClosed
	}
	defer turn.end()
	if !c.leaveLobby() || !c.chargeHeaders(int64(len(hello))) {
		return nil, net.ErrClosed
	}
	defer c.forgetHandshake()
	g := &greeting{conn: c, unread: bytes.NewReader(hello), turn: turn}
	defer func() { g.unread, g.turn = nil, nil }()
	secure := tls.Server(g, settings)
	return secure, secure.Handshake()
}

// readFirstRecord waits for what should be a ClientHello, so that a caller which sends less takes no turn.
// It judges nothing: if the header is not that of a handshake, crypto/tls will say so.
func readFirstRecord(c *conn) ([]byte, error) {
	record := make([]byte, recordHeaderBytes)
	if _, err := io.ReadFull(c.Conn, record); err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint16(record[3:]))
	if record[0] != handshakeRecord || size > maxRecordBytes {
		return record, nil
	}
	if !c.chargeAnonymous(int64(size)) {
		return nil, net.ErrClosed
	}
	record = append(record, make([]byte, size)...)
	_, err := io.ReadFull(c.Conn, record[recordHeaderBytes:])
	return record, err
}

// greeting is a connection as crypto/tls sees it. That reads the first record again, and computes
// its answer. It is done with the core as soon as it touches the socket.
type greeting struct {
	*conn
	// Both are nil once the handshake has ended.
	unread *bytes.Reader
	turn   *handshakeTurn
}

func (g *greeting) Read(b []byte) (int, error) {
	if g.unread != nil && g.unread.Len() > 0 {
		return g.unread.Read(b)
	}
	g.leaveCore()
	return g.conn.Read(b)
}

func (g *greeting) Write(b []byte) (int, error) {
	g.leaveCore()
	return g.conn.Write(b)
}

func (g *greeting) leaveCore() {
	if g.turn != nil {
		g.turn.leaveCore()
	}
}
