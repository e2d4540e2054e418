package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// Hosts runs a cluster that `homeward init` made, as the documents tell an operator to.
// Each node has an address and a folder of its own, apart from the operator's. There is no relay, so no delay and no cuts.
type Hosts struct {
	rig            *Rig
	port, peerPort int
	addresses      map[string]string

	realDisks bool
	disks     sync.RWMutex // see byHand; held for reading by power cuts

	mu      sync.Mutex
	running map[string]*process
}

type process struct {
	*exec.Cmd
	ended  chan struct{}
	killed bool
}

// newHosts runs init, and starts nothing.
func newHosts(r *Rig, s Setup) (*Hosts, error) {
	h := &Hosts{rig: r, realDisks: s.RealDisks, port: freePort(), peerPort: freePort(), addresses: map[string]string{}, running: map[string]*process{}}
	network := fmt.Sprintf("127.%d.%d.", 1+rand.IntN(200), rand.IntN(250))
	args := strings.Fields(fmt.Sprintf("init --dir %s --copies %d --seats %d --shards %d --port %d --peer-port %d",
		r.dir, s.copies(), s.witnesses(), s.PerHome, h.port, h.peerPort))
	if s.Never {
		args = append(args, "--stand-in-after", "never")
	}
	for _, site := range sites {
		founders := s.Nodes
		if site == "witness" {
			founders = s.witnesses()
		}
		for i := range founders + s.Spares {
			name := fmt.Sprint(site, "-", i+1)
			address := fmt.Sprint(network, len(r.nodes)+1)
			h.addresses[name] = address
			r.nodes = append(r.nodes, Node{name, site, fmt.Sprintf("http://%s:%d", address, h.port)})
			if i < founders {
				args = append(args, "--"+site, address)
			}
		}
	}
	if out, err := r.cli(time.Minute, slices.Concat(args, s.accountFlags(), r.storageFlags(s))...); err != nil {
		return nil, errors.New(out)
	}
	for _, node := range r.nodes {
		must(os.MkdirAll(h.folder(node.Name), 0o755))
		if s.SmallDisks {
			mountSmallDisk(h.folder(node.Name))
		}
		if s.RealDisks {
			mountRealDisk(h.folder(node.Name))
		}
	}
	if s.Budget > 0 {
		text := strings.Replace(r.log("cluster/homeward.toml"), `witness_budget = `, fmt.Sprintf(`witness_budget = "%dMiB" # It was `, s.Budget), 1)
		must(os.WriteFile(filepath.Join(r.dir, "homeward.toml"), []byte(text), 0o644))
	}
	return h, os.MkdirAll(filepath.Join(r.dir, "logs"), 0o755)
}

func (h *Hosts) folder(node string) string { return filepath.Join(h.rig.work, "hosts", node) }

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func copyTree(from, to string) error {
	if out, err := exec.Command("cp", "-a", from, to).CombinedOutput(); err != nil {
		return errors.New(string(out))
	}
	return nil
}

// found starts a new cluster, and its ledger.
func (h *Hosts) found() error {
	if err := h.launch(); err != nil {
		return err
	}
	if out, err := h.rig.cli(time.Minute, "found"); err != nil {
		return errors.New("found: " + lastLines(out, 2))
	}
	return nil
}

// launch installs and starts the nodes that init made, with the disks of a restore if there has been one.
func (h *Hosts) launch() error {
	for _, node := range h.rig.nodes {
		if exists(filepath.Join(h.rig.dir, node.Name)) {
			if err := h.install(node.Name); err != nil {
				return err
			}
		}
	}
	return h.fault("start", "all")
}

// install copies homeward.toml and the node's folder from the operator's folder to its host.
func (h *Hosts) install(node string) error {
	h.erase(node)
	defer h.byHand(node)()
	return errors.Join(copyTree(filepath.Join(h.rig.dir, "homeward.toml"), h.folder(node)), copyTree(filepath.Join(h.rig.dir, node), h.folder(node)))
}

// erase stops a node, and erases its folder, as `node remove` asks.
func (h *Hosts) erase(node string) {
	defer h.byHand(node)()
	h.kill(node)
	must(os.RemoveAll(h.rig.home(node)))
}

// byHand keeps power cuts away from an operator's work on a node's folder, until done has synced that.
func (h *Hosts) byHand(node string) (done func()) {
	if !h.realDisks {
		return func() {}
	}
	h.disks.Lock()
	return func() {
		syncDisk(h.folder(node))
		h.disks.Unlock()
	}
}

// add begins `node add`, and returns once that has said what to copy. The result comes when the command ends.
func (h *Hosts) add(ctx context.Context, node string) (ended <-chan error, begun bool) {
	cmd := h.rig.command(ctx, "node", "add", node, "--host", h.addresses[node], "--port", fmt.Sprint(h.port), "--peer-port", fmt.Sprint(h.peerPort))
	out, err := cmd.StdoutPipe()
	must(err)
	cmd.Stderr = cmd.Stdout
	must(cmd.Start())
	spoke := make(chan bool, 1)
	result := make(chan error, 1)
	go func() {
		tell := sync.OnceFunc(func() { spoke <- true })
		defer close(spoke)
		var last string
		for lines := bufio.NewScanner(out); lines.Scan(); {
			if last = lines.Text(); strings.Contains(last, "homeward serve") {
				tell()
			}
		}
		if err := cmd.Wait(); err != nil {
			result <- errors.Join(ctx.Err(), errors.New(last))
		}
		close(result)
	}()
	return result, <-spoke
}

func (h *Hosts) pid(node string) int {
	h.mu.Lock()
	defer h.mu.Unlock()
	if p := h.running[node]; p != nil {
		return p.Process.Pid
	}
	return 0
}

// start does nothing to a node that runs, or is not installed. An exit is logged in dev's words, for Nemesis.exits.
func (h *Hosts) start(node string) {
	h.disks.Lock()
	defer h.disks.Unlock()
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.running[node] != nil || !exists(h.rig.home(node)) {
		return
	}
	log, err := filepath.Rel(h.rig.work, filepath.Join(h.rig.dir, "logs", node+".log"))
	must(err)
	p := &process{Cmd: h.rig.spawn(log, "serve", "--config", filepath.Join(h.folder(node), "homeward.toml"), "--node", node), ended: make(chan struct{})}
	h.running[node] = p
	go func() {
		defer close(p.ended)
		_ = p.Wait()
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.running, node)
		if !p.killed {
			note := fmt.Sprintf("%s stopped by itself (%v)\n", node, p.ProcessState)
			must(os.WriteFile(filepath.Join(h.rig.work, "dev.log"), []byte(h.rig.log("dev.log")+note), 0o644))
		}
	}()
}

func (h *Hosts) signal(node string, signal syscall.Signal) *process {
	h.mu.Lock()
	defer h.mu.Unlock()
	p := h.running[node]
	if p != nil {
		p.killed = p.killed || signal == syscall.SIGKILL
		_ = p.Process.Signal(signal)
	}
	return p
}

func (h *Hosts) kill(node string) {
	if p := h.signal(node, syscall.SIGKILL); p != nil {
		<-p.ended
	}
}

// fault does what `homeward fault` does for dev, as far as that needs no relay.
func (h *Hosts) fault(action, target string) (err error) {
	for _, i := range h.rig.named(target) {
		node := h.rig.nodes[i].Name
		data := filepath.Join(h.rig.home(node), "data")
		snapshot := h.folder(node) + ".snapshot"
		switch action {
		case "start":
			h.start(node)
		case "kill":
			h.kill(node)
		case "pause":
			h.signal(node, syscall.SIGSTOP)
		case "resume":
			h.signal(node, syscall.SIGCONT)
		case "wipe":
			h.kill(node)
			done := h.byHand(node)
			err = errors.Join(err, os.RemoveAll(data))
			done()
		case "snapshot":
			h.signal(node, syscall.SIGSTOP)
			time.Sleep(20 * time.Millisecond) // for its threads to stop
			err = errors.Join(err, os.RemoveAll(snapshot), copyTree(data, snapshot))
			h.signal(node, syscall.SIGCONT)
		case "rollback":
			h.kill(node)
			done := h.byHand(node)
			err = errors.Join(err, os.RemoveAll(data), copyTree(snapshot, data))
			done()
		case "heal":
		default:
			must(fmt.Errorf("%s needs a cluster from dev", action))
		}
	}
	return err
}
