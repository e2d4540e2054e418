package rig

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/ops/devdir"
	"github.com/kestrel-odds/homeward/internal/server/config"
)

// TestMain lets the test binary play the supervisor, and a node that only says
// who it is. Thus these tests need no real cluster.
func TestMain(m *testing.M) {
	var err error
	switch append(os.Args, "")[1] {
	case "dev":
		err = playSupervisor(os.Args[2:])
	case "serve":
		err = playNode(os.Args[3], os.Args[5])
	default:
		os.Exit(m.Run())
	}
	if err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
}

func playSupervisor(args []string) error {
	o := Options{mockNodes: true}
	flags := flag.NewFlagSet("dev", flag.ExitOnError)
	flags.StringVar(&o.Dir, "dir", "", "")
	flags.IntVar(&o.Port, "port", 0, "")
	flags.IntVar(&o.Nodes, "nodes", 0, "")
	flags.DurationVar(&o.RTT, "rtt", 0, "")
	flags.DurationVar(&o.WitnessRTT, "witness-rtt", 0, "")
	flags.Parse(args)
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	return Supervise(ctx, o, Events{Waiting: func(Summary) {}, Ready: func(Summary) {}, Exited: func(Exit) {}})
}

func playNode(path, name string) error {
	c, err := config.Load(path)
	if err != nil {
		return err
	}
	id, _ := topology.ParseNode(name)
	self, _ := c.Node(id)
	if err := errors.Join(os.MkdirAll(self.DataDir, 0o700), os.WriteFile(filepath.Join(self.DataDir, "log"), []byte(strings.Repeat(name, 100)), 0o600)); err != nil {
		return err
	}
	return http.ListenAndServe(self.APIListen, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/crash" {
			fmt.Println("out of luck")
			os.Exit(3)
		}
		fmt.Fprint(w, os.Getpid())
	}))
}

type trial struct {
	*testing.T
	*Rig
	dir string
}

func startTrial(t *testing.T, dir string) trial {
	r, err := Start(t.Context(), Options{Dir: dir, Nodes: 1})
	tr := trial{t, r, dir}
	tr.must(err)
	t.Cleanup(func() { r.Close() })
	return tr
}

func (t trial) must(err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (t trial) eventually(what string, happened func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !happened(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// get calls North as a client would, and returns its process id.
func (t trial) get(path string, timeout time.Duration) (int, error) {
	response, err := (&http.Client{Timeout: timeout}).Get(t.Cluster().Nodes[0].URL + path)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return strconv.Atoi(string(body))
}

func (t trial) northPID() (pid int) {
	t.Helper()
	t.eventually("North answers", func() bool { pid, _ = t.get("/", 5*time.Second); return pid != 0 })
	return pid
}

func (t trial) wantSilence() {
	t.Helper()
	if _, err := t.get("/", 100*time.Millisecond); !os.IsTimeout(err) {
		t.Fatalf("got %v, want silence", err)
	}
}

func isGone(pid int) bool {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return true
	}
	stat, err := process.Stat()
	return err != nil || stat.State == "Z"
}

func TestFaultsOnProcesses(test *testing.T) {
	t := startTrial(test, test.TempDir())
	first := t.northPID()
	for _, fault := range [][2]string{{"cut", "north"}, {"slow", "north"}, {"start", "north"}} {
		t.must(t.Fault(fault[0], fault[1]))
		if t.northPID() != first {
			t.Fatalf("%s restarted the node", fault[0])
		}
	}
	t.must(t.Fault("pause", "north-1"))
	t.wantSilence()
	t.must(t.Fault("resume", "north-1"))
	t.northPID()

	before, err := t.Usage()
	t.must(err)
	t.must(t.Fault("kill", "north"))
	t.wantSilence()
	t.wantSilence() // The first call had an old connection, and this one a new.
	t.must(t.Fault("start", "north"))
	if t.northPID() == first || !isGone(first) {
		t.Fatal("the first process lives on")
	}
	after, err := t.Usage()
	if err != nil || after.CPUSeconds < before.CPUSeconds || after.MaxRSSBytes == 0 || after.DiskBytes["south-1"] == 0 {
		t.Errorf("usage went from %+v to %+v, %v", before, after, err)
	}

	t.get("/crash", 5*time.Second)
	var exits []Exit
	t.eventually("the crash is noted", func() bool { exits, _ = t.Exits(); return len(exits) > 0 })
	if len(exits) != 1 || !strings.Contains(exits[0].String(), "north-1 stopped by itself (exit status 3): out of luck") {
		t.Errorf("got %v", exits)
	}
}

func TestFaultsOnDisks(test *testing.T) {
	t := startTrial(test, test.TempDir())
	disk := func() map[string]string {
		contents := make(map[string]string)
		for _, f := range filesUnder(t.Cluster().Nodes[0].DataDir) {
			text, err := os.ReadFile(f.path)
			t.must(err)
			contents[f.path] = string(text)
		}
		return contents
	}
	original := disk()
	if t.Fault("rollback", "north") == nil {
		t.Error("rolled back to no snapshot")
	}
	t.must(t.Fault("snapshot", "north"))
	t.northPID()
	for _, step := range []struct {
		action    string
		same, any bool
	}{{"damage", false, true}, {"wipe", false, false}, {"rollback", true, true}} {
		t.must(t.Fault(step.action, "north"))
		if now := disk(); reflect.DeepEqual(now, original) != step.same || len(now) > 0 != step.any {
			t.Errorf("after %s the disk has %d files", step.action, len(now))
		}
	}
}

func TestAFolderIsReused(test *testing.T) {
	t := startTrial(test, test.TempDir())
	refused := func(o Options, want string) {
		if _, err := Start(t.Context(), o); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	refused(Options{Dir: t.dir}, "already running")
	pid := t.northPID()
	t.must(t.Fault("pause", "north"))
	t.must(t.Close())
	if _, err := os.Stat(filepath.Join(t.dir, devdir.ReadyFile)); !errors.Is(err, os.ErrNotExist) || !isGone(pid) {
		t.Errorf("Close left a node or cluster.json behind: %v", err)
	}
	refused(Options{Dir: t.dir, Nodes: 2}, "made with --nodes 1, not 2")
	if again := startTrial(test, t.dir); !reflect.DeepEqual(again.Cluster(), t.Cluster()) {
		t.Errorf("%+v became %+v", t.Cluster(), again.Cluster())
	}
}

func TestNodesDieWithTheSupervisor(test *testing.T) {
	t := startTrial(test, test.TempDir())
	pid := t.northPID()
	t.supervisor.signal(syscall.SIGKILL)
	t.eventually("North dies", func() bool { return isGone(pid) })
	if err := t.Fault("heal", ""); err == nil || !strings.Contains(err.Error(), "no cluster is running") {
		t.Errorf("got %v", err)
	}
}

func TestOrdersNeedTheSecret(test *testing.T) {
	t := startTrial(test, test.TempDir())
	stranger := *t.Control
	stranger.access.Secret = "guess"
	if stranger.Fault("kill", "north") == nil {
		t.Error("a stranger killed North")
	}
	t.northPID()
}
