package archive

import (
	"bytes"
	"cmp"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/internal/storage/store"
	"github.com/kestrel-odds/homeward/internal/survey"
	"github.com/kestrel-odds/homeward/test/harness"
)

// MinIO checks its own bytes, so it goes on listing such an object, and fails each read of it.
func TestABitThatFlipsOnAnS3ServersDiskIsRepairedInEachKindOfObject(t *testing.T) {
	t.Parallel()
	north, disk, _ := startMinIOWithDisk(t)
	south := t.TempDir()
	c := harness.Start(t, rig.Options{Nodes: 1, Copies: 1, Shards: 1, VolumeBytes: "4KiB", KeepLocal: "0s", Archive: "north=" + north + ",south=file://" + south})
	cfg, err := config.Load(filepath.Join(c.Dir, bootstrap.ConfigFile))
	harness.Must(t, err)
	bucket, err := cfg.Archive[cfg.Nodes[0].ID.Site()].OpenToRead()
	harness.Must(t, err)
	sdk := c.Client()
	harness.Must(t, sdk.CreateMarkets(t.Context(), &client.Market{Id: market, Selections: 2}))
	var bets atomic.Int64
	var enough atomic.Bool
	load := make(chan error, 1)
	go func() {
		var err error
		for ; err == nil && !enough.Load(); bets.Add(1) {
			if _, err = sdk.PlaceBet(t.Context(), bet(client.NewRequestID())); bets.Load() > 300 {
				time.Sleep(50 * time.Millisecond) // Or there would soon be more files than a scrub reads in a round.
			}
		}
		load <- err
	}()

	// South's shard is idle, so no volume takes the place of its first piece.
	var objects []string
	harness.Await(t, "an object of each kind, and a volume that both regions have evicted", func() error {
		objects = nil
		for _, pattern := range []string{"volumes/north-0/*.volume", "pieces/south-0/*/*.piece", "receipts/north-0.*", "store.json"} {
			if found, _ := filepath.Glob(filepath.Join(disk, cfg.Cluster, pattern)); len(found) > 0 {
				objects = append(objects, strings.TrimPrefix(found[0], disk+"/"))
			}
		}
		err := harness.Expect(len(objects) == 4, "there are %q", objects)
		for _, n := range c.Nodes {
			stubs, _ := filepath.Glob(filepath.Join(store.VolumesDir(n.DataDir), "north-0", "*.stub"))
			err = cmp.Or(err, harness.Expect(len(stubs) > 0 || n.Site == "witness", "%s has no stub", n.Name))
		}
		return err
	})
	volume, souths := objects[0], filepath.Join(south, objects[0])
	flip := func(name string) {
		harness.Await(t, name+" to stand still", func() error { // A receipt may be replaced meanwhile.
			content, err := bucket.Read(t.Context(), name, 0, 1<<20)
			if err != nil {
				return err
			}
			return flipWithin(filepath.Join(disk, name, "xl.meta"), content) // MinIO keeps a small object there.
		})
	}

	// South's copy is out of reach at first, so that the time before the repair can be seen.
	harness.Must(t, os.Rename(souths, filepath.Join(south, "away")))
	for _, folder := range []string{disk, south} { // So are the pieces that it was made of, and South's cache.
		harness.Must(t, os.RemoveAll(filepath.Join(folder, cfg.Cluster, "pieces", "north-0", "0000000000000")))
	}
	c.Fault("kill", "south")
	c.Fault("start", "south")
	flip(volume)
	flip(objects[1])
	harness.Await(t, "North to find the rot, and to count as no copy", func() error {
		s, err := survey.Surveyor{Cluster: c.Cluster, Timeout: time.Second}.Take(t.Context())
		if err != nil {
			return err
		}
		return cmp.Or(harness.Mentions(harness.Log(c.Dir, "north-1"), path.Base(volume), path.Base(objects[1])),
			harness.Expect(s.Node("north-1").Verifying != nil && !s.Shards[0].Redundant, "it counts"))
	})
	harness.Must(t, os.Rename(filepath.Join(south, "away"), souths))
	awaitGood := func() {
		harness.Await(t, "North's store to be good", func() error {
			for _, name := range []string{volume, objects[2], objects[3]} { // A longer piece may take the place of the rotten one.
				if _, err := bucket.Read(t.Context(), name, 0, 1<<20); err != nil {
					return err
				}
			}
			said, _ := harness.Homeward(t, "verify", north)
			return harness.Mentions(said, "The store is good")
		})
	}
	awaitGood()
	flip(objects[2])
	flip(objects[3])
	awaitGood()
	c.AwaitEveryCopy()

	enough.Store(true)
	harness.Must(t, <-load)
	exported := strings.Count(succeeds(t, "export", "--dir", c.Dir), `"bet":`)
	harness.Must(t, harness.Expect(int64(exported) == bets.Load(), "the export has %d bets of %d", exported, bets.Load()))
}

// flipWithin changes one bit in the middle of some bytes of a file.
func flipWithin(name string, content []byte) error {
	whole, err := os.ReadFile(name)
	at := bytes.Index(whole, content)
	if err = cmp.Or(err, harness.Expect(at >= 0, "%s does not hold the object", name)); err != nil {
		return err
	}
	whole[at+len(content)/2] ^= 1
	return os.WriteFile(name, whole, 0o600)
}
