package archive

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

// South and the witness are put back to copies from one moment, so neither knows better than the other.
func TestARecoveryIsRefusedOnDisksThatAreOlderThanAStore(t *testing.T) {
	t.Parallel()
	south := "file://" + t.TempDir()
	c := harness.Start(t, rig.Options{Nodes: 1, Copies: 1, Shards: 1, Archive: "north=file://" + t.TempDir() + ",south=" + south})
	harness.Must(t, c.Client().CreateMarkets(t.Context(), &client.Market{Id: market, Selections: 2}))
	inEach := func(action string, sites ...string) {
		for _, site := range sites {
			c.Fault(action, site)
		}
	}
	inEach("kill", "north", "south", "witness")
	inEach("snapshot", "south", "witness")
	inEach("start", "north", "south", "witness")
	first, err := c.Client().PlaceBet(t.Context(), bet("later"))
	harness.Must(t, err)
	heads := filepath.Join(t.TempDir(), "heads")
	saveHeads(t, c, heads)
	harness.Await(t, "South's store to have the bet", func() error {
		_, err := harness.Homeward(t, "verify", south, "--heads", heads)
		return err
	})
	inEach("kill", "north")
	inEach("rollback", "south", "witness")
	inEach("start", "south", "witness")

	harness.Await(t, "recover to refuse", func() error {
		said, _ := harness.Homeward(t, "recover", "--without", "north", "--dir", c.Dir)
		return harness.Mentions(said, "which no remaining log has", "homeward salvage --without north")
	})
	harness.Await(t, "status to advise the same", func() error {
		said, _ := harness.Homeward(t, "status", "--dir", c.Dir)
		return harness.Mentions(said, "which no remaining log has", "homeward salvage --without north", "Are bets safe? Not certain")
	})
	succeeds(t, "salvage", "--without", "north", "--yes", "--dir", c.Dir)
	c.Reload()
	again, err := c.Client().PlaceBet(t.Context(), bet("later"))
	harness.Must(t, harness.Expect(proto.Equal(again.Record, first.Record), "a retry got %v, and not %v: %v", again, first, err))
}

// The stores are the only evidence that the disks are old, and neither is mounted.
func TestARecoveryThatCanReadNoStoreNeedsTheirNames(t *testing.T) {
	t.Parallel()
	north, south := filepath.Join(t.TempDir(), "store"), filepath.Join(t.TempDir(), "store")
	harness.Must(t, errors.Join(os.Mkdir(north, 0o700), os.Mkdir(south, 0o700)))
	c := harness.Start(t, rig.Options{Nodes: 1, Copies: 1, Shards: 1, Archive: "north=file://" + north + ",south=file://" + south})
	harness.Must(t, c.Client().CreateMarkets(t.Context(), &client.Market{Id: market, Selections: 2}))
	heads := filepath.Join(t.TempDir(), "heads")
	saveHeads(t, c, heads)
	harness.Await(t, "South's store to have the market", func() error {
		_, err := harness.Homeward(t, "verify", "file://"+south, "--heads", heads)
		return err
	})
	for _, site := range []string{"north", "south", "witness"} {
		c.Fault("kill", site)
	}
	for _, store := range []string{north, south} {
		harness.Must(t, errors.Join(os.Rename(store, store+".away"), os.Symlink(store, store))) // A link to itself cannot be read.
	}
	c.Fault("start", "south")
	c.Fault("start", "witness")
	recovery := func(flags ...string) (string, error) {
		return harness.Homeward(t, append([]string{"recover", "--without", "north", "--dir", c.Dir}, flags...)...)
	}
	said, err := recovery("--yes")
	harness.Must(t, harness.Expect(err != nil, "it went on with no store read:\n%s", said))
	harness.Must(t, harness.Mentions(said, "--give-up 'north-store' --give-up 'south-store'"))
	said, err = recovery("--yes", "--give-up", "north-store")
	harness.Must(t, harness.Expect(err != nil, "one name gave up both stores:\n%s", said))
	said, _ = recovery("--give-up", "north-store", "--give-up", "south-store")
	harness.Must(t, harness.Mentions(said, "not compared", "Type yes"))

	harness.Must(t, errors.Join(os.Remove(south), os.Rename(south+".away", south)))
	said, err = recovery("--yes")
	harness.Must(t, harness.Expect(err == nil, "the lost region's store alone stops it:\n%s", said))
}
