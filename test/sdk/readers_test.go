package sdk

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/node"
)

func TestALocalReadGoesToItsShardsReader(t *testing.T) {
	north1, south1 := topology.Node(topology.North, 1), topology.Node(topology.South, 1)
	for name, c := range map[string]struct {
		readers []topology.NodeID
		local   bool
		want    string
	}{
		"beside the entrance":           {[]topology.NodeID{north1, south1}, true, "north-1"},
		"past a region that has none":   {[]topology.NodeID{south1}, true, "south-1"},
		"or else to the entrance":       {nil, true, "north-2"},
		"where an owner read goes, too": {[]topology.NodeID{south1}, false, "north-2"},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
				f.restate.Store(new(func(s *node.Status) {
					for i := range s.Routes {
						s.Routes[i].Owner, s.Routes[i].Readers = s.Routes[i].Entrances[0], c.readers
					}
				}))
				_, err := f.connect(o).ReadMarket(t.Context(), client.Read{Market: "north.m", Local: c.local})
				must(t, err)
				time.Sleep(time.Second)
				wantArrivals(t, f, map[string]int{c.want: 1})
			})
		})
	}
}
