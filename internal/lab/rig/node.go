package rig

import (
	"context"
	"os"
	"os/exec"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/lab/relay"
	"github.com/kestrel-odds/homeward/internal/server/config"
)

// A slow node runs for slowRun, is stopped for slowStop, and so on. Each stop
// is just short of a lease, so the node never quite looks dead.
const (
	slowRun  = 20 * time.Millisecond
	slowStop = 180 * time.Millisecond
)

// node is one machine of the cluster. The supervisor's lock guards it.
type node struct {
	config.Node
	command []string
	threads int   // Its share of the machine,
	cores   []int // and where that lies.
	log     string
	power   *relay.Gate
	exits   *exitLog

	process   *child       // The latest run, which may have ended.
	dismissed *atomic.Bool // That run was told to end.
	paused    bool
	endSlow   func()      // Nil unless the node is being slowed.
	earlier   consumption // By the runs before process.
}

func (n *node) running() bool { return n.process != nil && n.process.running() }

// start does nothing to a node that is running.
func (n *node) start() error {
	if n.running() {
		return nil
	}
	n.fullSpeed()
	cmd := exec.Command(n.command[0], n.command[1:]...)
	cmd.Env = append([]string{"GOMAXPROCS=" + strconv.Itoa(n.threads)}, os.Environ()...) // The last setting wins.
	process, err := startChild(cmd, n.log)
	if err != nil {
		return err
	}
	_ = confine(process.pid(), n.cores) // If it cannot be moved, it is only slower. If it has ended, that is reported below.
	dismissed := new(atomic.Bool)
	n.earlier, n.process, n.dismissed, n.paused = n.consumption(), process, dismissed, false
	n.power.Open()
	go func() {
		<-process.exited
		if !dismissed.Load() {
			n.exits.add(Exit{
				Node:      n.ID.String(),
				Status:    process.cmd.ProcessState.String(),
				LastWords: process.lastWords(),
				Log:       n.log,
			})
		}
	}()
	return nil
}

// kill cuts the node's power in the relay first, so nobody sees it go.
func (n *node) kill() error {
	n.power.Shut()
	if n.running() {
		n.dismissed.Store(true)
		n.process.signal(syscall.SIGKILL)
		<-n.process.exited
	}
	n.fullSpeed()
	return nil
}

// stop ends the node in good order.
func (n *node) stop() {
	if n.running() {
		n.dismissed.Store(true)
		n.process.signal(syscall.SIGTERM)
		n.resume()
		n.process.awaitOrKill(time.Now().Add(stopTimeout))
	}
}

func (n *node) pause() error {
	n.fullSpeed()
	n.process.freeze()
	n.paused = true
	return nil
}

// resume ends both a pause and a slowing.
func (n *node) resume() error {
	n.fullSpeed()
	n.process.signal(syscall.SIGCONT)
	n.paused = false
	return nil
}

func (n *node) slow() error {
	n.resume()
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan struct{})
	n.endSlow = func() {
		cancel()
		<-ended
	}
	go func(process *child) {
		defer close(ended)
		for ctx.Err() == nil {
			process.signal(syscall.SIGSTOP)
			pause.For(ctx, slowStop)
			process.signal(syscall.SIGCONT)
			pause.For(ctx, slowRun)
		}
	}(n.process)
	return nil
}

func (n *node) fullSpeed() {
	if n.endSlow != nil {
		n.endSlow()
		n.endSlow = nil
	}
}
