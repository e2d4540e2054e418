package lean

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/url"
	"syscall"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/transport/poll"
	"github.com/kestrel-odds/homeward/internal/transport/socket"
)

// connectWithin lets a sender try again soon, as the kernel's own back-off would not, when a silent node has come back.
const connectWithin = 2 * time.Second

// wire is a TCP connection that never blocks, and that Go's runtime does not
// watch. The runtime would wake a thread for each packet, whether or not anybody reads.
type wire struct {
	net.Conn // As it was dialled. It is closed once fd has taken its place.
	fd       int
	owned    bool
	mayRead  int // In this turn.

	tls       *tls.Conn // Nil on a plain port. It reads and writes the wire itself.
	encrypted bytes.Buffer
}

func addressOf(u *url.URL) string {
	return net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), u.Scheme))
}

func dialWire(ctx context.Context, n *node, cluster client.Cluster) (*wire, error) {
	ctx, cancel := context.WithTimeout(ctx, connectWithin)
	defer cancel()
	conn, err := socket.Dial(ctx, n.address)
	if err != nil {
		return nil, err
	}
	defer conn.Close() // The runtime lets go of a socket only as it closes its descriptor, so we keep a duplicate.
	w := &wire{Conn: conn}
	if n.url.Scheme == "https" {
		config := cluster.TLS()
		config.ServerName, config.NextProtos = n.url.Hostname(), []string{http2.NextProtoTLS}
		w.tls = tls.Client(w, config)
		if err := w.tls.HandshakeContext(ctx); err != nil {
			return nil, err
		}
	}
	raw, err := conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return nil, err
	}
	closed := raw.Control(func(fd uintptr) { w.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	w.owned = true
	return w, errors.Join(closed, err)
}

func (w *wire) close() { _ = unix.Close(w.fd) }

// read returns zero and no error if nothing has arrived.
func (w *wire) read(b []byte) (n int, err error) {
	if w.tls != nil {
		n, err = w.tls.Read(b)
	} else {
		n, err = w.Read(b)
	}
	if err == poll.ErrDrained {
		return n, nil
	}
	return n, err
}

// flush writes what the kernel has room for, and reports whether nothing is left to try again.
func (w *wire) flush(out *bytes.Buffer) (done bool) {
	if w.tls != nil {
		_, _ = out.WriteTo(w.tls) // A failure ends reading too.
		out = &w.encrypted
	}
	if out.Len() == 0 {
		return true
	}
	n, err := writeNow(w.fd, out.Bytes())
	if err != nil && !wouldBlock(err) {
		_ = unix.Shutdown(w.fd, unix.SHUT_RDWR) // So that the next read fails.
		return true
	}
	out.Next(max(n, 0))
	return out.Len() == 0
}

// Read is what TLS reads. It survives poll.ErrDrained, even in the middle of a record.
func (w *wire) Read(b []byte) (int, error) {
	if !w.owned {
		return w.Conn.Read(b)
	}
	if w.mayRead <= 0 {
		return 0, poll.ErrDrained
	}
	switch n, err := readNow(w.fd, b); {
	case wouldBlock(err):
		return 0, poll.ErrDrained
	case err != nil:
		return 0, err
	case n == 0:
		return 0, io.EOF
	default:
		w.mayRead -= n
		return n, nil
	}
}

// Write is what TLS writes to.
func (w *wire) Write(b []byte) (int, error) {
	if !w.owned {
		return w.Conn.Write(b)
	}
	return w.encrypted.Write(b)
}

func wouldBlock(err error) bool { return err == unix.EAGAIN || err == unix.EINTR }
