//go:build !linux

package lean

import "golang.org/x/sys/unix"

// poller tries every socket in every turn, where there is no epoll.
type poller struct{ conns map[*conn]bool }

func newPoller() (*poller, error) { return &poller{map[*conn]bool{}}, nil }

func (*poller) close() {}

func (p *poller) add(c *conn) error {
	p.conns[c] = true
	return nil
}

func (p *poller) remove(c *conn) { delete(p.conns, c) }

func (p *poller) eachReadable(read func(*conn)) {
	for c := range p.conns {
		read(c)
	}
}

func readNow(fd int, b []byte) (int, error)  { return unix.Read(fd, b) }
func writeNow(fd int, b []byte) (int, error) { return unix.Write(fd, b) }
