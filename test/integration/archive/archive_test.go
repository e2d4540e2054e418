// Package archive gives North a real S3 server for its store, and South a folder.
package archive

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/ops/devdir"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/internal/storage/archive"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
	"github.com/kestrel-odds/homeward/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const market = "north.final"

func TestAClusterIsArchivedAndRestoredFromOneStore(t *testing.T) {
	north, server := startMinIO(t)
	south := "file://" + t.TempDir()
	c := harness.Start(t, rig.Options{VolumeBytes: "4KiB", Archive: "north=" + north + ",south=" + south})
	cfg, err := config.Load(filepath.Join(c.Dir, bootstrap.ConfigFile))
	harness.Must(t, err)
	sdk := c.Client()
	harness.Must(t, sdk.CreateMarkets(t.Context(), &client.Market{Id: market, Selections: 2}))
	records := map[string]client.Receipt{}
	place := func(count int) {
		for range count {
			id := client.NewRequestID()
			records[id], err = sdk.PlaceBet(t.Context(), bet(id))
			harness.Must(t, err)
		}
	}
	heads := filepath.Join(t.TempDir(), "heads")
	awaitGood := func(store string) {
		harness.Await(t, "the store to be good", func() error {
			said, _ := harness.Homeward(t, "verify", store, "--heads", heads)
			return harness.Mentions(said, "The store is good", "passes through its head")
		})
	}

	// Bets go on while a store hangs, and nodes stop and start.
	place(100)
	harness.Must(t, server.Signal(syscall.SIGSTOP))
	t.Cleanup(func() { _ = server.Signal(syscall.SIGCONT) })
	place(100)
	saveHeads(t, c, heads)
	awaitGood(south)
	c.Restart()
	harness.Must(t, server.Signal(syscall.SIGCONT))
	awaitGood(north)
	succeeds(t, "backup", t.TempDir(), "--dir", c.Dir)
	harness.Await(t, "the status", func() error {
		said, _ := harness.Homeward(t, "status", "--dir", c.Dir)
		return harness.Mentions(said, "North's store has", "South's store has", "is whole through", "The last backup began")
	})

	// One changed bit is found, and repaired.
	c.Fault("kill", "north")
	store, err := cfg.Archive[topology.North].Open("test")
	harness.Must(t, err)
	id, _ := topology.ShardOf(market, cfg.Shards)
	folder := cfg.Cluster + "/volumes/" + volume.Folder(id)
	volumes, err := store.List(t.Context(), folder, "")
	harness.Must(t, err)
	rest, err := store.List(t.Context(), folder, volumes[0].Name)
	harness.Must(t, harness.Expect(err == nil && len(rest) == len(volumes)-1, "after the first of %v it lists %v: %v", volumes, rest, err))
	name := folder + "/" + volumes[0].Name
	content, err := store.Read(t.Context(), name, 0, 1<<20)
	harness.Must(t, err)
	beyond, err := store.Read(t.Context(), name, int64(len(content)), 1)
	harness.Must(t, harness.Expect(err == nil && len(beyond) == 0, "beyond its end, it read %q: %v", beyond, err))
	content[len(content)/2] ^= 1
	harness.Must(t, store.Write(t.Context(), name, archive.Bytes(content)))
	said, err := harness.Homeward(t, "verify", north)
	harness.Must(t, harness.Expect(err != nil && harness.Mentions(said, name, "fails its checksum") == nil, "verify says %s", said))
	c.Fault("start", "north")
	awaitGood(north)

	// Every site is lost, and South's store.
	for _, site := range []string{"north", "south", "witness"} {
		c.Fault("kill", site)
	}
	sdk = restore(t, north).Client()
	for id, first := range records {
		again, err := sdk.PlaceBet(t.Context(), bet(id))
		harness.Must(t, err)
		harness.Must(t, harness.Expect(proto.Equal(again.Record, first.Record), "a retry got %v, and not %v", again, first))
	}
	fresh, err := sdk.PlaceBet(t.Context(), bet(client.NewRequestID()))
	harness.Must(t, harness.Expect(fresh.Record.GetReason() == pb.Reason_REASON_MARKET_SUSPENDED, "it is not halted: %v, %v", fresh, err))
}

func bet(id string) client.Bet {
	return client.Bet{Market: market, Account: "ana", RequestID: id, Selection: 1, Side: pb.Side_SIDE_BACK, Price: 250, Stake: 1}
}

func succeeds(t *testing.T, args ...string) string {
	t.Helper()
	return harness.Run(t, exec.Command(harness.Binary(t), args...))
}

// saveHeads keeps only the command's standard output, as a shell would. It reports on the other if it has to wait for a node.
func saveHeads(t *testing.T, c *harness.Cluster, file string) {
	t.Helper()
	heads := exec.Command(harness.Binary(t), "heads", "--dir", c.Dir)
	heads.Stderr = t.Output()
	table, err := heads.Output()
	harness.Must(t, err)
	harness.Must(t, os.WriteFile(file, table, 0o600))
}

func restore(t *testing.T, stores ...string) *harness.Cluster {
	dir := t.TempDir()
	file := filepath.Join(dir, bootstrap.ConfigFile)
	succeeds(t, "init", "--dir", dir, "--shards", "2", "--north", "127.0.0.1,127.0.0.1", "--south", "127.0.0.1,127.0.0.1", "--witness", "127.0.0.1")
	cfg, err := config.Load(file)
	harness.Must(t, err)
	for i := range cfg.Nodes {
		cfg.Nodes[i].URL = "http://" + harness.FreeAddress(t)
	}
	harness.Must(t, bootstrap.SaveConfig(dir, cfg))
	harness.Must(t, os.Rename(filepath.Join(dir, bootstrap.ClientFile), filepath.Join(dir, devdir.StoredFile)))
	harness.Must(t, harness.Mentions(succeeds(t, append([]string{"restore", "--config", file}, stores...)...), "verified through", "starts halted"))
	return harness.Start(t, rig.Options{Dir: dir})
}

// startMinIO returns the URL of a folder in an empty bucket.
func startMinIO(t *testing.T) (string, *os.Process) {
	url, _, server := startMinIOWithDisk(t)
	return url, server
}

// startMinIOWithDisk also returns where the server keeps that folder.
func startMinIOWithDisk(t *testing.T) (url, disk string, _ *os.Process) {
	const program, user, password = "/opt/minio/bin/minio", "homeward", "only-for-this-test"
	if _, err := os.Stat(program); err != nil {
		t.Fatal("this test needs MinIO: micromamba create -p /opt/minio -c conda-forge minio-server")
	}
	home, address := t.TempDir(), harness.FreeAddress(t)
	data, keys := filepath.Join(home, "data"), filepath.Join(home, "keys")
	harness.Must(t, os.MkdirAll(filepath.Join(data, "ledger"), 0o700))
	harness.Must(t, os.WriteFile(keys, []byte("AWS_ACCESS_KEY_ID="+user+"\nAWS_SECRET_ACCESS_KEY="+password+"\n"), 0o600))
	server := exec.Command(program, "server", "--quiet", "--address", address, data)
	server.Env = []string{"HOME=" + home, "MINIO_ROOT_USER=" + user, "MINIO_ROOT_PASSWORD=" + password, "MINIO_BROWSER=off", "MINIO_UPDATE=off"}
	harness.Serve(t, server)
	harness.Await(t, "MinIO", func() error {
		answer, err := http.Get("http://" + address + "/minio/health/cluster")
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		return harness.Expect(answer.StatusCode == http.StatusOK, "it says %s", answer.Status)
	})
	return "s3://ledger/north?endpoint=http://" + address + "&credentials=" + keys, filepath.Join(data, "ledger", "north"), server.Process
}
