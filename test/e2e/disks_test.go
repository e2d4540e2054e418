package e2e

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
)

// Each disk is ruined after it has acknowledged bets. Once it has been rebuilt, a
// region is lost that leaves it among the last majority, where it is needed.
func TestRuinedDisksAreNoticedAndRebuilt(t *testing.T) {
	slow(t)
	for found, ruin := range map[string]func(c *cluster, target string){
		"empty":   func(c *cluster, target string) { c.fault("wipe", target) },
		"old":     func(c *cluster, target string) { c.fault("rollback", target) },
		"damaged": func(c *cluster, target string) { c.damage(target, "shard-log") },
	} {
		for _, target := range []string{"north-1", "north", "witness"} {
			t.Run(found+"/"+target, func(t *testing.T) {
				c := start(t, rig.Options{})
				c.fault("snapshot", target)
				stop := c.keepBetting()
				c.acceptEverywhere("north-1")
				c.awaitAcknowledged(target)
				ruin(c, target)
				c.acceptEverywhere("south-1")
				c.fault("start", target)
				c.awaitFound(target, found)
				c.awaitReady(target)
				stop()

				c.fault("wipe", "south")
				c.acceptEverywhere("north-1")
				c.audit("north")
			})
		}
	}
}

// North acknowledges bets that only the witness has a copy of, and loses them.
func TestWitnessKeepsWhatARolledBackRegionForgot(t *testing.T) {
	c := start(t, rig.Options{})
	c.fault("snapshot", "north")
	c.fault("kill", "south")
	c.acceptEverywhere("north-1")
	c.fault("rollback", "north")
	c.fault("start", "north", "south")
	c.acceptEverywhere("south-1")
	c.awaitFound("north", "old")
	c.audit("north", "south")
}

// An index that came back without its old keys would charge a retry again. Both
// of North's meet the same fate, or the sound one could answer for the other.
func TestIndexIsRebuiltFromTheLog(t *testing.T) {
	slow(t)
	for name, ruin := range map[string]func(c *cluster){
		"damaged": func(c *cluster) { c.damage("north", "shard-index") },
		"deleted": func(c *cluster) {
			for _, node := range c.nodes("north") {
				must(c.t, os.RemoveAll(c.indexDir(node)))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, rig.Options{})
			bet := c.newBet(derby)
			original := c.place("north-1", bet).Record
			c.fillIndexes()
			c.restart(nil) // A clean stop finishes the writing.
			c.fault("kill", "north")
			ruin(c)
			c.fault("start", "north")
			c.awaitReady("north")
			c.awaitFound("north", "intact") // The log was not given up along with the index.
			for _, node := range c.nodes("north") {
				must(t, expect(name == "deleted" || mentions(c.log(node), "index", "rebuild it from the log") == nil, "%s kept its index", node))
			}

			c.fault("wipe", "south")
			c.mustEqual(c.place("north-1", bet).Record, original)
			c.mustEqual(c.place("north-2", bet).Record, original)
			c.acceptEverywhere("north-1")
			c.audit("north")
		})
	}
}

func (c *cluster) indexDir(node string) string {
	return filepath.Join(c.node(node).DataDir, "shard-index")
}

// fillIndexes bets until both of North's indexes are being written out.
func (c *cluster) fillIndexes() {
	c.t.Helper()
	begun := func(node string) bool { return len(filesUnder(c.t, c.indexDir(node))) > 0 }
	await(c.t, "enough bets for the indexes to be written out", func() error {
		c.flood(derby, 8192)
		return expect(begun("north-1") && begun("north-2"), "one is still empty")
	})
}

func (c *cluster) awaitFound(target, found string) {
	c.t.Helper()
	for _, node := range c.nodes(target) {
		await(c.t, node+" to find its disk "+found, func() error {
			status, err := c.status(node)
			return cmp.Or(err, expect(status.GetDisk().GetFound() == found, "it says %v", status.GetDisk()))
		})
	}
}

// awaitAcknowledged returns once the target has synced something new, and told
// South so. Only then can South know that an earlier copy of its disk is old.
func (c *cluster) awaitAcknowledged(target string) {
	c.t.Helper()
	market, nodes := markets[2], c.nodes(target)
	before := c.awaitReplica("south-1", market, "to own "+market, (*pb.Replica).GetRedundant)
	c.accept("south-1", market)
	c.awaitReplica("south-1", market, "to hear from "+target, func(r *pb.Replica) bool {
		return r.Role == pb.Role_ROLE_OWNING && !slices.ContainsFunc(r.Followers, func(f *pb.Follower) bool {
			return slices.Contains(nodes, f.Node) && f.Synced <= before.Last
		})
	})
}

// damage kills the target, and changes bytes all through one folder of its disks.
func (c *cluster) damage(target, folder string) {
	c.t.Helper()
	const stride = 61
	c.fault("kill", target)
	for _, node := range c.nodes(target) {
		files := filesUnder(c.t, filepath.Join(c.node(node).DataDir, folder))
		must(c.t, expect(len(files) > 0, "%s has nothing in %s", node, folder))
		for path, data := range files {
			for i := 0; i < len(data); i += stride {
				data[i] ^= 0xff
			}
			must(c.t, os.WriteFile(path, data, 0o600))
		}
	}
}

// filesUnder returns the contents of the files that hold anything, by path.
func filesUnder(t *testing.T, dir string) map[string][]byte {
	t.Helper()
	files := make(map[string][]byte)
	must(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		data, err := os.ReadFile(path)
		if len(data) > 0 {
			files[path] = data
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil // A running node has renamed it.
		}
		return err
	}))
	return files
}
