package lean

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"
)

// maxLibraryCalls bounds the requests of a libraryCarrier, and so its goroutines.
const maxLibraryCalls = 4000

// libraryCarrier makes each call through an unmodified library, on a goroutine of its own.
type libraryCarrier struct {
	sender *Sender
	stubs  []stub // By node.
	ended  chan libraryCall
	// parents end with the sender, and are for calls to derive from. Each has a lock, and when
	// thousands of goroutines wait for one lock, Go's collector takes quadratic time.
	parents [64]context.Context
}

type libraryCall struct {
	attempt
	messages
	err error
}

func newLibraryCarrier(s *Sender, dial dial) *libraryCarrier {
	l := &libraryCarrier{sender: s, ended: make(chan libraryCall, 2*maxLibraryCalls)}
	cluster := s.cluster.given
	cluster.Token = s.options.Token
	for _, n := range s.cluster.nodes {
		l.stubs = append(l.stubs, dial(cluster, n.url.String()))
	}
	for i := range l.parents {
		parent, cancel := context.WithCancel(context.Background())
		context.AfterFunc(s.open, cancel)
		l.parents[i] = parent
	}
	return l
}

func (*libraryCarrier) warm(context.Context) error { return nil }
func (*libraryCarrier) maxOpen() int               { return maxLibraryCalls }

func (l *libraryCarrier) carry(a attempt, n *node) {
	request := a.call()
	go func() {
		ctx, cancel := context.WithTimeout(l.parents[rand.N(len(l.parents))], callTimeout)
		defer cancel()
		call := libraryCall{attempt: a, messages: messagesOf(request)}
		call.err = l.stubs[n.index].invoke(ctx, call.messages)
		if _, refused := errors.AsType[*connect.Error](call.err); refused || call.err == nil {
			n.heard(time.Now())
		}
		select {
		case l.ended <- call:
		case <-l.sender.open.Done():
		}
	}()
}

func (l *libraryCarrier) turn() {
	ended := len(l.ended)
	l.sender.readClock() // After the count, since an answer may be timed late, and never early.
	for range ended {
		call := <-l.ended
		l.sender.endCall(call.attempt, call.messages, call.err)
	}
}

func (l *libraryCarrier) close() {
	for _, s := range l.stubs {
		s.close()
	}
}
