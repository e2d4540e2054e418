package host

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/storage/index"
)

func TestAShardRefusesMarketsBeyondItsBound(t *testing.T) {
	c := newDiskCluster(t, 1, index.Tuning{})
	north, south := c.nodes[0], c.nodes[1]
	var flood []schema.Request
	for i := range 2 * clusterMarkets {
		flood = append(flood, creationOf(fmt.Sprint("north.m", i)))
	}
	created := 0
	for _, a := range north.ask(flood...) { // All at once, so that those in flight must count.
		if a.Code == call.OK {
			created++
		} else if a.Code != call.Overloaded || !strings.Contains(a.Detail, "close those that are over") {
			t.Fatalf("a creation got %+v", a)
		}
	}
	if created != clusterMarkets {
		t.Fatalf("%d markets were created", created)
	}

	north.kill()
	c.run(2 * time.Second)
	south.accept(flood[0]) // A retry finds its record.
	south.accept(betOn("north.m0", "a-bet"))
	south.accept(suspensionOf("north.m0", "goal"))
	south.accept(creationOf("south.oaks"))
	if a := south.insist(time.Second, creationOf("north.derby")); a.Code != call.Overloaded {
		t.Fatalf("under the next owner, one more creation got %+v", a)
	}
	closing := suspensionOf("north.m0", "full-time")
	closing.Status = schema.Closed
	south.accept(closing)
	south.accept(creationOf("north.derby"))
}
