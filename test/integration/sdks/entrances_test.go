package sdks

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/test/harness"
)

// A bet goes to the node that the cluster names for its shard, whatever the length of its market's name, and so saves a hop.
// A node that seems silent is rightly passed over, so one good round is enough.
func entrances(t *testing.T, s sdk) {
	t.Parallel()
	const perHome = 7
	var lastAt atomic.Pointer[string]
	var all []*puppet
	var nodes []*v1.Node
	var routes []*v1.Route
	for i := range 3 {
		p := &puppet{name: fmt.Sprint("north-", i+1)}
		p.decide = func(context.Context) *v1.ItemError {
			lastAt.Store(&p.name)
			return nil
		}
		all, nodes = append(all, p), append(nodes, &v1.Node{Name: p.name, Site: "north", Url: serve(t, p.handler())})
	}
	entrance := map[string]string{}
	for i := range 2 * perHome {
		shard := fmt.Sprint([]string{"north/", "south/"}[i/perHome], i%perHome)
		entrance[shard] = all[i%len(all)].name
		routes = append(routes, &v1.Route{Shard: shard, Owner: "south-1", Entrances: []string{"south-1", entrance[shard]}})
	}
	for _, p := range all {
		p.nodes, p.routes = nodes, routes
	}
	d := startBeside(t, s, all)

	name := strings.Repeat("Cup-final_2027.z", 4)
	for length := 1; length <= 64-len("north."); length++ {
		harness.Await(t, fmt.Sprint("bets on names of ", length, " bytes to go to their entrances"), func() error {
			for i := range 6 {
				market := []string{"north.", "south."}[i%2] + name[i:i+length]
				d.want(place(market+"/ana/b1", 10), "record ")
				shard, _ := topology.ShardOf(market, perHome)
				if got, want := *lastAt.Load(), entrance[shard.String()]; got != want {
					return fmt.Errorf("%s went to %s, and not %s", market, got, want)
				}
			}
			return nil
		})
	}
}
