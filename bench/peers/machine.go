package peers

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/kestrel-odds/homeward/internal/lab/relay"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
)

const (
	anyPort      = "127.0.0.1:0"
	startTimeout = time.Minute
	stopTimeout  = 20 * time.Second
)

// delays are those of a drill.
var delays = rig.Defaults()

// machine is the folder, the relay and the processes of one run.
type machine struct {
	dir     string
	relay   *relay.Relay
	user    *syscall.Credential // Nil for this process's own.
	servers []*exec.Cmd
	rig     *rig.Rig // If a Homeward cluster is part of the peer.
}

func newMachine(parent string) (*machine, error) {
	dir, err := os.MkdirTemp(parent, "homeward-peer-")
	if err != nil {
		return nil, err
	}
	return &machine{dir: dir, relay: relay.New()}, nil
}

func (m *machine) path(name string) string { return filepath.Join(m.dir, name) }

// dropRootTo hands the folder and all later programs to a user, if this process is root's.
func (m *machine) dropRootTo(name string) error {
	if os.Geteuid() != 0 {
		return nil
	}
	u, err := user.Lookup(name)
	if err != nil {
		return fmt.Errorf("%w: run the benchmark as a user other than root", err)
	}
	uid, _ := strconv.Atoi(u.Uid)
	gid, _ := strconv.Atoi(u.Gid)
	m.user = &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
	return os.Chown(m.dir, uid, gid)
}

func (m *machine) command(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Dir, cmd.SysProcAttr = m.dir, &syscall.SysProcAttr{Credential: m.user}
	return cmd
}

// do runs a program to its end.
func (m *machine) do(ctx context.Context, program string, args ...string) error {
	if output, err := m.command(ctx, program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, output)
	}
	return nil
}

// serve starts a program that runs until stop.
func (m *machine) serve(name, program string, args ...string) error {
	log, err := os.Create(m.path(name + ".log"))
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := m.command(context.Background(), program, args...)
	cmd.Stdout, cmd.Stderr = log, log
	if err := cmd.Start(); err != nil {
		return err
	}
	m.servers = append(m.servers, cmd)
	return nil
}

// stop uses SIGQUIT, at which both peers end at once, and PostgreSQL takes its children along.
func (m *machine) stop() {
	for _, cmd := range m.servers {
		cmd.Process.Signal(syscall.SIGQUIT)
		overdue := time.AfterFunc(stopTimeout, func() { cmd.Process.Kill() })
		cmd.Wait()
		overdue.Stop()
	}
	m.relay.Close()
}

// cpuSeconds covers the servers and their children, living or ended.
func (m *machine) cpuSeconds() (sum float64) {
	const ticksPerSecond = 100
	if m.rig != nil {
		usage, _ := m.rig.Usage()
		sum = usage.CPUSeconds
	}
	all, _ := procfs.AllProcs()
	for _, p := range all {
		stat, err := p.Stat()
		ours := func(cmd *exec.Cmd) bool { return cmd.Process.Pid == stat.PID || cmd.Process.Pid == stat.PPID }
		if err == nil && slices.ContainsFunc(m.servers, ours) {
			sum += stat.CPUTime() + float64(stat.CUTime+stat.CSTime)/ticksPerSecond
		}
	}
	return sum
}

// behindRelay returns an address that leads to the target, a round trip away.
func (m *machine) behindRelay(target string, rtt time.Duration) (string, error) {
	listener, err := net.Listen("tcp", anyPort)
	if err != nil {
		return "", err
	}
	m.relay.Serve(listener, relay.Route{Target: target, Delay: rtt / 2})
	return listener.Addr().String(), nil
}

// freeAddresses returns distinct ports of the loopback that were free just now.
func freeAddresses(n int) (addresses []string, err error) {
	for range n {
		listener, err := net.Listen("tcp", anyPort)
		if err != nil {
			return nil, err
		}
		defer listener.Close()
		addresses = append(addresses, listener.Addr().String())
	}
	return addresses, nil
}

// await repeats an attempt until it succeeds.
func await(ctx context.Context, what string, attempt func(context.Context) error) error {
	for deadline := time.Now().Add(startTimeout); ; time.Sleep(100 * time.Millisecond) {
		bounded, cancel := context.WithTimeout(ctx, 5*time.Second)
		err := attempt(bounded)
		cancel()
		if err == nil {
			return nil
		}
		if ctx.Err() != nil || time.Now().After(deadline) {
			return fmt.Errorf("wait for %s: %w", what, err)
		}
	}
}
