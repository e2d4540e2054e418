package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sys/unix"
)

const (
	ext4Shutdown = 0x8004587d // EXT4_IOC_SHUTDOWN
	noLogFlush   = 2
	loopMajor    = 7
)

// mountRealDisk gives a folder an ext4 of its own, in a file beside it. It needs the mount namespace that a plan with real-disks is given.
func mountRealDisk(path string) {
	out, err := exec.Command("mkfs.ext4", "-q", "-E", "lazy_itable_init=1,lazy_journal_init=1,nodiscard", path+".img", "2G").CombinedOutput()
	if err == nil {
		err = plugIn(path)
	}
	if err != nil {
		unplayable(fmt.Sprintf("making an ext4 on a loop device: %v %s", err, lastLines(string(out), 1)))
	}
}

// plugIn turns off what ext4 does unasked for programs that forget to sync.
func plugIn(path string) error {
	if out, err := exec.Command("mount", "-o", "loop,noinit_itable,noauto_da_alloc,commit=300", path+".img", path).CombinedOutput(); err != nil {
		return errors.New(string(out))
	}
	return nil
}

// losePower drops all that has not been synced on a disk from mountRealDisk, and mounts it again. Nothing may have it open.
func losePower(path string) error {
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	var own, parent unix.Stat_t
	err = errors.Join(unix.Fstat(fd, &own), unix.Stat(path+"/..", &parent))
	if err == nil && (own.Dev == parent.Dev || unix.Major(own.Dev) != loopMajor) { // to go on would shut down the machine's own disk
		err = fmt.Errorf("%s has no disk of its own", path)
	}
	probe := path + "/never-synced"
	if err == nil {
		err = os.WriteFile(probe, []byte("x"), 0o644)
	}
	if err == nil {
		err = unix.IoctlSetPointerInt(fd, ext4Shutdown, noLogFlush)
	}
	if err = errors.Join(err, unix.Close(fd)); err != nil {
		return err
	}
	if !within(10*time.Second, func() bool { err = unix.Unmount(path, 0); return err == nil }) {
		return err
	}
	if err := plugIn(path); err != nil {
		return err
	}
	if text, _ := os.ReadFile(probe); len(text) > 0 {
		fmt.Println("A write that was never synced outlived the power cut of", path)
	}
	return os.RemoveAll(probe)
}

// syncDisk is the operator's `sync`, after work by hand on a node's folder.
func syncDisk(path string) {
	folder, err := os.Open(path)
	must(err)
	defer folder.Close()
	must(unix.Syncfs(int(folder.Fd())))
}

// unplug is for nodes that have been killed.
func (h *Hosts) unplug(nodes []int) {
	var each []func()
	for _, i := range nodes {
		each = append(each, func() {
			node := h.rig.nodes[i].Name
			h.disks.RLock()
			defer h.disks.RUnlock()
			h.kill(node)
			must(losePower(h.folder(node)))
		})
	}
	together(each...)
}

// failSyncs makes syncs return EIO without being made: every one, or only each thread's first. The model takes the nodes for dead until they are started.
func (n *Nemesis) failSyncs(p *Played, nodes []int, once bool) (err error) {
	injection := "error=EIO"
	if once {
		injection += ":when=1"
	}
	for _, i := range n.only(nodes, func(s nodeState) bool { return !s.dead && !s.paused && !s.slowDisk }) {
		p.Harms |= n.mark([]int{i}, func(s *nodeState) { die(s); s.termed = true })
		undo, problem := n.inject(n.nodes[i].Name, syncCalls, injection)
		if problem == nil {
			n.tracers[n.nodes[i].Name] = undo
		}
		err = errors.Join(err, problem)
	}
	return err
}
