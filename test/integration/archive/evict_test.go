package archive

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/internal/storage/store"
	"github.com/kestrel-odds/homeward/test/harness"
)

func TestHistoryThatHasLeftTheDisksIsReadFromTheStores(t *testing.T) {
	north, server := startMinIO(t)
	folder := t.TempDir()
	south := "file://" + folder
	c := harness.Start(t, rig.Options{VolumeBytes: "4KiB", KeepLocal: "0s", Archive: "north=" + north + ",south=" + south})
	cfg, err := config.Load(filepath.Join(c.Dir, bootstrap.ConfigFile))
	harness.Must(t, err)
	sdk := c.Client()
	harness.Must(t, sdk.CreateMarkets(t.Context(), &client.Market{Id: market, Selections: 2}))
	records := map[string]client.Receipt{}
	place := func() {
		id := client.NewRequestID()
		records[id], err = sdk.PlaceBet(t.Context(), bet(id))
		harness.Must(t, err)
	}
	for range 200 {
		place()
	}
	retryAll := func() {
		for id, first := range records {
			again, err := sdk.PlaceBet(t.Context(), bet(id))
			harness.Must(t, harness.Expect(proto.Equal(again.Record, first.Record), "a retry got %v, and not %v: %v", again, first, err))
		}
	}
	count := func(pattern string) (n int) {
		for _, node := range cfg.Nodes {
			found, _ := filepath.Glob(filepath.Join(store.VolumesDir(node.DataDir), "*", pattern))
			n += len(found)
		}
		return n
	}
	// A replica packs only up to the commit index that it has saved. It saves that once a second, and only with a new entry.
	harness.Await(t, "each replica to have evicted two volumes", func() error {
		place()
		return harness.Expect(count("*.stub") >= 8, "there are %d stubs", count("*.stub"))
	})
	harness.Await(t, "every volume to be evicted", func() error {
		return harness.Expect(count("*.stub") >= 8 && count("*.volume") == 0, "there are %d stubs and %d volumes", count("*.stub"), count("*.volume"))
	})

	// North's nodes start, and take and answer everything, while their store hangs.
	harness.Must(t, server.Signal(syscall.SIGSTOP))
	t.Cleanup(func() { _ = server.Signal(syscall.SIGCONT) })
	c.Fault("kill", "north")
	c.Fault("start", "north")
	retryAll()
	_, err = sdk.PlaceBet(t.Context(), bet(client.NewRequestID()))
	harness.Must(t, err)
	heads, backup := filepath.Join(t.TempDir(), "heads"), t.TempDir()
	saveHeads(t, c, heads)
	succeeds(t, "backup", backup, "--dir", c.Dir)
	succeeds(t, "verify", backup, "--heads", heads)
	harness.Must(t, server.Signal(syscall.SIGCONT))
	c.AwaitEveryCopy()

	harness.Must(t, harness.Mentions(harness.Log(c.Dir, "south-1")+harness.Log(c.Dir, "south-2"), "evicted a volume"))

	// South is lost with its store, and gets all of it again from North's.
	c.Fault("kill", "south")
	c.Fault("wipe", "south")
	harness.Must(t, os.RemoveAll(filepath.Join(folder, cfg.Cluster)))
	c.Fault("start", "south")
	c.AwaitEveryCopy()
	harness.Await(t, "South's store to be good", func() error {
		said, _ := harness.Homeward(t, "verify", south, "--heads", heads)
		return harness.Mentions(said, "The store is good", "passes through its head")
	})

	// Every site is lost, and a volume of South's store.
	for _, site := range []string{"north", "south", "witness"} {
		c.Fault("kill", site)
	}
	volumes, _ := filepath.Glob(filepath.Join(folder, cfg.Cluster, "volumes", "*", "*.volume"))
	harness.Must(t, os.Remove(volumes[0]))
	sdk = restore(t, south, north).Client()
	retryAll()
}
