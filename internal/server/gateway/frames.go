package gateway

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
)

// From RFC 9113.
const (
	http2Preface     = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
	frameHeaderBytes = 9
	headersFrame     = 1
)

// framesPerTurn is how many frames that begin no request count as one against a quota. An
// ordinary call has fewer. But even an empty frame of an unknown kind costs net/http some work.
const framesPerTurn = 8

// plaintext is a connection as net/http reads it: above TLS, if there is any.
//
// It is there to count HTTP/2's requests before net/http sees them. net/http holds a request
// before our handler starts, and answers those that HTTP/2 forbids without ever starting
// it, so a handler cannot charge for them. Only the headers of frames are read here.
// Every byte is passed on as it came, and net/http alone judges what it means.
type plaintext struct {
	net.Conn // A *tls.Conn, or else conn.
	conn     *conn

	begun      bool          // A byte has arrived that is not part of an empty line.
	preface    string        // What is still missing of HTTP/2's preface. Empty once the protocol is known.
	frames     *bufio.Reader // Nil unless the protocol is HTTP/2.
	frameLeft  int           // The bytes of the current frame that have not been passed on.
	lastStream uint32
	unpaid     int // Frames since the connection last waited for its turn.
}

func newPlaintext(c *conn, settings *tls.Config) *plaintext {
	p := &plaintext{Conn: c, conn: c, preface: http2Preface}
	if settings != nil {
		p.Conn = tls.Server(c, settings)
	}
	return p
}

func (p *plaintext) Read(b []byte) (int, error) {
	switch {
	case p.frames != nil:
		return p.readFrame(b)
	case p.preface != "":
		return p.readStart(b)
	}
	return p.Conn.Read(b)
}

// readStart reads until it is clear whether the protocol is HTTP/2.
func (p *plaintext) readStart(b []byte) (int, error) {
	if err := p.handshake(); err != nil {
		return 0, err
	}
	n, err := p.readPastEmptyLines(b[:min(len(b), len(p.preface))])
	if string(b[:n]) != p.preface[:n] {
		p.preface = ""
		return n, err
	}
	p.preface = p.preface[n:]
	if p.preface == "" {
		p.frames = bufio.NewReader(p.Conn)
	}
	return n, err
}

// handshake does nothing on a plain port, or once it has succeeded.
func (p *plaintext) handshake() error {
	secure, ok := p.Conn.(*tls.Conn)
	if !ok {
		return nil
	}
	err := secure.Handshake()
	if err == nil {
		return nil
	}
	if notTLS, ok := errors.AsType[tls.RecordHeaderError](err); ok && notTLS.Conn != nil {
		_, _ = io.WriteString(p.conn, "HTTP/1.0 400 Bad Request\r\n\r\nThis is an HTTPS server: begin the URL with https://\n") // It may have gone.
	}
	p.conn.server.http.ErrorLog.Printf("TLS handshake with %s: %v", p.RemoteAddr(), err)
	p.preface = ""
	return err
}

// readPastEmptyLines ignores empty lines before the first request, as RFC 9112 (2.2) advises.
// net/http does so only before a request that follows a POST.
func (p *plaintext) readPastEmptyLines(b []byte) (n int, err error) {
	for !p.begun && len(b) > 0 {
		n, err = p.Conn.Read(b)
		n = copy(b, bytes.TrimLeft(b[:n], "\r\n"))
		if n > 0 || err != nil {
			p.begun = true
			return n, err
		}
		p.conn.server.awaitTurn(nil)
	}
	return p.Conn.Read(b)
}

// readFrame never reads past the end of a frame. So when it waits for the handlers of
// earlier requests to start, net/http has the whole of those requests.
func (p *plaintext) readFrame(b []byte) (int, error) {
	if p.frameLeft == 0 {
		header, err := p.frames.Peek(frameHeaderBytes)
		if err != nil {
			return 0, err
		}
		length := binary.BigEndian.Uint32(header) >> 8
		stream := binary.BigEndian.Uint32(header[5:]) &^ (1 << 31)
		if header[3] == headersFrame && stream > p.lastStream {
			p.lastStream = stream
			p.unpaid = 0
			if !p.conn.expectRequest() {
				return 0, net.ErrClosed
			}
		} else if p.unpaid++; p.unpaid == framesPerTurn {
			p.unpaid = 0
			p.conn.server.awaitTurn(p.conn.account())
		}
		p.frameLeft = frameHeaderBytes + int(length)
	}
	n, err := p.frames.Read(b[:min(len(b), p.frameLeft)])
	p.frameLeft -= n
	return n, err
}

// CloseWrite lets net/http refuse a long request without a TCP reset, which would
// discard the answer before the client reads it.
func (p *plaintext) CloseWrite() error {
	below := p.Conn
	if below == p.conn {
		below = p.conn.Conn
	}
	if half, ok := below.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return errors.ErrUnsupported
}
