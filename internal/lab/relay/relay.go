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
	"sync"
	"time"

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
}

// New returns a relay with no routes.
func New() *Relay {
	ctx, stop := context.WithCancel(context.Background())
	return &Relay{ctx: ctx, stop: stop}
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
	join(r.ctx, caller, callee.(*net.TCPConn), route)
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
