// Package relay stands in for the network between two programs on one machine.
// It forwards TCP connections, and can delay them, cut them, cap their bandwidth,
// and hide the death of either end, with no need for root.
//
// Bytes that arrive are never changed, reordered or early. Under a cut they are
// held, as TCP would hold and resend them, and the sender is slowed once the
// buffers are full.
package relay

import (
	"context"
	"net"
	"runtime"
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/internal/transport/poll"
	"github.com/kestrel-odds/homeward/internal/transport/socket"
)

// acceptPause keeps a relay that is out of file descriptors from spinning.
const acceptPause = 10 * time.Millisecond

// Route says where a listener's connections go, and what lies on the way.
type Route struct {
	Target string
	Delay  time.Duration // Each way.
	// Forward and Back are the two directions of the link.
	Forward, Back *Gate
	// Caller and Callee are the power of the machines at the ends. Shut one
	// just before killing its process. What it had sent still arrives, and
	// then the other end hears nothing until the gate opens, and a reset then.
	Caller, Callee *Gate
}

// Relay serves any number of routes.
type Relay struct {
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	mu      sync.Mutex
	pumps   [maxPumps]*pump // Each is started when it is first needed.
	senders map[*Gate]int   // Numbers the machines, by their power.
}

// New returns a relay with no routes.
func New() *Relay {
	ctx, stop := context.WithCancel(context.Background())
	return &Relay{ctx: ctx, stop: stop, senders: map[*Gate]int{}}
}

// Serve forwards the connections of a TCP listener, in the background. The
// relay owns the listener from now on.
func (r *Relay) Serve(listener net.Listener, route Route) {
	r.running.Go(func() {
		<-r.ctx.Done()
		listener.Close()
	})
	r.running.Go(func() {
		for r.ctx.Err() == nil {
			caller, err := listener.Accept()
			if err != nil {
				time.Sleep(acceptPause)
				continue
			}
			r.running.Go(func() { r.connect(caller.(*net.TCPConn), route) })
		}
	})
}

// Close closes every listener and connection.
func (r *Relay) Close() {
	r.stop()
	r.running.Wait()
}

func (r *Relay) connect(caller *net.TCPConn, route Route) {
	// Opening a connection takes both directions, and a machine to answer.
	needs := []*Gate{route.Forward, route.Back, route.Callee}
	for _, gate := range needs {
		if gate.isShut() {
			r.ignore(caller, needs)
			return
		}
	}
	callee, err := socket.Dial(r.ctx, route.Target)
	if err != nil {
		r.ignore(caller, needs) // The callee may have been killed just now.
		return
	}
	r.join(caller, callee.(*net.TCPConn), route)
}

// pumpFor gives all that a machine sends to one pump, since a node writes to its peers one after another.
func (r *Relay) pumpFor(power *Gate) (*pump, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	number, known := r.senders[power]
	if !known {
		number = len(r.senders)
		r.senders[power] = number
	}
	if power == nil { // Clients are many machines.
		r.senders[power]++
	}
	p := &r.pumps[number%min(maxPumps, runtime.GOMAXPROCS(0))]
	if *p == nil {
		poller, err := poll.New()
		if err != nil {
			return nil, err
		}
		started := &pump{poller: poller}
		r.running.Go(func() {
			if err := started.run(r.ctx); err != nil {
				panic(err) // A network that had silently stopped would pass for a fault of the nodes.
			}
		})
		*p = started
	}
	return *p, nil
}

// ignore gives the caller silence while any gate is shut, and then a reset, so
// that it dials again. A caller that gives up first is forgotten.
func (r *Relay) ignore(caller *net.TCPConn, gates []*Gate) {
	ctx, gaveUp := context.WithCancel(r.ctx)
	r.running.Go(func() {
		defer gaveUp()
		discard := make([]byte, 4<<10)
		for {
			if _, err := caller.Read(discard); err != nil {
				return
			}
		}
	})
	for _, gate := range gates {
		gate.wait(ctx)
	}
	reset(caller)
}

func reset(c *net.TCPConn) {
	c.SetLinger(0)
	c.Close()
}
