package archive

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

const rottenID = "the-bet-that-rots"

// rotting is a cluster with one bet that is to rot on every disk.
type rotting struct {
	*harness.Cluster
	t     *testing.T
	first client.Receipt
}

func startRotting(t *testing.T, archive string, beforeTheBet func(*rotting)) *rotting {
	c := &rotting{Cluster: harness.Start(t, rig.Options{Nodes: 1, Copies: 1, Archive: archive}), t: t}
	sdk := c.Client()
	harness.Must(t, sdk.CreateMarkets(t.Context(), &client.Market{Id: market, Selections: 2}))
	beforeTheBet(c)
	var err error
	c.first, err = sdk.PlaceBet(t.Context(), bet(rottenID))
	for i := 0; i < 300 && err == nil; i++ { // A replica keeps its newest 256 entries in memory too.
		_, err = sdk.PlaceBet(t.Context(), bet(client.NewRequestID()))
	}
	harness.Must(t, err)
	return c
}

func (c *rotting) rot() {
	for _, n := range c.Nodes {
		segments, _ := filepath.Glob(filepath.Join(n.DataDir, "shard-log", "*.segment"))
		for _, path := range segments {
			data, _ := os.ReadFile(path) // The witness may just have freed it.
			if at := bytes.Index(data, []byte(rottenID)); at >= 0 && n.Site != "witness" {
				f, err := os.OpenFile(path, os.O_WRONLY|os.O_SYNC, 0)
				harness.Must(c.t, err)
				_, err = f.WriteAt([]byte("?"), int64(at))
				harness.Must(c.t, err)
				harness.Must(c.t, f.Close())
			}
		}
	}
	c.awaitLogged("the log is damaged")
}

func (c *rotting) awaitLogged(text string) {
	for _, node := range []string{"north-1", "south-1"} {
		harness.Await(c.t, node+" to log", func() error { return harness.Mentions(harness.Log(c.Dir, node), text) })
	}
}

// requireWhole has South copy the bet from North, and then answer for it alone.
func (c *rotting) requireWhole() {
	c.awaitLogged("mended a damaged segment")
	c.Fault("wipe", "south")
	c.Fault("start", "south")
	c.AwaitEveryCopy()
	c.Fault("kill", "north")
	again, err := c.Client().PlaceBet(c.t.Context(), bet(rottenID))
	harness.Must(c.t, err)
	harness.Must(c.t, harness.Expect(proto.Equal(again.Record, c.first.Record), "a retry got %v, and not %v", again, c.first))
}

func TestAStoreMendsWhatHasRottedOnEveryDisk(t *testing.T) {
	t.Parallel()
	south := "file://" + t.TempDir()
	c := startRotting(t, "north=file://"+t.TempDir()+",south="+south, func(*rotting) {})
	heads := filepath.Join(t.TempDir(), "heads")
	saveHeads(t, c.Cluster, heads)
	harness.Await(t, "South's store to have the bet", func() error {
		_, err := harness.Homeward(t, "verify", south, "--heads", heads)
		return err
	})
	c.rot()
	c.requireWhole()
	harness.Must(t, harness.Mentions(harness.Log(c.Dir, "north-1")+harness.Log(c.Dir, "south-1"), "took damaged entries from a store"))
}

func TestABackupMendsWhatHasRottedOnEveryDisk(t *testing.T) {
	t.Parallel()
	early, late := t.TempDir(), t.TempDir()
	c := startRotting(t, "", func(c *rotting) { succeeds(t, "backup", early, "--dir", c.Dir) })
	succeeds(t, "backup", late, "--dir", c.Dir)
	harness.Must(t, harness.Mentions(succeeds(t, "mend", late, "--dir", c.Dir), "Nothing was changed"))
	c.rot()
	harness.Await(t, "status to fail", func() error {
		said, err := harness.Homeward(t, "status", "--dir", c.Dir)
		return harness.Expect(err != nil && harness.Mentions(said, "not known to be safe") == nil, "it said %s", said)
	})
	harness.Await(t, "the early backup to be refused", func() error {
		said, err := harness.Homeward(t, "mend", early, "--dir", c.Dir)
		return harness.Expect(err != nil && harness.Mentions(said, "north-1", "south-1", "the copy lacks entry") == nil, "it said %s", said)
	})
	harness.Must(t, harness.Mentions(succeeds(t, "mend", late, "--dir", c.Dir), ": mended"))
	c.requireWhole()
}
