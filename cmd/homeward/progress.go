package main

import (
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/kestrel-odds/homeward/internal/ops/backup"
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

// progressAtTerminal is for a command that also runs unattended, where a line a second would bury its result.
func progressAtTerminal(cmd *cobra.Command) *progress {
	if isTerminal(cmd.ErrOrStderr()) {
		return startProgress(cmd.ErrOrStderr())
	}
	return startProgress(io.Discard)
}

func isTerminal(stream any) bool {
	file, ok := stream.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

// watch shows how far a backup or a store has been read, until stop is called.
func watch(cmd *cobra.Command, source backup.Source) (_ backup.Source, stop func()) {
	p := progressAtTerminal(cmd)
	report := func(reading, entries int64) { p.set("pass %d: read %d entries", reading, entries) }
	report(1, 0)
	return backup.Watch(source, report), p.stop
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

// printInterruption gives each reason once a minute, since a reader goes round all the nodes twice a second during an outage.
func printInterruption(cmd *cobra.Command) func(error) {
	var mu sync.Mutex
	told, since := make(map[string]bool), time.Now()
	return func(err error) {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(since) > time.Minute {
			told, since = make(map[string]bool), time.Now()
		}
		if reason := err.Error(); !told[reason] {
			told[reason] = true
			cmd.PrintErrln("Trying another node, after", reason)
		}
	}
}
