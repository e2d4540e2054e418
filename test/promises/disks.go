package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	smallDisk = 256 << 20
	reserve   = smallDisk / 10 // see docs/operating.md, Disk space
)

// mountSmallDisk needs the mount namespace that a plan with small-disks is given, so the mount ends with the run.
func mountSmallDisk(path string) {
	if err := unix.Mount("tmpfs", path, "tmpfs", 0, fmt.Sprint("size=", smallDisk)); err != nil {
		unplayable("mounting a tmpfs: " + err.Error())
	}
}

func (r *Rig) ballast(node string) string { return filepath.Join(r.hosts.folder(node), "ballast") }

// fill takes a small disk's space, but for some percent of its reserve.
func (r *Rig) fill(node string, percent int) error {
	file, err := os.Create(r.ballast(node))
	if err != nil {
		return err
	}
	defer file.Close()
	var disk unix.Statfs_t
	if err := unix.Fstatfs(int(file.Fd()), &disk); err != nil {
		return err
	}
	for size := int64(disk.Bavail)*disk.Bsize - int64(reserve*percent/100); size > 0; size -= 64 << 10 {
		if err := unix.Fallocate(int(file.Fd()), 0, 0, size); !errors.Is(err, unix.ENOSPC) { // the node writes meanwhile
			return err
		}
	}
	return nil
}

// delaySyncs holds up each of a node's syncs, and returns what ends that. Tracing slows the node's other calls a little too.
func (r *Rig) delaySyncs(node string, delay time.Duration) (undo func(), err error) {
	return r.inject(node, syncCalls, fmt.Sprint("delay_enter=", delay.Microseconds()))
}

const syncCalls = "fsync,fdatasync"

// inject takes some system calls, and what strace is to do to them.
func (r *Rig) inject(node, calls, injection string) (undo func(), err error) {
	pid := r.pid(node)
	if pid == 0 {
		return nil, errors.New("skipped: it is not running")
	}
	ctx, cancel := context.WithCancel(context.Background())
	cmd := exec.CommandContext(ctx, "strace", "-f", "-qq", "-o", os.DevNull, "-p", fmt.Sprint(pid),
		"-e", "trace="+calls, "-e", "inject="+calls+":"+injection)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.WaitDelay = 3 * time.Second
	undo = func() {
		cancel()
		_ = cmd.Wait()
	}
	if cmd.Start() != nil || !within(2*time.Second, func() bool { return traced(pid) || r.pid(node) != pid }) {
		undo()
		return nil, errors.New("skipped: strace is missing, or may not attach")
	}
	return undo, nil
}

// traced says whether every thread of a process is.
func traced(pid int) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid))
	for _, thread := range threads {
		if text, _ := os.ReadFile(thread); strings.Contains(string(text), "TracerPid:\t0\n") {
			return false
		}
	}
	return len(threads) > 0
}

// rot spoils a byte in up to three of a node's files, whether or not it is running, and says where.
func (r *Rig) rot(node string) (where string) {
	paths := append(r.segments(node), r.indexRuns(node)...)
	for range min(len(paths), 1+rand.IntN(3)) {
		where += flipBit(paths[rand.IntN(len(paths))], 0, 1)
	}
	return where
}

// rotIndex spoils so many bytes in every run of a node's index.
func (r *Rig) rotIndex(node string, bytes int) string {
	paths := r.indexRuns(node)
	for _, path := range slices.Repeat(paths, bytes) {
		flipBit(path, 0, 0.9) // damage to its end would be seen on opening it
	}
	return fmt.Sprintf("(%d runs)", len(paths))
}

func (r *Rig) segments(node string) []string {
	paths, _ := filepath.Glob(filepath.Join(r.home(node), "data/shard-log/*"))
	return paths
}

func (r *Rig) indexRuns(node string) []string {
	paths, _ := filepath.Glob(filepath.Join(r.home(node), "data/shard-index/*/*"))
	return paths
}

// flipBit spoils a byte between two fractions of a file's length, and says which.
func flipBit(path string, from, to float64) string {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return ""
	}
	defer file.Close()
	info, err := file.Stat()
	b := make([]byte, 1)
	for try := 0; err == nil && try < 1000; try++ { // a segment's unwritten end is zeros
		at := int64(float64(info.Size()) * (from + rand.Float64()*(to-from)))
		if _, err := file.ReadAt(b, at); err == nil && b[0] != 0 {
			b[0] ^= 1 << rand.IntN(8)
			_, _ = file.WriteAt(b, at)
			return fmt.Sprintf("%s@%d,", path[strings.LastIndex(path, "/shard-")+1:], at)
		}
	}
	return ""
}

// diskStep plays slow-disk, fast-disk, fill and unfill.
func (n *Nemesis) diskStep(p *Played, action string, nodes []int, amount int) (err error) {
	for _, i := range nodes {
		name := n.nodes[i].Name
		one := []int{i}
		if undo := n.tracers[name]; undo != nil && strings.HasSuffix(action, "-disk") {
			undo()
			delete(n.tracers, name)
			n.mark(one, func(s *nodeState) { s.slowDisk = false })
		}
		switch {
		case action == "slow-disk":
			p.Harms |= n.mark(one, func(s *nodeState) { s.slowDisk = true })
			undo, problem := n.delaySyncs(name, time.Duration(amount)*time.Millisecond)
			n.tracers[name] = undo
			n.mark(one, func(s *nodeState) { s.slowDisk = problem == nil })
			err = errors.Join(err, problem)
		case action == "fill" && !n.SmallDisks:
			must(errors.New("fill needs small-disks"))
		case action == "fill":
			p.Harms |= n.mark(one, func(s *nodeState) { s.full = true })
			err = errors.Join(err, n.fill(name, amount))
		case action == "unfill" && n.SmallDisks:
			err = errors.Join(err, os.RemoveAll(n.ballast(name)))
			n.mark(one, func(s *nodeState) { s.full = false })
		}
	}
	return err
}
