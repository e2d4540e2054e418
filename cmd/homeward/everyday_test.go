package main

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
	"github.com/kestrel-odds/homeward/internal/core/registry/registrytest"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/internal/server/gateway"
)

// tabletop is three real gateways in front of one ledger. While south-1 is the
// owner all is well. With no owner, the shards wait until two nodes recover.
type tabletop struct {
	registrytest.Memory
	t       *testing.T
	url     string // South's.
	servers map[string]*gateway.Server
	members []node.Member

	mu        sync.Mutex
	log       ledgertest.Log
	ledger    *ledger.Ledger
	draft     *ledger.Draft
	ownerless bool
	unfounded bool
	recovered []string
	// lease is how long the owner of an ownerless shard goes on saying that all is well, once it is first asked.
	lease     time.Duration
	leaseEnds time.Time
}

var tabletopOwner = topology.Node(topology.South, 1)

type tabletopNode struct {
	*tabletop
	id topology.NodeID
}

func newTabletop(t *testing.T) *tabletop {
	c := &tabletop{t: t, servers: make(map[string]*gateway.Server)}
	var err error
	c.ledger, err = ledger.Load(ledgertest.NewMemIndex(), &c.log)
	c.check(err)
	c.draft = c.ledger.BeginDraft(2)

	cfg := &config.Config{Cluster: "c1", Shards: 1, Copies: 1, StandInAfter: config.DefaultStandInAfter, TokenHashes: []string{fmt.Sprintf("%x", sha256.Sum256([]byte("secret")))}}
	c.Shape.TokenHashes = cfg.TokenHashes
	var listeners []net.Listener
	for site := topology.North; site <= topology.Witness; site++ {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		listeners = append(listeners, l)
		cfg.Nodes = append(cfg.Nodes, config.Node{ID: topology.Node(site, 1), URL: "http://" + l.Addr().String()})
		c.members = append(c.members, node.Member{ID: topology.Node(site, 1), URL: "http://" + l.Addr().String()})
	}
	for i, n := range cfg.Nodes {
		s := gateway.New(gateway.Options{Config: cfg, Self: n.ID, Backend: tabletopNode{c, n.ID}, Metrics: prometheus.NewRegistry(), Log: slog.New(slog.DiscardHandler)})
		c.servers[n.ID.String()] = s
		go s.Serve(listeners[i])
		t.Cleanup(func() { c.kill(n.ID.String()) })
	}
	c.url = cfg.Nodes[1].URL
	return c
}

func (c *tabletop) check(err error) {
	if err != nil {
		c.t.Error(err)
	}
}

func (c *tabletop) kill(name string) {
	now, cancel := context.WithCancel(context.Background())
	cancel()
	_ = c.servers[name].Shutdown(now) // It only says that it did not wait.
}

func (c *tabletop) Submit(calls []call.Call) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, call := range calls {
		call.Caller.Answer(call.Tag, c.answer(&call.Request))
	}
}

func (c *tabletop) answer(r *schema.Request) *call.Answer {
	if r.Op == schema.List {
		// The one ledger holds both homes' markets.
		home, _, _ := strings.Cut(r.Market, ".")
		markets := slices.DeleteFunc(c.ledger.List(r.From, int(r.Limit)), func(m schema.Listed) bool { return !strings.HasPrefix(m.ID, home) })
		return &call.Answer{Reading: &call.Reading{View: schema.View{Markets: markets, Halts: c.ledger.Halts()}}}
	}
	if r.Op == schema.Read {
		view, err := ledgertest.Read(c.ledger, r.Market, r.After, int(r.Limit))
		c.check(err)
		if view.Position == 0 {
			return &call.Answer{Code: call.NotFound}
		}
		return &call.Answer{Reading: &call.Reading{View: view, Epoch: 2, ServedBy: tabletopOwner, Authoritative: !r.Local}}
	}
	if r.IsOfHalt() {
		r.Market = schema.HaltsMarket(topology.Shard(topology.North, 0)) // The one ledger has one set of halts.
	}
	record, _, found, err := ledgertest.Find(c.ledger, r.Key)
	c.check(err)
	switch {
	case found && r.Conflicts(&record):
		return &call.Answer{Code: call.Conflict}
	case found:
		return &call.Answer{Record: ledger.Pack(&record), DurableIn: topology.BothRegions}
	case r.Op == schema.Get:
		return &call.Answer{Code: call.NotFound}
	}
	c.draft.Decide(r, 1_700_000_000_000_000)
	c.apply(c.draft.Seal(nil))
	return c.answer(r)
}

func (c *tabletop) apply(batch []byte) {
	c.log = append(c.log, batch)
	c.check(c.ledger.Apply(uint64(len(c.log)), ledgertest.Epoch, batch, nil))
}

func (n tabletopNode) Status() node.Status {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.leaseEnds.IsZero() {
		n.leaseEnds = time.Now().Add(n.lease)
	}
	status := node.Status{Members: n.members, Node: n.id, Ready: !n.ownerless, Disk: node.DiskStatus{Found: "intact", LogBytes: 3 << 20, Verified: true}}
	if !n.unfounded {
		status.Plan = &generation.Plan{Summary: generation.Summary{Generation: 1, Kind: generation.KindFounded}}
	}
	if n.id.Site() == topology.Witness {
		status.Disk.BudgetBytes = 4 << 20
	}
	for _, id := range topology.Shards(1) {
		r := shard.Status{Shard: id, Role: shard.Following, Epoch: 2, Owner: tabletopOwner, Redundant: true,
			Members: quorum.Members{Voters: []topology.NodeID{topology.Node(topology.North, 1), tabletopOwner, topology.Node(topology.Witness, 1)}},
			Grant:   shardlog.Grant{Epoch: 2, Owner: tabletopOwner, Voters: []topology.NodeID{tabletopOwner, topology.Node(topology.Witness, 1)}}}
		r.Lease = n.lease
		if n.ownerless && !time.Now().Before(n.leaseEnds) {
			r.Role, r.Owner, r.Waiting = shard.Ownerless, 0, "waiting for north-1"
		} else if n.id == tabletopOwner {
			r.Role = shard.Owning
		}
		status.Replicas = append(status.Replicas, r)
		status.Routes = append(status.Routes, node.Route{Shard: id, Epoch: 2, Owner: r.Owner, Entrances: []topology.NodeID{tabletopOwner}})
	}
	return status
}

func (n tabletopNode) Recover(p lease.Permission) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.recovered = append(n.recovered, fmt.Sprint(p.Without))
	n.ownerless = len(n.recovered) < 2
	return nil
}

// run runs a command line, and returns what it printed followed by its error.
func (c *tabletop) run(line, input string) string {
	var out strings.Builder
	root := newRoot()
	where := []string{"--url", c.url}
	if noun := strings.Fields(line)[0]; slices.Contains([]string{"recover", "status", "grants", "token"}, noun) { // These ask every node.
		where = []string{"--cluster", c.clusterFile()}
	}
	root.SetArgs(slices.Concat(strings.Fields(line), where, []string{"--token", "secret"}))
	root.SetIn(strings.NewReader(input))
	root.SetOut(&out)
	if err := root.ExecuteContext(c.t.Context()); err != nil {
		fmt.Fprintln(&out, "error:", err)
	}
	return out.String()
}

func (c *tabletop) clusterFile() string {
	var cluster client.Cluster
	for _, m := range c.members {
		cluster.Nodes = append(cluster.Nodes, client.Node{Name: m.ID.String(), URL: m.URL})
	}
	path := filepath.Join(c.t.TempDir(), "cluster.json")
	c.check(bootstrap.SaveSecret(path, cluster))
	return path
}

var runsOfSpaces = regexp.MustCompile(" +")

// expect fails unless the output has each phrase, and an error just if one of them does.
func (c *tabletop) expect(line, input string, phrases ...string) {
	c.t.Helper()
	out := c.run(line, input)
	c.t.Logf("$ homeward %s\n%s", line, out)
	for _, phrase := range phrases {
		if !strings.Contains(runsOfSpaces.ReplaceAllString(out, " "), phrase) {
			c.t.Errorf("%s did not print %q", line, phrase)
		}
	}
	if strings.Contains(out, "error:") != strings.Contains(strings.Join(phrases, ""), "error:") {
		c.t.Errorf("%s ended wrongly", line)
	}
}

func TestTheLifeOfAMarketFromTheCommandLine(t *testing.T) {
	c := newTabletop(t)
	const terms = " --selection 1 --price 205 --stake 3000"
	c.expect("market read north.final", "", "error: there is no market")
	c.expect("market create north.final --selections 3 --max-stake 5000", "", "created north.final: 3 selections, stakes up to 5000")
	c.expect("market create north.final", "", "error: already exists")

	for range 2 {
		c.expect("bet place north.final ana b7"+terms, "", "accepted: back selection 1 at 2.05, stake 3000", "position 2", "durable in north, south")
	}
	c.expect("bet place north.final ana b7 --side lay"+terms, "", "error: already exists")
	c.expect("bet place north.final ana b8 --side up"+terms, "", "error: --side")
	c.expect("bet place final ana"+terms, "", "error: invalid request")
	c.expect("bet place north.final"+terms, "", "error: usage: homeward bet place MARKET ACCOUNT")
	c.expect("bet get north.final ana b7 --json", "", `"outcome": "OUTCOME_ACCEPTED"`)
	c.expect("bet get north.final bo b1", "", "error: no record yet", "homeward bet resolve north.final bo b1")
	c.expect("bet resolve north.final bo b1", "", "aborted")

	c.expect("market suspend north.final", "", "accepted: suspend the market")
	c.expect("bet place north.final cy"+terms, "", "rejected (market suspended)")
	c.expect("market close north.final", "", "accepted: close the market")
	c.expect("market reopen north.final --market-version 2", "", "rejected (market closed)", "error: north.final did not change")
	c.expect("market read north.final --limit 5", "", "is closed", "escrow 3000 at position 7", "create the market", "2 more: continue with --after 5")
	c.expect("market raed", "", "error: unknown command")
}

func TestARepeatedReopenCommandCannotUndoALaterSuspension(t *testing.T) {
	c := newTabletop(t)
	c.expect("market create north.final", "", "created")
	c.expect("market suspend north.final", "", "version after 2")
	c.expect("market reopen north.final", "", "error: a reopen needs --market-version")
	c.expect("market reopen north.final --market-version 2", "", "accepted: reopen the market", "named version 2")
	c.expect("market suspend north.final", "", "version after 4")
	c.expect("market suspend north.final", "", "version after 5")

	// The reopen "lost" was meant for version 4, and never arrived.
	c.expect("market reopen north.final --request-id lost", "", "error: a reopen needs --market-version")
	for range 2 {
		c.expect("market reopen north.final --request-id lost --market-version 4", "", "end the suspension of version 4, but another keeps the market suspended", "position 6")
	}
	c.expect("market reopen north.final --request-id lost --market-version 5", "", "error: already exists")
	c.expect("market read north.final", "", "is suspended, at version 6", "market reopen north.final --market-version 5")
}

func TestReopenAllEndsJustTheHaltThatItNames(t *testing.T) {
	c := newTabletop(t)
	c.expect("market reopen --all", "", "no halt is in force")
	c.expect("market create north.before north.closed north.plain south.plain south.since", "")
	c.expect("market close north.closed", "")
	c.expect("market suspend north.before", "")
	c.expect("market list", "", "north.before suspended 2 2 selections", "3 open, 1 suspended")

	c.expect("market suspend --all north.plain", "", "error: give a market or --all")
	c.expect("market suspend north.plain --halt goal", "", "error: --halt goes with --all")
	c.expect("market close --all", "", "error: unknown flag")
	c.expect("market suspend --all --halt first", "", "under halt first", "market reopen --all --halt first")
	second := strings.Fields(c.run("market suspend --all", ""))
	c.expect("market suspend south.since", "")
	c.expect("market list --prefix south.", "", "south.plain suspended (halt)", "1 only by a halt")
	c.expect("market read north.plain", "", "is suspended", "only a halt")

	c.expect("market reopen --all", "", "market reopen --all --halt first", "error: nothing was reopened")
	c.expect("market reopen --all --halt frist", "", "error: no shard has had the halt frist")
	c.expect("market reopen --all --halt first", "", "ended halt first", "under these others", second[len(second)-1])
	c.expect("market list", "", "0 open, 4 suspended")
	c.expect("market reopen --all --halt "+second[len(second)-1], "", "ended halt")
	c.expect("market list --status suspended", "", "north.before", "south.since", "0 open, 2 suspended")
}

func TestStatusAndGrantsCommands(t *testing.T) {
	c := newTabletop(t)
	c.expect("grants", "", "north/0 2 south-1 south-1, witness-1")
	c.kill("witness-1")
	c.expect("grants", "", "error: the witness does not answer")

	c = newTabletop(t)
	c.kill("north-1")
	c.expect("status", "", "2 of 3 nodes answer. 2 of 2 shards take bets", "silent:", "north/0 south-1 2 taking bets", "3.0 MiB of 4.0 MiB", "spent 75%",
		"WARNING: North is lost", "To do: Bring North back", "Runbook: HomewardRegionLost")
	if out := c.run("status --json", ""); !json.Valid([]byte(out)) {
		t.Errorf("not JSON: %s", out)
	}
}

func TestRecoverCommandAsksFirst(t *testing.T) {
	c := newTabletop(t)
	c.kill("north-1")
	c.mu.Lock()
	c.ownerless = true
	c.mu.Unlock()
	c.expect("status", "", "ALARM: 2 shards stopped", "error: 2 of 2 shards take no bets")
	for _, answer := range []string{"", "no\n"} {
		c.expect("recover --without north", answer, "stopped: waiting for north-1", "gives up", "error: not confirmed")
	}
	c.expect("recover --without north", "yes\n", "All 2 remaining nodes agreed", "2 of 2 shards take bets")
	c.mu.Lock()
	defer c.mu.Unlock()
	if got := fmt.Sprint(c.recovered); got != "[[north-1] [north-1]]" {
		t.Errorf("the nodes were told %s", got)
	}
}

func TestRecoverDoesNotSayThatNodesWhichIgnoredItAgreed(t *testing.T) {
	c := newTabletop(t)
	c.kill("north-1")
	c.OutOfTouch.Store(true)
	c.mu.Lock()
	c.ownerless = true
	c.mu.Unlock()
	out := c.run("recover --without north --yes --wait 1ms", "")
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.recovered) == 0 && strings.Contains(out, "nodes agreed") {
		t.Errorf("no node took the permission, and it printed:\n%s", out)
	}
	if strings.Count(out, "south-1 and witness-1 ignored the permission") != 2 {
		t.Errorf("it should name them at once, and again as it fails:\n%s", out)
	}
}

func TestRecoverDoesNotBelieveAnOwnerUntilItsLeaseHasRunOut(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits out two leases")
	}
	c := newTabletop(t)
	c.kill("north-1")
	c.mu.Lock()
	c.ownerless = true
	c.lease = lease.Longest
	c.mu.Unlock()
	c.expect("recover --without north --yes", "", "All 2 remaining nodes agreed", "2 of 2 shards take bets")
}

func TestTokenAndActionsCommands(t *testing.T) {
	c := newTabletop(t)
	c.expect("token create wallet --role banker", "", "error:", "bets trading settling cashier compliance funds read admin")
	c.expect("token create wallet --role bets", "")
	c.expect("token list", "", "init-2bb80d53 admin", "wallet bets")
	c.expect("token revoke init-2bb80d53", "", "error:", "last admin token")
	c.expect("token revoke wallet", "", "Every node refuses it")
	c.expect("actions", "", "init-2bb80d53 token created wallet with the role bets", "init-2bb80d53 token revoked wallet")
}
