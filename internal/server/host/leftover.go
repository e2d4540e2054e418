package host

import (
	"sync/atomic"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/storage/background"
)

const (
	// givingWay is added to the pause before each step of spare work. A step is a few milliseconds of a core, or some hundred kilobytes.
	givingWay = 100 * time.Millisecond
	// longestGivingWay outlasts a burst. An overload may go on for ever, and the work must still finish.
	longestGivingWay = 10 * time.Second
)

// leftover leaves the machine to bets, while they are strained: the node is short of CPU, and is in a burst or has writes in
// its line. It is the one judge of that for packing, merging, verifying, rebuilding and catching up.
//
// A machine that is merely busy does not count. The sooner such work is done, the more of the cluster meets the next burst.
type leftover struct {
	background.Runner
	givesWay atomic.Bool

	// Only turns touch these.
	owed     time.Duration // How long it has given way, less the time since in which bets have not been strained.
	judgedAt lease.Instant
}

// judge reports whether spare work gives way until the next call.
func (l *leftover) judge(strained bool, now lease.Instant) bool {
	elapsed := now.Since(l.judgedAt)
	if l.judgedAt = now; l.givesWay.Load() {
		l.owed += elapsed
	} else if !strained {
		l.owed = max(l.owed-elapsed, 0)
	}
	l.givesWay.Store(strained && l.owed < longestGivingWay)
	return l.givesWay.Load()
}

// Spare is for background.Spare.
func (l *leftover) Spare() background.Runner { return spareRunner{l} }

type spareRunner struct{ of *leftover }

func (r spareRunner) Run(delay time.Duration, task func()) {
	if r.of.givesWay.Load() {
		delay += givingWay
	}
	r.of.Run(delay, task)
}

// judgeLeftover is called with each new status, which comes often enough.
func (h *Host) judgeLeftover(now lease.Instant) {
	strained := h.events.ShortOfCPU && (node.Bursting(h.node) || h.Line().Waiting > 0)
	node.GiveWay(h.node, h.leftover.judge(strained, now))
}
