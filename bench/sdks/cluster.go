package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/lab/relay"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/survey"
)

// Every timer knows these. Market i, and funded account i, are in North if i is even.
const (
	markets        = 2000      // HOME.mI. A draw of markets × u³ gives the busiest 8% of the calls.
	plainAccounts  = 1_000_000 // aI.
	fundedAccounts = 100_000   // HOME.aI.
	// The first fullMarkets each have the bets a/b0 to a/b999 and more, for reads, and to make a feed.
	fullMarkets, betsInFull = 400, 1000
	stopMarket              = "north.stop"
	farRoundTrip            = 35 * time.Millisecond
)

func home(i int) string { return [...]string{"north", "south"}[i%2] }

func marketName(i int) string { return home(i) + ".m" + strconv.Itoa(i) }

func fundedName(i int) string { return home(i) + ".a" + strconv.Itoa(i) }

// cluster is a running cluster, and the timer that was last used. One stays from trial to trial, so that a JVM is warm.
type cluster struct {
	*rig.Rig
	dir   string
	links *relay.Relay
	timer *timerProcess
}

func startCluster(trials []trial) (_ *cluster, err error) {
	c := &cluster{links: relay.New()}
	if c.dir, err = os.MkdirTemp("", "sdks"); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			c.stop()
		}
	}()
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	defer cancel()
	dev := rig.Defaults()
	options := rig.Options{Dir: c.dir, Nodes: *nodes, RTT: dev.RTT, WitnessRTT: dev.WitnessRTT, PlainAccounts: "always"}
	options.TLS = !slices.ContainsFunc(trials, func(t trial) bool { return t.far })
	if options.Binary, err = filepath.Abs(*program); err != nil {
		return nil, err
	}
	if c.Rig, err = rig.Start(ctx, options); err != nil {
		return nil, err
	}
	if !options.TLS {
		if err := c.writeFarFile(); err != nil {
			return nil, err
		}
	}
	if err := c.awaitEveryCopy(ctx); err != nil {
		return nil, err
	}
	return c, c.fill(ctx, trials)
}

func (c *cluster) stop() {
	c.timer.stop()
	c.links.Close()
	if c.Rig != nil {
		_ = c.Close() // The figures have been printed.
	}
	_ = os.RemoveAll(c.dir)
}

func (c *cluster) file(far bool) string {
	if far {
		return filepath.Join(c.dir, "far.json")
	}
	return filepath.Join(c.dir, "cluster.json")
}

func (c *cluster) writeFarFile() error {
	far := client.Cluster{Token: c.Cluster().Token}
	for _, n := range c.Cluster().Nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		target, _ := c.Bypass(strings.TrimPrefix(n.URL, "http://")) // So that a far call passes one relay, as a near one does.
		c.links.Serve(listener, relay.Route{Target: target, Delay: farRoundTrip / 2})
		n.URL = "http://" + listener.Addr().String()
		far.Nodes = append(far.Nodes, n)
	}
	return bootstrap.SaveSecret(c.file(true), far)
}

func (c *cluster) awaitEveryCopy(ctx context.Context) error {
	for pause.For(ctx, 100*time.Millisecond) == nil {
		s, err := survey.Surveyor{Cluster: c.Cluster(), Timeout: time.Second}.Take(ctx)
		if err == nil && !slices.ContainsFunc(s.Shards, func(s survey.Shard) bool { return !s.Redundant }) {
			return nil
		}
	}
	return errors.New("the cluster does not have every copy")
}

// fill makes the markets, and the money and the records that the trials need.
func (c *cluster) fill(ctx context.Context, trials []trial) error {
	sdk, err := client.New(c.Cluster(), client.Options{})
	if err != nil {
		return err
	}
	defer sdk.Close()
	all := []*client.Market{{Id: stopMarket, Selections: 2}}
	for i := range markets {
		all = append(all, &client.Market{Id: marketName(i), Selections: 2})
	}
	if err := sdk.CreateMarkets(ctx, all...); err != nil {
		return err
	}
	needed := func(calls ...string) bool {
		return slices.ContainsFunc(trials, func(t trial) bool { return slices.Contains(calls, t.call) })
	}
	var requests []client.Request
	if needed("funded") {
		for i := range fundedAccounts {
			requests = append(requests, client.Deposit{Account: fundedName(i), RequestID: "first", Amount: 1e12})
		}
	}
	if needed("read", "page", "lookup", "feed") {
		for i := range fullMarkets * betsInFull {
			requests = append(requests, client.Bet{
				Market: marketName(i / betsInFull), Account: "a", RequestID: "b" + strconv.Itoa(i%betsInFull),
				Selection: 1, Side: client.Back, Price: 250, Stake: 100,
			})
		}
	}
	return sdk.SendAll(ctx, slices.Values(requests), func(_ client.Request, r client.Result) error { return r.Err })
}

func (c *cluster) play(t trial, last bool) (got tally, err error) {
	command, err := timerCommand(t.way, c.file(t.far))
	if err != nil {
		return got, err
	}
	if c.timer == nil || !slices.Equal(c.timer.Args, command) {
		c.timer.stop()
		if c.timer, err = startTimer(command); err != nil {
			return got, err
		}
	}
	if _, err := fmt.Fprintln(c.timer.input, t.call, t.rate, t.open, warmUp.Milliseconds(), length.Milliseconds()); err != nil {
		return got, err
	}
	if t.loss {
		time.Sleep(*warmUp + *length/3)
		if err := c.Fault("kill", "north"); err != nil {
			return got, err
		}
	}
	if err := c.timer.output.Decode(&got); err != nil || !t.loss || last {
		return got, err
	}
	return got, c.bringNorthBack()
}

// bringNorthBack returns once North's shards have gone home, so that the next loss costs as much as the first.
func (c *cluster) bringNorthBack() error {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	defer cancel()
	if err := errors.Join(c.Fault("start", "north"), c.awaitEveryCopy(ctx)); err != nil {
		return err
	}
	sdk, err := client.New(c.Cluster(), client.Options{})
	if err != nil {
		return err
	}
	defer sdk.Close()
	for pause.For(ctx, 100*time.Millisecond) == nil {
		status, err := sdk.Status(ctx)
		if err != nil {
			return err
		}
		away := false
		for _, route := range status.Routes {
			away = away || strings.HasPrefix(route.Shard, "north") != strings.HasPrefix(route.Owner, "north")
		}
		if !away {
			return nil
		}
	}
	return errors.New("the shards have not gone home")
}

func timerCommand(way, file string) ([]string, error) {
	switch way {
	case "java":
		build := filepath.Join(*sdks, "java/build")
		return []string{"java", "-cp", filepath.Join(build, "homeward.jar") + ":" + filepath.Join(build, "test"), "Timer", file}, nil
	case "ts":
		return []string{"node", filepath.Join(*sdks, "typescript/test/dist/timer.js"), file}, nil
	}
	self, err := os.Executable()
	return []string{self, "-timer", way, "-profile", *profile, file}, err
}

type timerProcess struct {
	*exec.Cmd
	input  io.WriteCloser
	output *json.Decoder
}

// startTimer returns once the timer has said that it has had an answer from the cluster.
func startTimer(command []string) (_ *timerProcess, err error) {
	p := &timerProcess{Cmd: exec.Command(command[0], command[1:]...)}
	p.Stderr = os.Stderr
	if p.input, err = p.StdinPipe(); err != nil {
		return nil, err
	}
	output, err := p.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := p.Start(); err != nil {
		return nil, err
	}
	p.output = json.NewDecoder(output)
	return p, p.output.Decode(new(struct{}))
}

func (p *timerProcess) stop() {
	if p != nil {
		_ = p.input.Close()
		_ = p.Wait() // If it has failed, it has said why.
	}
}
