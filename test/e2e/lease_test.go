package e2e

import (
	"cmp"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
)

// A failover cannot begin until the promises have run out. A drill would notice only those that
// last for 10 s, and no test may time a failover more closely, so this reads them instead.
func TestNoPromiseOutlastsTheConfiguredLease(t *testing.T) {
	c := start(t, rig.Options{Lease: lease.Longest}) // A lease of this length never grows.
	c.acceptEverywhere("north-1")
	for _, node := range c.nodes("north", "south", "witness") {
		await(t, node+" to show a promise", func() error {
			r, err := c.replica(node, derby)
			left := r.GetLease().AsDuration()
			must(t, expect(left <= lease.Longest, "%s is bound for another %v, under a lease of %v", node, left, lease.Longest))
			return cmp.Or(err, expect(left > 0, "it has none"))
		})
	}
}
