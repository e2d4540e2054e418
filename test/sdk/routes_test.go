package sdk

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/node"
)

// north-1 hears no other node, so it names itself as the entrance of every shard, and is not ready.
func TestBetsAvoidANodeThatIsCutOff(t *testing.T) {
	for name, keepsTheOnlyCopy := range map[string]bool{"its neighbour is the entrance": false, "its region has no other entrance": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
				markets := []string{"north.a", "north.b", "north.c", "north.d", "south.e", "south.f"}
				f.onlyInFirst.Store(keepsTheOnlyCopy)
				c := f.connect(o)
				cutOff := topology.Node(topology.North, 1)
				f.cutOff.Store(&cutOff)
				time.Sleep(time.Second)
				for i := range 60 {
					wantLatency(t, c, bet(markets[i%len(markets)]), commit)
				}
				want := "north-2"
				if keepsTheOnlyCopy {
					want = "south-2" // north-2 would only pass them on to there.
				}
				wantArrivals(t, f, map[string]int{want: 60})
			})
		})
	}
}

// A region that is cut off from the others, or starved, still answers its clients' probes.
func TestBetsTryARegionThatCannotAnswerThemSecond(t *testing.T) {
	for name, spoil := range map[string]func(*node.Status){
		"no node is ready":       func(status *node.Status) { status.Ready = false },
		"no node hears an owner": func(status *node.Status) { setOwners(status, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
				c := f.connect(o)
				wantRegion := func(after time.Duration, want string, spoilt ...string) {
					t.Helper()
					f.restate.Store(new(func(status *node.Status) {
						setOwners(status, topology.Node(topology.South, 2))
						if slices.ContainsFunc(spoilt, func(prefix string) bool { return strings.HasPrefix(status.Node.String(), prefix) }) {
							spoil(status)
						}
					}))
					time.Sleep(after)
					wantLatency(t, c, bet("south.m"), commit)
					wantArrivals(t, f, map[string]int{want + "-2": 1})
				}
				wantRegion(2*time.Second, "north", "north-1")
				wantRegion(time.Second, "south", "north")
				wantRegion(time.Second, "north", "north", "south") // Neither is any better.
				wantRegion(2*time.Second, "south", "north")
				wantRegion(400*time.Millisecond, "south") // North has only just returned.
				wantRegion(time.Second, "north")
			})
		})
	}
}

// The drills rely on this. Their load must enter where its trace says, so that a region that is cut off is put to the test.
func TestABetEntersAtItsViaWhileThatRegionAnswers(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		c := f.connect(o)
		f.restate.Store(new(func(status *node.Status) {
			setOwners(status, topology.Node(topology.South, 2))
			status.Ready = status.Node.Site() != topology.North
		}))
		time.Sleep(2 * time.Second)
		must(t, (<-send(t, c, client.Call{Request: bet("south.m"), Via: "north"})).Err)
		wantArrivals(t, f, map[string]int{"north-2": 1})
	})
}

// No node hears an owner, and South is slower to say so. The node there that has yet to be asked is no better.
func TestABetIsNotDrawnToANodeThatHasGivenNoStatus(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		f.restate.Store(new(func(status *node.Status) {
			setOwners(status, 0)
			if status.Node.Site() == topology.South {
				time.Sleep(100 * time.Millisecond)
			}
		}))
		c := f.open(o)
		time.Sleep(300 * time.Millisecond)
		wantLatency(t, c, bet("north.m"), commit)
		wantArrivals(t, f, map[string]int{"north-2": 1})
	})
}

func setOwners(status *node.Status, owner topology.NodeID) {
	for i := range status.Routes {
		status.Routes[i].Owner = owner
	}
}

// The audit relies on this, to compare what each node holds.
func TestAClientOfOneNodeTriesNoOther(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		f.Nodes = f.Nodes[:1]
		c := f.connect(o)
		f.nodes["north-1"].crash()
		if _, err := c.PlaceBet(t.Context(), bet("north.m")); err == nil {
			t.Error("another node answered")
		}
	})
}

func TestWithTLSOneListedNodeIsEnough(t *testing.T) {
	for _, dies := range []string{"north-1", "north"} {
		for _, keep := range []bool{false, true} {
			simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
				f.useTLS()
				o.Dial, o.TLS, o.KeepToListed = f.dial, f.tls, keep
				c, err := client.New(client.Cluster{Token: token, Nodes: []client.Node{{Name: "north-1", Site: "north", URL: "https://north-1"}}}, o)
				must(t, err)
				defer c.Close()
				time.Sleep(time.Second)
				f.each(dies, func(n *fakeNode) { n.crash() })
				if _, err := c.PlaceBet(t.Context(), bet("south.m")); (err != nil) != keep {
					t.Errorf("with %s dead, and KeepToListed %t, got %v", dies, keep, err)
				}
			})
		}
	}
}

// A program starts with a cluster.json that was written before South's nodes were replaced. It has no
// call for South, and so no reason to doubt the file, until North has died.
func TestAClientWithAnOldClusterFileFindsARegionsNewNodes(t *testing.T) {
	for name, listed := range map[string]string{"under new names": "south-9", "under the same name, on a new host": "south-2"} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
				cluster := client.Cluster{Token: token, Nodes: []client.Node{
					{Name: "north-1", Site: "north", URL: "https://north-1"},
					{Name: "north-2", Site: "north", URL: "https://north-2"},
					{Name: listed, Site: "south", URL: "https://a-host-that-is-gone"},
					{Name: "witness-1", Site: "witness", URL: "https://witness-1"},
				}}
				f.useTLS()
				o.Dial, o.TLS = f.dial, f.tls
				c, err := client.New(cluster, o)
				must(t, err)
				defer c.Close()
				time.Sleep(time.Minute) // Every status lists south-1 and south-2, with their URLs.

				f.each("north", func(n *fakeNode) { n.crash() })
				if _, err := c.PlaceBet(t.Context(), bet("south.m")); err != nil {
					t.Errorf("North is dead and South is well, but South got %d requests: %v", len(f.arrivals("south")), err)
				}
			})
		})
	}
}

// A cluster without TLS knows its nodes by loopback URLs. To a program that comes by a tunnel, those
// are ports on its own host, where anything may listen: another cluster, or a stranger who would like its token.
func TestAClientWithOneURLBehindATunnelDialsOnlyThat(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		cluster, name := f.Cluster, f.Nodes[0].Name
		cluster.Nodes = []client.Node{{URL: f.Nodes[0].URL + ".tunnel"}}
		var strays atomic.Int64
		o.Dial = func(ctx context.Context, _, address string) (net.Conn, error) {
			if strings.HasSuffix(address, ".tunnel:80") {
				return f.nodes[name].dial(ctx)
			}
			strays.Add(1)
			return nil, errors.New("connection refused")
		}
		c, err := client.New(cluster, o)
		must(t, err)
		defer c.Close()

		for range 20 {
			for _, market := range []string{"north.m", "south.m"} {
				_, err = c.PlaceBet(t.Context(), bet(market))
				must(t, err)
			}
			time.Sleep(100 * time.Millisecond)
		}
		if n := strays.Load(); n > 0 {
			t.Errorf("it dialled its own host %d times", n)
		}
	})
}

func TestAClientBehindATunnelDoesNotDialThePlainURLsOfTheFarSide(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		for i := range f.Nodes {
			f.Nodes[i].URL += ".tunnel"
		}
		var strays atomic.Int64
		o.Dial = func(ctx context.Context, _, address string) (net.Conn, error) {
			if name, ok := strings.CutSuffix(address, ".tunnel:80"); ok {
				return f.nodes[name].dial(ctx)
			}
			strays.Add(1)
			return nil, errors.New("connection refused")
		}
		c, err := client.New(f.Cluster, o)
		must(t, err)
		defer c.Close()
		must(t, c.Warm(t.Context()))

		f.each("north", func(n *fakeNode) { n.crash() })
		for range 20 {
			_, err = c.PlaceBet(t.Context(), bet("north.m"))
			must(t, err)
			time.Sleep(100 * time.Millisecond)
		}
		if n := strays.Load(); n > 0 {
			t.Errorf("it dialled its own host %d times", n)
		}
	})
}

// The commonest tunnel has the same port at both ends, so the node's own URL seems to be right.
func TestATunnelOnTheNodesOwnPortProvesNothingOfTheOthers(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
		var strays atomic.Int64
		o.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			if address != "north-1:80" {
				strays.Add(1)
			}
			return f.dial(ctx, network, address)
		}
		c, err := client.New(client.Cluster{Token: token + "\r\n", Nodes: []client.Node{{URL: "http://north-1"}}}, o)
		must(t, err)
		defer c.Close()
		for range 20 {
			_, err = c.PlaceBet(t.Context(), bet("south.m"))
			must(t, err)
			time.Sleep(100 * time.Millisecond)
		}
		if n := strays.Load(); n > 0 {
			t.Errorf("it dialled its own host %d times", n)
		}
	})
}

func TestABetPassesOverARegionThatIsCatchingUp(t *testing.T) {
	north1, south1 := topology.Node(topology.North, 1), topology.Node(topology.South, 1)
	for want, entrances := range map[string][]topology.NodeID{"north-1": {north1, south1}, "south-1": {south1}} {
		simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
			f.restate.Store(new(func(s *node.Status) {
				for i := range s.Routes {
					s.Routes[i].Owner, s.Routes[i].Entrances = south1, entrances
				}
			}))
			c := f.connect(o)
			must(t, (<-send(t, c, client.Call{Request: bet("north.m"), Via: "north"})).Err)
			time.Sleep(time.Second)
			wantArrivals(t, f, map[string]int{want: 1})
		})
	}
}
