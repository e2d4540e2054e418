package peers

import (
	"bufio"
	"io"
	"net"

	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// frameBytes is about the size of a bet, or of its answer, on the wire.
const frameBytes = 100

// crossing is one direction of the link between the regions. Both of its ends
// are in this process, so a bet waits in a queue while a frame of its size goes
// through the relay, and moves on when that frame arrives.
type crossing struct {
	leaving chan *history.Entry
}

func newCrossing(on *machine, arrive func(*history.Entry)) (*crossing, error) {
	listener, err := net.Listen("tcp", anyPort)
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	far, err := on.behindRelay(listener.Addr().String(), delays.RTT)
	if err != nil {
		return nil, err
	}
	out, err := net.Dial("tcp", far)
	if err != nil {
		return nil, err
	}
	in, err := listener.Accept()
	if err != nil {
		out.Close()
		return nil, err
	}
	c, flying := &crossing{make(chan *history.Entry, maxWaiting)}, make(chan *history.Entry, maxWaiting)
	go c.transmit(out, flying)
	go receive(in, flying, arrive)
	return c, nil
}

func (c *crossing) send(bet *history.Entry) { c.leaving <- bet }

func (c *crossing) close() { close(c.leaving) }

func (c *crossing) transmit(out net.Conn, flying chan<- *history.Entry) {
	defer out.Close()
	defer close(flying)
	w, frame := bufio.NewWriterSize(out, 64<<10), make([]byte, frameBytes)
	for bet := range c.leaving {
		flying <- bet
		w.Write(frame)
		if len(c.leaving) == 0 {
			w.Flush()
		}
	}
}

// receive panics if the link breaks, since bets would then arrive with no delay.
func receive(in net.Conn, flying <-chan *history.Entry, arrive func(*history.Entry)) {
	defer in.Close()
	r, frame := bufio.NewReaderSize(in, 64<<10), make([]byte, frameBytes)
	for bet := range flying {
		if _, err := io.ReadFull(r, frame); err != nil {
			panic("the relay dropped a connection that nobody cut: " + err.Error())
		}
		arrive(bet)
	}
}
