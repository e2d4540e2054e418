package main

import (
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Go reads both clocks through one pointer, runtime.vdsoClockgettimeSym. To give a running node wrong clocks, that is pointed at
// falseClock, which is written over the section headers in the node's memory. The program on disk is left alone.
var falseClock = []byte{
	0x53, 0x55, 0x41, 0x54, // push rbx, rbp, r12
	0x89, 0xfb, 0x48, 0x89, 0xf5, // ebx = which clock; rbp = the timespec
	0x4c, 0x8b, 0x25, 0x78, 0, 0, 0, // again: r12 = Version
	0x89, 0xdf, 0x48, 0x89, 0xee, 0xff, 0x15, 0x65, 0, 0, 0, // Real(ebx, rbp)
	0x48, 0x69, 0x45, 0, 0, 0xca, 0x9a, 0x3b, 0x48, 0x03, 0x45, 0x08, // rax = the timespec, in nanoseconds
	0x48, 0x8d, 0x0d, 0x62, 0, 0, 0, 0x6b, 0xd3, 0x18, 0x48, 0x01, 0xd1, // rcx = &Dials[ebx]
	0x48, 0x2b, 0x01, 0x48, 0x0f, 0xaf, 0x41, 0x08, 0x48, 0xc1, 0xf8, 0x0a, 0x48, 0x03, 0x41, 0x10, // rax = rcx.reads(rax)
	0x4c, 0x3b, 0x25, 0x3d, 0, 0, 0, 0x75, 0xbc, // if Version has changed, again
	0x31, 0xd2, 0xb9, 0, 0xca, 0x9a, 0x3b, 0x48, 0xf7, 0xf1, 0x48, 0x89, 0x45, 0, 0x48, 0x89, 0x55, 0x08, // the timespec = rax
	0x31, 0xc0, 0x41, 0x5c, 0x5d, 0x5b, 0xc3, // pop, and return 0
}

// clockPage is falseClock and its data, as they lie in memory.
type clockPage struct {
	Code          [128]byte
	Real, Version uint64
	Dials         [2]dial // CLOCK_REALTIME and CLOCK_MONOTONIC
}

// dial is a clock that read Base at the true time Since, and runs at Rate 1,024ths of the true rate.
type dial struct{ Since, Rate, Base int64 }

const trueRate = 1024

func (d dial) reads(at int64) int64 { return d.Base + (at-d.Since)*d.Rate>>10 }

// clockPlaces gives the addresses of Go's pointer, and of room for a clockPage.
func clockPlaces(program string) (pointer, page int64, err error) {
	file, err := elf.Open(program)
	if err != nil {
		return 0, 0, err
	}
	defer file.Close()
	symbols, _ := file.Symbols()
	i := slices.IndexFunc(symbols, func(s elf.Symbol) bool { return s.Name == "runtime.vdsoClockgettimeSym" })
	text := slices.IndexFunc(file.Progs, func(p *elf.Prog) bool { return p.Type == elf.PT_LOAD && p.Off == 0 && p.Flags&elf.PF_X != 0 })
	if i < 0 || text < 0 || file.Type != elf.ET_EXEC || runtime.GOARCH != "amd64" {
		return 0, 0, errors.New("wrong clocks need amd64, and a program that has its symbols")
	}
	return int64(symbols[i].Value), int64(file.Progs[text].Vaddr) + 0x400, nil
}

// stopped says whether every thread of a process is.
func stopped(pid int) bool {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	return !slices.ContainsFunc(threads, func(thread os.DirEntry) bool {
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%s/stat", pid, thread.Name()))
		return strings.Contains(string(text), ") R ") || strings.Contains(string(text), ") S ")
	})
}

// setClocks edits a node's clocks, until it next starts. Each dial that edit is given has Since set to now. The node is stopped for a moment.
func (r *Rig) setClocks(node string, edit func(wall, monotonic *dial)) error {
	pid := r.pid(node)
	if pid == 0 {
		return errors.New("skipped: it is not running")
	}
	if r.clockPointer == 0 {
		var err error
		if r.clockPointer, r.clockPage, err = clockPlaces(r.program); err != nil {
			r.stop()
			unplayable(err.Error())
		}
	}
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", pid), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer memory.Close()
	if !stopped(pid) || !r.paused(pid) {
		_ = syscall.Kill(pid, syscall.SIGSTOP)
		defer func() { _ = syscall.Kill(pid, syscall.SIGCONT) }()
		for try := 0; try < 1000 && !stopped(pid); try++ {
			time.Sleep(200 * time.Microsecond)
		}
	}
	read := func(at int64, into any) error {
		bytes := make([]byte, binary.Size(into))
		_, err := memory.ReadAt(bytes, at)
		_, _ = binary.Decode(bytes, binary.LittleEndian, into)
		return err
	}
	write := func(at int64, value any) error {
		bytes, _ := binary.Append(nil, binary.LittleEndian, value)
		_, err := memory.WriteAt(bytes, at)
		return err
	}
	var pointer int64
	var page clockPage
	if err := errors.Join(read(r.clockPointer, &pointer), read(r.clockPage, &page)); err != nil || pointer == 0 {
		return errors.Join(errors.New("skipped: its clocks cannot be found"), err)
	}
	for id := range page.Dials {
		var now unix.Timespec
		must(unix.ClockGettime(int32(id), &now))
		if pointer != r.clockPage {
			page.Dials[id] = dial{now.Nano(), trueRate, now.Nano()}
		}
		page.Dials[id] = dial{now.Nano(), page.Dials[id].Rate, page.Dials[id].reads(now.Nano())}
	}
	if pointer != r.clockPage {
		copy(page.Code[:], falseClock)
		page.Real = uint64(pointer)
	}
	page.Version++
	edit(&page.Dials[unix.CLOCK_REALTIME], &page.Dials[unix.CLOCK_MONOTONIC])
	if err := write(r.clockPage, &page); err != nil {
		return err
	}
	return write(r.clockPointer, r.clockPage)
}

func (r *Rig) paused(pid int) bool {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	return strings.Contains(string(text), ") T ")
}

// clockStep plays clock, clock-rate and true-clock.
func (n *Nemesis) clockStep(p *Played, action string, nodes []int, amount int64) (err error) {
	nodes = n.only(nodes, func(s nodeState) bool { return !s.dead && (s.wrongTime || action != "true-clock") })
	if action != "true-clock" {
		p.Harms = n.mark(nodes, func(s *nodeState) {
			s.wrongTime = true
			s.wrongRate = s.wrongRate || action == "clock-rate" && amount != 100
		})
		n.WrongClocks = true
	}
	for _, i := range nodes {
		err = errors.Join(err, n.setClocks(n.nodes[i].Name, func(wall, monotonic *dial) {
			switch action {
			case "clock":
				wall.Base = wall.Since + amount*int64(time.Millisecond)
			case "clock-rate":
				wall.Rate = amount * trueRate / 100
				monotonic.Rate = wall.Rate
			case "true-clock":
				*wall = dial{wall.Since, trueRate, wall.Since}
				monotonic.Rate = trueRate
			}
		}))
	}
	if action == "true-clock" {
		n.mark(nodes, (*nodeState).setRight)
	} else if action == "clock-rate" && amount == 100 {
		n.mark(nodes, func(s *nodeState) { s.wrongRate = false })
	}
	return err
}

func (s *nodeState) setRight() {
	if s.wrongTime {
		s.trueSince = time.Now()
	}
	s.wrongTime = false
	s.wrongRate = false
}
