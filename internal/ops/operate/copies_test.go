package operate

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/storage/archive"
	"github.com/kestrel-odds/homeward/internal/storage/archive/archivetest"
)

func claimedBy(region, id string) *archivetest.Store {
	s := archivetest.New(1)
	body := fmt.Appendf(nil, `{"format":1,"cluster":"c","shards":1,"region":%q,"id":%q}`, region, id)
	s.Files["c/store.json"] = fmt.Appendf(nil, "{\"body\":%s,\"sha256\":\"%x\"}\n", body, sha256.Sum256(body))
	return s
}

func TestWhichNodesViewIsARegionsStore(t *testing.T) {
	real, hung := claimedBy("north", "1"), archivetest.New(1)
	hung.Hangs = 1
	for name, c := range map[string]struct {
		fromNorth, fromSouth *archivetest.Store // Nil if that node's configuration lacks it.
		sources              int
		trouble              string
	}{
		"both see it":                         {real, real, 1, "<nil>"},
		"one does not list it":                {nil, real, 1, "<nil>"},
		"it hangs for one":                    {hung, real, 1, "<nil>"},
		"a new machine has begun another":     {claimedBy("north", "2"), real, 2, "<nil>"},
		"there is none":                       {nil, nil, 0, "<nil>"},
		"South finds its own at that path":    {nil, claimedBy("south", "3"), 0, "it finds south's store"},
		"it is an empty mount point in South": {nil, archivetest.New(1), 0, "not mounted"},
		"it hangs for both":                   {hung, hung, 0, "does not answer"},
	} {
		var oneAtATime sync.Mutex
		r := &run{ctx: t.Context()}
		r.Nodes = []topology.NodeID{idOf("north-1"), idOf("south-1")}
		r.Call = func(n topology.NodeID, req generation.Request) (generation.Reply, error) {
			oneAtATime.Lock()
			defer oneAtATime.Unlock()
			if s := map[topology.Site]*archivetest.Store{topology.North: c.fromNorth, topology.South: c.fromSouth}[n.Site()]; s != nil {
				return archive.Serve(t.Context(), s, "c", req)
			}
			return generation.Reply{Store: generation.StoreNotConfigured}, nil
		}
		if sources, trouble := r.openStore(topology.North); len(sources) != c.sources || !strings.Contains(fmt.Sprint(trouble), c.trouble) {
			t.Errorf("if %s, it has %d sources: %v", name, len(sources), trouble)
		}
	}
}
