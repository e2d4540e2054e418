package main

import (
	"fmt"
	"io"
	"sync"
	"time"
)

// progress prints a line every second, so that a long command shows how far it is, and also that it is stuck.
type progress struct {
	stop func() // Nothing is printed after it returns. It may be called twice.

	mu          sync.Mutex
	format      string
	done, total int64
}

func startProgress(w io.Writer) *progress {
	stopping := make(chan struct{})
	p := &progress{stop: sync.OnceFunc(func() { stopping <- struct{}{} })}
	go func() {
		for tick := time.Tick(time.Second); ; {
			select {
			case <-stopping:
				return
			case <-tick:
				fmt.Fprintln(w, p.line())
			}
		}
	}()
	return p
}

// set takes a format for the two numbers.
func (p *progress) set(format string, done, total int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.format, p.done, p.total = format, done, total
}

func (p *progress) line() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.format == "" {
		return "waiting for the cluster"
	}
	return fmt.Sprintf(p.format, p.done, p.total)
}
