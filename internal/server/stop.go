package server

import (
	"context"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/pause"
)

const (
	// A stopping node takes requests until it has handed over its shards, or for takeRequestsFor if that is sooner.
	takeRequestsFor = 3500 * time.Millisecond
	// It then has drainTime to answer them. While writes are unanswered it waits on, for up to longestDrain.
	// By then the line and the replicas have given up on each, and its client has been told so.
	drainTime, longestDrain = time.Second, 2900 * time.Millisecond
	// lastAnswersTake is for those answers to be written.
	lastAnswersTake = 100 * time.Millisecond
)

// leaver is a node that can be stopped in good order.
type leaver interface {
	Leave()
	CloseLine()
	UnansweredWrites() int
}

// stopInOrder hands over a node's shards, and shuts its API down once that has answered what it took.
func stopInOrder(n leaver, shutDown func(context.Context) error) {
	left := make(chan struct{})
	go func() {
		defer close(left)
		n.Leave()
	}()
	select {
	case <-left:
	case <-time.After(takeRequestsFor):
	}
	n.CloseLine()

	drain, cutOff := context.WithTimeout(context.Background(), longestDrain+lastAnswersTake)
	defer cutOff()
	go func() {
		defer cutOff()
		for wait := drainTime - lastAnswersTake; pause.For(drain, wait) == nil && n.UnansweredWrites() > 0; {
			wait = lastAnswersTake
		}
		_ = pause.For(drain, lastAnswersTake)
	}()
	_ = shutDown(drain) // Clients that are cut off send again elsewhere.
	<-left
}

// stopAtOnce is for a node that has failed, and will answer nothing more.
func stopAtOnce(shutDown func(context.Context) error) {
	over, end := context.WithCancel(context.Background())
	end()
	_ = shutDown(over)
}
