package rig

import (
	"os"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// Usage is what the nodes have consumed since the cluster started.
// Where there is no /proc, only ended processes count. A node
// that `homeward node restart` restarted keeps its process, and its CPU time, but
// /proc forgets how large it was before.
type Usage struct {
	CPUSeconds  float64          // Of all nodes together, dead ones included.
	MaxRSSBytes int64            // The highest that any one process reached.
	RSSBytes    int64            // The largest process now.
	ReadBytes   int64            // Fetched from the disk, by the processes that are running.
	DiskBytes   map[string]int64 // The length of each node's files, by its name.

	NodeCPUSeconds map[string]float64 // The parts of CPUSeconds, by name.

	// These share the machine with the nodes, and are in none of the figures above.
	RelayCPUSeconds   float64
	CallerCPUSeconds  float64 // Of the process that asks.
	CallerMaxRSSBytes int64
}

// WithCaller fills in the figures of this process.
func (u Usage) WithCaller() Usage {
	own := liveConsumption(os.Getpid())
	u.CallerCPUSeconds, u.CallerMaxRSSBytes = own.cpu.Seconds(), own.maxRSS
	return u
}

func (s *supervisor) usage() Usage {
	s.mu.Lock()
	defer s.mu.Unlock()
	var total consumption
	disks, cpu := make(map[string]int64), make(map[string]float64)
	for id, n := range s.nodes {
		own := n.consumption()
		total, cpu[id.String()] = total.plus(own), own.cpu.Seconds()
		var size int64
		for _, f := range filesUnder(n.DataDir) {
			size += f.size
		}
		disks[id.String()] = size
	}
	return Usage{
		CPUSeconds: total.cpu.Seconds(), MaxRSSBytes: total.maxRSS, RSSBytes: total.rss, ReadBytes: total.read, DiskBytes: disks,
		NodeCPUSeconds: cpu, RelayCPUSeconds: liveConsumption(os.Getpid()).cpu.Seconds(),
	}
}

type consumption struct {
	cpu       time.Duration
	maxRSS    int64
	rss, read int64 // Only of a running process.
}

func (a consumption) plus(b consumption) consumption {
	return consumption{a.cpu + b.cpu, max(a.maxRSS, b.maxRSS), max(a.rss, b.rss), a.read + b.read}
}

// consumption covers all the runs of the node.
func (n *node) consumption() consumption {
	if n.process == nil {
		return consumption{}
	}
	// Read first, and check after: the process may end in between.
	if live := liveConsumption(n.process.pid()); n.process.running() {
		return n.earlier.plus(live)
	}
	state := n.process.cmd.ProcessState
	return n.earlier.plus(consumption{
		cpu:    state.UserTime() + state.SystemTime(),
		maxRSS: int64(state.SysUsage().(*syscall.Rusage).Maxrss) * maxRSSUnit,
	})
}

func liveConsumption(pid int) (c consumption) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return c
	}
	if stat, err := process.Stat(); err == nil {
		c.cpu = time.Duration(stat.CPUTime() * float64(time.Second))
	}
	if status, err := process.NewStatus(); err == nil {
		c.maxRSS, c.rss = int64(status.VmHWM), int64(status.VmRSS)
	}
	if io, err := process.IO(); err == nil {
		c.read = int64(io.ReadBytes)
	}
	return c
}

// hasRunningThread reports whether any thread is neither stopped nor dead.
func hasRunningThread(pid int) bool {
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		if stat, err := thread.Stat(); err == nil && (stat.State == "R" || stat.State == "S" || stat.State == "D") {
			return true
		}
	}
	return false
}
