package e2e

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/ops/devdir"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/test/harness"
)

// This test judges speed, so it runs only when it is told how many connections to open. 20,000 need about 16 idle cores:
//
//	HOMEWARD_STORM=20000 go test ./test/e2e -run Storm -v
//
// Setting it changes nothing in a node. Do so after a change to how connections are taken: see journal/reconnect-storm.md.
const stormVariable = "HOMEWARD_STORM"

// moversVariable names the cluster's folder to a second process, which plays North's clients.
// One process might not have the descriptors, and would time its own handshakes as South's delay.
const moversVariable = "HOMEWARD_STORM_MOVERS"

const (
	stormAnswerWithin = 5 * time.Second
	stormP99          = 250 * time.Millisecond
	// stormBetEvery is how often each client that stays places a bet.
	stormBetEvery = 5 * time.Second
)

// Half of the clients are connected to each region, over TLS. North dies, and all of its clients connect to South at once.
func TestAStormOfConnectionsAfterARegionDies(t *testing.T) {
	connections, err := strconv.Atoi(os.Getenv(stormVariable))
	if err != nil {
		t.Skip("it judges speed: set " + stormVariable)
	}
	for _, protocol := range []string{"HTTP1", "HTTP2"} {
		t.Run(protocol, func(t *testing.T) {
			if dir := os.Getenv(moversVariable); dir != "" {
				playMovers(t, newCrowd(t, dir, connections/2, protocol))
			} else {
				playStayers(t, connections/2, protocol)
			}
		})
	}
}

func playStayers(t *testing.T, count int, protocol string) {
	t.Setenv("GOMAXPROCS", "4") // For each node and for the movers, which stand for machines of their own.
	c := harness.Start(t, rig.Options{Nodes: 3, TLS: true, Lease: config.DefaultLease, RTT: 35 * time.Millisecond, WitnessRTT: 50 * time.Millisecond})
	must(t, c.Client().CreateMarkets(t.Context(), &client.Market{Id: "north.final", Selections: 2}, &client.Market{Id: "south.final", Selections: 2}))
	c.AwaitEveryCopy()
	stayers := newCrowd(t, c.Dir, count, protocol)
	stayers.connect(topology.South)

	movers := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	movers.Env = append(os.Environ(), moversVariable+"="+c.Dir)
	tell, err := movers.StdinPipe()
	must(t, err)
	out, err := movers.StdoutPipe()
	must(t, err)
	must(t, movers.Start())
	said := bufio.NewReader(out)
	_, err = said.ReadString('\n')
	must(t, err)

	c.Fault("kill", "north")
	must(t, tell.Close())
	waits := stayers.betOnceEach(topology.South, "south.final", stormBetEvery)
	var p99s []time.Duration
	for second := range slices.Chunk(waits, count/int(stormBetEvery/time.Second)) {
		p99s = append(p99s, quantile(second, 0.99))
	}
	report, _ := io.ReadAll(said)
	t.Logf("%d stayed: p99 %v in each second, and %v in all. %s", count, p99s, quantile(waits, 0.99), report)
	must(t, movers.Wait())
	must(t, expect(slices.Max(p99s) < stormP99, "those that stayed waited too long"))
}

func playMovers(t *testing.T, movers *crowd) {
	movers.connect(topology.North)
	fmt.Println("connected")
	_, _ = io.ReadAll(os.Stdin) // It is closed once North has died.
	for _, web := range movers.webs {
		web.CloseIdleConnections()
	}
	before := ownCPU(t)
	waits := movers.betOnceEach(topology.South, "north.final", 0)
	fmt.Printf("%d moved: median %v, slowest %v, with %v of their own CPU\n", len(waits), quantile(waits, 0.5), quantile(waits, 1), ownCPU(t)-before)
	must(t, expect(slices.Max(waits) < stormAnswerWithin, "those that moved waited too long"))
}

// ownCPU tells whether the clients were the limit.
func ownCPU(t *testing.T) time.Duration {
	var usage syscall.Rusage
	must(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Round(time.Millisecond)
}

func quantile(waits []time.Duration, q float64) time.Duration {
	return slices.Sorted(slices.Values(waits))[int(q*float64(len(waits)-1))].Round(time.Millisecond)
}

// crowd is many clients, each with a connection of its own. They go to the nodes' own ports, since the rig's relay would need two descriptors for each.
type crowd struct {
	t     *testing.T
	token string
	urls  map[topology.Site][]string
	webs  []*http.Client
}

func newCrowd(t *testing.T, dir string, count int, protocol string) *crowd {
	cluster, err := client.LoadCluster(devdir.ClusterFile(dir))
	must(t, err)
	cfg, err := config.Load(filepath.Join(dir, bootstrap.ConfigFile))
	must(t, err)
	c := &crowd{t: t, token: cluster.Token, urls: map[topology.Site][]string{}}
	for _, n := range cfg.Nodes {
		c.urls[n.ID.Site()] = append(c.urls[n.ID.Site()], "https://"+n.APIListen)
	}
	settings := cluster.TLS()
	for range count {
		web := &http.Client{Transport: &http.Transport{TLSClientConfig: settings.Clone(), ForceAttemptHTTP2: protocol == "HTTP2"}}
		t.Cleanup(web.CloseIdleConnections)
		c.webs = append(c.webs, web)
	}
	return c
}

// connect has each client use its connection once, at a gentle pace.
func (c *crowd) connect(region topology.Site) {
	c.betOnceEach(region, region.String()+".final", time.Duration(len(c.webs))*time.Millisecond/2)
}

// betOnceEach spreads the bets over a time, and returns each one's wait from when it was due.
func (c *crowd) betOnceEach(region topology.Site, market string, over time.Duration) []time.Duration {
	ctx, cancel := context.WithTimeout(c.t.Context(), patience)
	defer cancel()
	began, waits := time.Now(), make([]time.Duration, len(c.webs))
	var betting sync.WaitGroup
	for i, web := range c.webs {
		due := began.Add(over * time.Duration(i) / time.Duration(len(c.webs)))
		time.Sleep(time.Until(due))
		betting.Go(func() {
			if err := c.bet(ctx, web, c.urls[region][i%len(c.urls[region])], market); err != nil {
				c.t.Error(err)
			}
			waits[i] = time.Since(due)
		})
	}
	betting.Wait()
	return waits
}

// bet sends again if it is told to, but a connection that breaks is an error.
func (c *crowd) bet(ctx context.Context, web *http.Client, url, market string) error {
	body := fmt.Sprintf(`{"market": %q, "account": "ana", "requestId": %q, "bet": {"selection": 1, "side": "SIDE_BACK", "price": 250, "stake": 1}}`, market, client.NewRequestID())
	for ; ; time.Sleep(100 * time.Millisecond) {
		r, err := http.NewRequestWithContext(ctx, "POST", url+"/homeward.v1.BetService/PlaceBet", strings.NewReader(body))
		if err != nil {
			return err
		}
		r.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + c.token}}
		response, err := web.Do(r)
		if err != nil {
			return err
		}
		answer, _ := io.ReadAll(response.Body)
		response.Body.Close()
		if response.Header.Get("Retry-After") == "" {
			return mentions(string(answer), "OUTCOME_ACCEPTED")
		}
	}
}
