package archive

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

// North and the witness are lost, and South has only old disks. Its store has every bet.
func TestASalvageKeepsWhatOnlyAStoreHolds(t *testing.T) {
	northStore, south := t.TempDir(), "file://"+t.TempDir()
	c := harness.Start(t, rig.Options{Nodes: 1, Copies: 1, VolumeBytes: "4KiB", Archive: "north=file://" + northStore + ",south=" + south})
	sdk := c.Client()
	harness.Must(t, sdk.CreateMarkets(t.Context(), &client.Market{Id: market, Selections: 2}))
	records := map[string]client.Receipt{}
	place := func(count int) {
		for range count {
			id := client.NewRequestID()
			receipt, err := sdk.PlaceBet(t.Context(), bet(id))
			harness.Must(t, err)
			records[id] = receipt
		}
	}
	place(5)
	disk, old := c.Nodes[slices.IndexFunc(c.Nodes, func(n client.Node) bool { return n.Name == "south-1" })].DataDir, filepath.Join(t.TempDir(), "old")
	c.Fault("kill", "south")
	harness.Run(t, exec.Command("cp", "-a", disk, old))
	c.Fault("start", "south")
	place(60)
	heads := filepath.Join(t.TempDir(), "heads")
	saveHeads(t, c, heads)
	harness.Await(t, "South's store to have every bet", func() error {
		_, err := harness.Homeward(t, "verify", south, "--heads", heads)
		return err
	})

	c.Fault("kill", "north")
	c.Fault("wipe", "south")
	c.Fault("wipe", "witness")
	harness.Must(t, os.RemoveAll(northStore))
	harness.Run(t, exec.Command("cp", "-aT", old, disk))
	c.Fault("start", "south")
	c.Fault("start", "witness")
	refusal, err := exec.Command(harness.Binary(t), "salvage", "--without", "north", "--yes", "--dir", c.Dir).CombinedOutput()
	harness.Must(t, harness.Expect(err != nil, "it went on past a store that it could not read"))
	harness.Must(t, harness.Mentions(string(refusal), "cannot read north's store"))
	harness.Must(t, harness.Mentions(string(refusal), "--give-up 'north-store'"))
	said := succeeds(t, "salvage", "--without", "north", "--yes", "--give-up", "north-store", "--dir", c.Dir)
	harness.Must(t, harness.Mentions(said, "given up whatever cannot be kept of north-store"))

	c.Cluster, err = client.LoadCluster(c.File())
	harness.Must(t, err)
	sdk = c.Client()
	for id, first := range records {
		again, err := sdk.PlaceBet(t.Context(), bet(id))
		harness.Must(t, err)
		harness.Must(t, harness.Expect(proto.Equal(again.Record, first.Record), "a retry got %v, and not %v", again, first))
	}
}
