package e2e

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/test/harness"
)

// fleet is a cluster that is made and grown as docs/changes.md says: by init and node add --host.
// Each node keeps the homeward.toml that it was first given. That is the difference from `homeward dev`,
// whose nodes find every spare in their own file, and so never depend on the registry for an address.
type fleet struct {
	t   *testing.T
	dir string
	// asFounded is a copy of dir from before any change, with no disk in it.
	asFounded string
	subnet    string
	ports     string   // Flags for init.
	stderr    *os.File // If set, nodes that start write there, and not to their logs.
	running   map[string]*exec.Cmd
	markets   map[topology.ShardID]string // One in each shard.
}

func foundFleet(t *testing.T, perRegion, shards int) *fleet {
	if testing.Short() {
		t.Skip("it founds and changes a cluster of real processes")
	}
	t.Parallel()
	f := &fleet{t: t, dir: filepath.Join(t.TempDir(), "cluster"), subnet: fmt.Sprintf("127.%d.", 10+rand.IntN(240)), running: map[string]*exec.Cmd{}}
	_, api, _ := net.SplitHostPort(harness.FreeAddress(t))
	_, peer, _ := net.SplitHostPort(harness.FreeAddress(t))
	f.ports = fmt.Sprintf(" --port %s --peer-port %s", api, peer)
	names, hosts := []string{"witness-1"}, map[string][]string{}
	for _, region := range []string{"north", "south"} {
		for i := range perRegion {
			name := fmt.Sprint(region, "-", i+1)
			names, hosts[region] = append(names, name), append(hosts[region], f.host(name))
		}
	}
	f.operate(fmt.Sprintf("init --shards %d --lease 1s --north %s --south %s --witness %s%s", shards,
		strings.Join(hosts["north"], ","), strings.Join(hosts["south"], ","), f.host("witness-1"), f.ports))
	f.asFounded = filepath.Join(t.TempDir(), "cluster")
	harness.Run(t, exec.Command("cp", "-R", f.dir, f.asFounded))
	t.Cleanup(func() {
		for name := range f.running {
			f.kill(name)
		}
	})
	f.start(names...)
	f.operate("found")
	harness.Run(t, exec.Command("cp", filepath.Join(f.dir, bootstrap.ClientFile), f.asFounded))
	f.awaitStatus(fmt.Sprintf("and %d have every copy", 2*shards))
	f.markets = map[topology.ShardID]string{}
	for i := 0; len(f.markets) < 2*shards; i++ {
		market := fmt.Sprintf("%s.race-%d", []string{"north", "south"}[i%2], i)
		if id, _ := topology.ShardOf(market, shards); f.markets[id] == "" {
			f.markets[id] = market
			f.operate("market create " + market)
		}
	}
	return f
}

// copyFolder returns the folder of a second operator, who has not seen any change.
func (f *fleet) copyFolder() string {
	dir := filepath.Join(f.t.TempDir(), "cluster")
	harness.Run(f.t, exec.Command("cp", "-R", f.asFounded, dir))
	return dir
}

func (f *fleet) host(name string) string {
	site, number, _ := strings.Cut(name, "-")
	return f.subnet + map[string]string{"north": "1.", "south": "2.", "witness": "3."}[site] + number
}

func (f *fleet) operate(line string, phrases ...string) string {
	f.t.Helper()
	return succeeds(f.t, on(f.dir, line), phrases...)
}

// try runs a command that may fail.
func (f *fleet) try(line string) string {
	said, _ := harness.Homeward(f.t, on(f.dir, line)...)
	return said
}

func (f *fleet) awaitStatus(phrases ...string) {
	f.t.Helper()
	await(f.t, "the status", func() error { return mentions(f.try("status"), phrases...) })
}

func (f *fleet) start(names ...string) {
	for _, name := range names {
		f.serve(name, f.dir, name)
	}
}

// serve starts a node from a folder, under a label that kill takes.
func (f *fleet) serve(label, dir, name string) {
	own := filepath.Join(dir, name+".toml")
	if _, err := os.Stat(own); err != nil {
		text, err := os.ReadFile(filepath.Join(dir, bootstrap.ConfigFile))
		must(f.t, err)
		must(f.t, os.WriteFile(own, text, 0o644))
	}
	log, err := os.OpenFile(filepath.Join(f.dir, label+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	must(f.t, err)
	defer log.Close()
	cmd := exec.Command(harness.Binary(f.t), "serve", "--config", own, "--node", name)
	cmd.Stdout, cmd.Stderr = log, cmp.Or(f.stderr, log)
	must(f.t, cmd.Start())
	f.running[label] = cmd
}

func (f *fleet) kill(labels ...string) {
	for _, label := range labels {
		must(f.t, f.running[label].Process.Kill())
	}
	for _, label := range labels {
		_ = f.running[label].Wait()
		delete(f.running, label)
	}
}

// wipe stops a node, and erases its disk and its own homeward.toml.
func (f *fleet) wipe(name string) {
	f.kill(name)
	must(f.t, os.Remove(filepath.Join(f.dir, name+".toml")))
	must(f.t, os.RemoveAll(filepath.Join(f.dir, name, "data")))
}

// add runs node add on an operator's folder, starts the node if that says to, and returns how the command ended.
func (f *fleet) add(label, dir, name, host string) (string, error) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), patience)
	defer cancel()
	output, err := os.Create(filepath.Join(f.t.TempDir(), "output"))
	must(f.t, err)
	defer output.Close()
	said := func() string {
		text, _ := os.ReadFile(output.Name())
		return string(text)
	}
	cmd := exec.CommandContext(ctx, harness.Binary(f.t), on(dir, "node add "+name+" --host "+host)...)
	cmd.Stdout, cmd.Stderr = output, output
	must(f.t, cmd.Start())
	ended := make(chan error, 1)
	go func() { ended <- cmd.Wait() }()
	for {
		select {
		case err := <-ended:
			return said(), err
		case <-time.After(harness.PollEvery):
		}
		if f.running[label] == nil && strings.Contains(said(), "homeward serve") {
			f.serve(label, dir, name)
		}
	}
}

func (f *fleet) mustAdd(name string) {
	f.t.Helper()
	said, err := f.add(name, f.dir, name, f.host(name))
	must(f.t, expect(err == nil, "node add %s: %v\n%s", name, err, said))
}

// betEverywhere places a new bet on each shard, and returns the shards that took none in time.
func (f *fleet) betEverywhere(within time.Duration) (stopped []string) {
	f.t.Helper()
	listed, err := client.LoadCluster(filepath.Join(f.dir, bootstrap.ClientFile))
	must(f.t, err)
	sdk, err := client.New(listed, client.Options{Patience: within})
	must(f.t, err)
	defer sdk.Close()
	ctx, cancel := context.WithTimeout(f.t.Context(), within)
	defer cancel()
	results := make(chan string)
	for id, market := range f.markets {
		go func() {
			receipt, err := sdk.PlaceBet(ctx, client.Bet{Market: market, Account: "bo", Selection: 1, Side: client.Back, Price: 200, Stake: 1})
			if err == nil && receipt.Outcome == client.Accepted {
				results <- ""
			} else {
				results <- id.String()
			}
		}()
	}
	for range f.markets {
		if id := <-results; id != "" {
			stopped = append(stopped, id)
		}
	}
	slices.Sort(stopped)
	return stopped
}

func (f *fleet) mustTakeBets(when string, within time.Duration) {
	f.t.Helper()
	if stopped := f.betEverywhere(within); len(stopped) > 0 {
		f.t.Fatalf("%s, %v took no bet in %v:\n%s", when, stopped, within, f.try("status"))
	}
}
