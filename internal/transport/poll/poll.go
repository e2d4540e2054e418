// Package poll lets one goroutine sleep until a time has come, another goroutine calls it, or
// bytes arrive on any of many sockets. That goroutine then reads the sockets itself.
//
// A goroutine for each socket is simpler, but hands each message over, and Go wakes a thread for
// almost every hand-off. That costs several times what reading the message does. It also splits
// what arrived together. See journal/the-beat.md.
//
// Only Linux has a real poller. Elsewhere each socket is read by the goroutine that offers it.
package poll

import (
	"bufio"
	"io"
	"net"
	"time"
)

// A Consumer reads from arrived until that fails, and returns the error. After ErrDrained it is
// called again once there is more, and must go on from where it stopped.
type Consumer func(arrived io.Reader) error

// ErrDrained means that all the bytes which have arrived so far have been read. It is a temporary
// net.Error, so a TLS connection survives it in the middle of a record.
var ErrDrained net.Error = drained{}

type drained struct{}

func (drained) Error() string   { return "no more bytes have arrived yet" }
func (drained) Timeout() bool   { return true }
func (drained) Temporary() bool { return true }

// readSize is how much is taken from the kernel at a time.
const readSize = 128 << 10

// WokeAt returns when the last Wait last stopped sleeping, which is before it read the sockets.
func (p *Poller) WokeAt() time.Time { return p.wokeAt }

// ReadHere is Poller.Read on the caller's own goroutine, so consume may block. Closing conn ends it.
func ReadHere(conn net.Conn, consume Consumer) error {
	return consume(bufio.NewReaderSize(conn, readSize))
}
