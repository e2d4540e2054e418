package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Rig is a cluster in a folder of its own, run by `homeward dev` or by Hosts. Its children die with this process.
type Rig struct {
	program, work, dir string
	dev                *exec.Cmd
	hosts              *Hosts
	wire               *Wire
	nodes              []Node // the spares too
	spinners           []*exec.Cmd
	cores              []int

	clockPointer, clockPage int64 // see clockPlaces

	// The worst since they were last taken: how late this process ran, how long dev (which carries every byte) took to answer, and a sync.
	lags [3]atomic.Uint32
}

func (r *Rig) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, r.program, args...)
	cmd.Dir, cmd.SysProcAttr, cmd.WaitDelay = r.work, &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}, time.Second
	cmd.Env = append(slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "HOMEWARD") }), "HOMEWARD_DIR="+r.dir)
	return cmd
}

// cli runs a command to its end or its limit, and returns all that it printed.
func (r *Rig) cli(limit time.Duration, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	out, err := r.command(ctx, args...).CombinedOutput()
	if ctx.Err() != nil {
		err = ctx.Err()
	}
	return strings.TrimSpace(string(out)), err
}

// output is cli without standard error.
func (r *Rig) output(limit time.Duration, args ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	return r.command(ctx, args...).Output()
}

func (r *Rig) spawn(log string, args ...string) *exec.Cmd {
	out, err := os.OpenFile(filepath.Join(r.work, log), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	must(err)
	defer out.Close()
	cmd := r.command(context.Background(), args...)
	cmd.Stdout, cmd.Stderr = out, out
	must(cmd.Start())
	return cmd
}

func (r *Rig) log(name string) string {
	text, _ := os.ReadFile(filepath.Join(r.work, name))
	return string(text)
}

func startRig(program, work string, s Setup) (*Rig, error) {
	r := &Rig{program: program, work: work, dir: filepath.Join(work, "cluster"), cores: allowedCores()}
	if s.Init {
		if s.Lossy {
			network("ip link set lo up")
		}
		var err error
		if r.hosts, err = newHosts(r, s); err != nil {
			return nil, err
		}
		if s.Lossy {
			r.wire = newWire(r.hosts.peerPort)
		}
		if err := r.hosts.found(); err != nil {
			return nil, err
		}
		if !r.serves(time.Minute) {
			return nil, errors.New("the cluster did not start")
		}
		return r, r.gauge()
	}
	args := strings.Fields(fmt.Sprintf("dev --port 0 --nodes %d --copies %d --witnesses %d --spares %d --shards %d", s.Nodes, s.copies(), s.witnesses()+count(s.SecondWitness), s.Spares, s.PerHome))
	if s.Never {
		args = append(args, "--stand-in-after", "never")
	}
	if s.RTT > 0 {
		args = append(args, fmt.Sprintf("--rtt=%dms", s.RTT))
	}
	if s.WitnessRTT > 0 {
		args = append(args, fmt.Sprintf("--witness-rtt=%dms", s.WitnessRTT))
	}
	if s.TLS {
		args = append(args, "--tls")
	}
	r.dev = r.spawn("dev.log", slices.Concat(args, s.accountFlags(), r.storageFlags(s))...)
	for began := time.Now(); !strings.Contains(r.log("dev.log"), "Ctrl-C"); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			r.stop()
			return nil, errors.New("dev did not start: " + r.log("dev.log"))
		}
	}
	for _, m := range regexp.MustCompile(`(?m)^\s+((north|south|witness)-\d+)\s+(http\S+)`).FindAllStringSubmatch(r.log("dev.log"), -1) {
		r.nodes = append(r.nodes, Node{m[1], m[2], m[3]})
	}
	return r, r.gauge()
}

func end(cmd *exec.Cmd, signal syscall.Signal) {
	_ = cmd.Process.Signal(signal)
	force := time.AfterFunc(20*time.Second, func() { _ = cmd.Process.Kill() })
	_ = cmd.Wait()
	force.Stop()
}

func (r *Rig) stop() {
	r.spin(0, nil)
	if r.hosts != nil {
		must(r.fault("kill", "all"))
		return
	}
	end(r.dev, syscall.SIGTERM)
}

// within waits for something to be so, and reports whether it came about in time.
func within(limit time.Duration, so func() bool) bool {
	for deadline := time.Now().Add(limit); !so(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// serves waits for status to say that every shard takes bets.
func (r *Rig) serves(limit time.Duration) bool {
	return within(limit, func() bool {
		_, err := r.cli(20*time.Second, "status")
		return err == nil
	})
}

// owned waits for every shard to have an owner. That is as far as a halted cluster gets.
func (r *Rig) owned(limit time.Duration) bool {
	return within(limit, func() bool {
		shards := r.report().Shards
		return len(shards) > 0 && !slices.ContainsFunc(shards, func(s ShardReport) bool { return s.Owner == "" || s.Waiting != "" })
	})
}

// Report is a part of what `homeward status --json` prints.
type Report struct {
	Shards []ShardReport
	Stores []struct {
		Region       string
		WholeThrough time.Time `json:"whole_through"`
	}
	Diagnosis struct {
		Remedy struct {
			Action string
			Nodes  []string
		}
	}
}

// ShardReport is one of its shards.
type ShardReport struct{ Owner, Waiting string }

func (r *Rig) report() (report Report) {
	out, _ := r.output(20*time.Second, "status", "--json") // It is printed whatever the exit status.
	_ = json.Unmarshal(out, &report)
	return report
}

// tokens reads the generation's first token from cluster.json, and the operator's from beside it.
func (r *Rig) tokens() (admin, operator string) {
	text, err := os.ReadFile(filepath.Join(r.dir, "cluster.json"))
	must(err)
	var file struct{ Token string }
	must(json.Unmarshal(text, &file))
	text, err = os.ReadFile(filepath.Join(r.dir, "cluster.operator-token"))
	must(err)
	return file.Token, strings.TrimSpace(string(text))
}

// named gives the nodes that a site, a node or "all" stands for.
func (r *Rig) named(target string) (found []int) {
	for i, node := range r.nodes {
		if target == "all" || node.Name == target || node.Site == target {
			found = append(found, i)
		}
	}
	return found
}

// home is the folder with a node's data and credentials.
func (r *Rig) home(node string) string {
	if r.hosts != nil {
		return filepath.Join(r.hosts.folder(node), node)
	}
	return filepath.Join(r.dir, node)
}

// fault takes the arguments of `homeward fault`.
func (r *Rig) fault(words ...string) error {
	if r.hosts != nil {
		return r.hosts.fault(words[0], append(words, "all")[1])
	}
	if out, err := r.cli(time.Minute, append([]string{"fault"}, words...)...); err != nil {
		return errors.New(out)
	}
	return nil
}

// pinRelay confines dev, if there is one.
func (r *Rig) pinRelay(cores []int) {
	if r.dev != nil {
		pin(r.dev.Process.Pid, cores)
	}
}

// installProgram puts a release in place, by a rename as docs/changes.md asks.
func installProgram(from, to string) error {
	return errors.Join(copyTree(from, to+".new"), os.Rename(to+".new", to))
}

// gauge keeps measuring the three things that are the rig's, and not Homeward's.
func (r *Rig) gauge() error {
	var control struct{ URL string }
	if err := json.Unmarshal([]byte(r.log("cluster/control.json")), &control); err != nil && r.dev != nil {
		return err
	}
	file, err := os.Create(filepath.Join(r.work, "sync-probe"))
	if err != nil {
		return err
	}
	client := &http.Client{Timeout: 2 * time.Second}
	for i, probe := range []func(){
		func() { time.Sleep(time.Millisecond) },
		func() {
			if response, err := client.Head(control.URL); err == nil { // it is refused, which takes as long
				response.Body.Close()
			}
		},
		func() { _, _ = file.WriteAt([]byte{1}, 0); _ = file.Sync() },
	} {
		go func() {
			for {
				began := time.Now()
				time.Sleep(50 * time.Millisecond)
				probe()
				r.lags[i].Store(max(r.lags[i].Load(), uint32(ticks(time.Since(began)-50*time.Millisecond))))
			}
		}()
	}
	return nil
}

// pid is 0 if the node is not running.
func (r *Rig) pid(node string) int {
	if r.hosts != nil {
		return r.hosts.pid(node)
	}
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", r.dev.Process.Pid))
	var pids []string
	for _, list := range lists {
		text, _ := os.ReadFile(list)
		pids = append(pids, strings.Fields(string(text))...)
	}
	if len(lists) == 0 { // a kernel without that file
		pids, _ = filepath.Glob("/proc/[0-9]*")
	}
	for _, pid := range pids {
		pid = filepath.Base(pid)
		line, _ := os.ReadFile("/proc/" + pid + "/cmdline")
		if bytes.Contains(line, []byte(r.dir+"/")) && bytes.Contains(line, []byte("--node\x00"+node+"\x00")) {
			n, _ := strconv.Atoi(pid)
			return n
		}
	}
	return 0
}

func allowedCores() (cores []int) {
	var set unix.CPUSet
	must(unix.SchedGetaffinity(0, &set))
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// pin confines every thread of a process to some cores.
func pin(pid int, cores []int) {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	for range 2 { // a thread may be born meanwhile
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		for _, thread := range threads {
			if id, err := strconv.Atoi(thread.Name()); err == nil && pid != 0 {
				_ = unix.SchedSetaffinity(id, &set)
			}
		}
	}
}

// spin keeps so many busy loops running on some cores.
func (r *Rig) spin(count int, cores []int) {
	for _, cmd := range r.spinners {
		end(cmd, syscall.SIGKILL)
	}
	r.spinners = nil
	self, err := os.Executable()
	must(err)
	for range count {
		cmd := exec.Command(self, "spin")
		cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		must(cmd.Start())
		pin(cmd.Process.Pid, cores)
		r.spinners = append(r.spinners, cmd)
	}
}
