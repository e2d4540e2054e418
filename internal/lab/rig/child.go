package rig

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"time"
)

// child is one run of a program.
type child struct {
	cmd      *exec.Cmd
	log      string
	logStart int64         // Where this run's output begins.
	exited   chan struct{} // Once it is closed, cmd.ProcessState is set.
}

// startChild runs cmd, and appends its output to the file log.
func startChild(cmd *exec.Cmd, log string) (*child, error) {
	if err := os.MkdirAll(filepath.Dir(log), 0o755); err != nil {
		return nil, err
	}
	output, err := os.OpenFile(log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer output.Close()
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = output, output, childAttributes()
	c := &child{cmd: cmd, log: log, exited: make(chan struct{})}
	if c.logStart, err = output.Seek(0, io.SeekEnd); err != nil {
		return nil, err
	}
	started := make(chan error)
	go func() {
		// Linux takes the parent to be the thread that forked, so keep it alive.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := cmd.Start()
		started <- err
		if err == nil {
			cmd.Wait()
			close(c.exited)
		}
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("run %s: %w", cmd.Path, err)
	}
	return c, nil
}

func (c *child) pid() int { return c.cmd.Process.Pid }

func (c *child) running() bool {
	select {
	case <-c.exited:
		return false
	default:
		return true
	}
}

// signal does nothing to a child that has already ended.
func (c *child) signal(sig syscall.Signal) { c.cmd.Process.Signal(sig) }

// freeze returns once every thread has stopped. One that is inside a sync
// finishes it first.
func (c *child) freeze() {
	c.signal(syscall.SIGSTOP)
	for c.running() && hasRunningThread(c.pid()) {
		time.Sleep(200 * time.Microsecond)
	}
}

func (c *child) awaitOrKill(deadline time.Time) {
	select {
	case <-c.exited:
	case <-time.After(time.Until(deadline)):
		c.signal(syscall.SIGKILL)
		<-c.exited
	}
}

// lastWords returns the line of the child's output that best explains its end.
func (c *child) lastWords() string {
	const tail = 256 << 10 // Room for a panic's stacks.
	f, err := os.Open(c.log)
	if err != nil {
		return err.Error()
	}
	defer f.Close()
	end, _ := f.Seek(0, io.SeekEnd)
	text, _ := io.ReadAll(io.NewSectionReader(f, max(c.logStart, end-tail), tail))
	last := "it printed nothing"
	for line := range bytes.Lines(bytes.TrimSpace(text)) {
		last = string(bytes.TrimSpace(line))
		if strings.HasPrefix(last, "panic: ") || strings.HasPrefix(last, "fatal error: ") {
			break
		}
	}
	return last
}
