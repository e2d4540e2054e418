package e2e

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

// That generation doubts the operator's token, and cluster.json has moved on from its admin's.
func TestDisksOfAnEarlierSalvageCanBeSalvagedAgain(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes three salvages")
	}
	r := &accessRig{Cluster: harness.Start(t, rig.Options{Nodes: 1}), t: t}
	salvage := func(args ...string) {
		harness.Await(t, "a salvage", func() error {
			out, err := harness.Homeward(t, append([]string{"salvage", "--yes", "--dir", r.Dir}, args...)...)
			return harness.Expect(err == nil, "%s", out)
		})
		r.Reload()
	}
	salvage()
	r.AwaitEveryCopy()
	r.Fault("kill", "south")
	salvage("--without=south")
	r.Fault("kill", "north")
	r.Fault("wipe", "witness")
	r.Fault("start", "witness")
	r.Fault("start", "south")
	salvage("--without=north,witness")
}
