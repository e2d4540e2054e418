package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

// A kill leaves the page cache as it was, so no other test of real processes would notice a node
// that never synced. Here the kernel holds up every sync in two of the three sites. A bet needs one
// of them, so it cannot be answered sooner. A busy machine only makes the wait longer.
func TestNoAnswerComesBeforeARealSync(t *testing.T) {
	if testing.Short() {
		t.Skip("it needs strace, and the right to trace")
	}
	const delay = time.Second
	for _, slow := range [][]string{{"north", "south"}, {"north", "witness"}, {"south", "witness"}} {
		t.Run(fmt.Sprint(slow), func(t *testing.T) {
			c := start(t, rig.Options{Lease: 4 * time.Second})
			for _, node := range c.nodes(slow...) {
				c.delaySyncs(node, delay)
			}
			for _, node := range []string{"north-1", "south-1"} {
				began := time.Now()
				answer := c.accept(node, derby)
				if took := time.Since(began); took < delay {
					t.Errorf("%s answered after %v that a bet is durable in %v", node, took, answer.DurableIn)
				}
			}
		})
	}
}

// delaySyncs holds up each fsync and fdatasync of a node, until the test ends.
func (c *cluster) delaySyncs(node string, delay time.Duration) {
	c.t.Helper()
	c.inject(node, "fsync,fdatasync", fmt.Sprint("delay_enter=", delay.Microseconds()))
}

// inject has strace tamper with those system calls of a node, until the test ends.
func (c *cluster) inject(node, calls, how string) {
	c.t.Helper()
	pid := c.pid(node)
	strace := harness.Need(c.t, "strace", "strace")
	harness.Serve(c.t, exec.Command(strace, "-f", "-p", fmt.Sprint(pid), "-e", "trace="+calls, "-e", "inject="+calls+":"+how))
	await(c.t, "strace to hold every thread of "+node, func() error {
		threads, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid))
		for _, thread := range threads {
			if status, _ := os.ReadFile(thread); mentions(string(status), "TracerPid:\t0\n") == nil {
				return fmt.Errorf("%s has no tracer", thread)
			}
		}
		return err
	})
}
