package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/test/harness"
)

// A cluster moves to other machines, and later back under its first names. The first disks that init
// made are still in the operator's folder, and three of those together are an empty cluster with the same id.
func TestFoundersThatAreAddedAgainNeverStartOnTheirFirstDisks(t *testing.T) {
	f := foundFleet(t, 1, 1)
	f.operate("market create north.final")
	f.operate("bet place north.final ana b1 --selection 1 --price 250 --stake 1000", "accepted")
	founders, stale := []string{"north-1", "south-1", "witness-1"}, f.copyFolder()
	for _, name := range founders {
		f.mustAdd(strings.Replace(name, "1", "2", 1))
		f.operate("node remove " + name)
		f.wipe(name)
	}
	restoreFirstDisk := func(name string) {
		harness.Run(t, exec.Command("cp", "-R", filepath.Join(f.asFounded, name, "data"), filepath.Join(f.dir, name)))
	}

	// A copy of the folder that missed the removal is no better.
	harness.Run(t, exec.Command("cp", filepath.Join(f.dir, "cluster.json"), stale))
	said, err := f.add("stale", stale, "north-1", f.host("north-1"))
	must(t, expect(err != nil && strings.Contains(said, "must start with no data"), "node add on a stale folder: %v\n%s", err, said))

	for _, name := range founders {
		restoreFirstDisk(name)
		said, err := f.add(name, f.dir, name, f.host(name))
		must(t, expect(err != nil && strings.Contains(said, "must start with no data"), "node add %s handed out its first disk: %v\n%s", name, err, said))
		must(t, os.RemoveAll(filepath.Join(f.dir, name, "data")))
		f.mustAdd(name)
	}
	f.operate("bet get north.final ana b1", "accepted")

	// The command cannot see a copy that was left on the host, so the node refuses it too.
	f.wipe("north-1")
	restoreFirstDisk("north-1")
	f.operate("certificate renew north-1")
	said, err = harness.Homeward(t, "serve", "--check", "--config", filepath.Join(f.dir, "homeward.toml"), "--node", "north-1")
	must(t, expect(err != nil && strings.Contains(said, "must start with no data"), "north-1 would start on its first disk: %v\n%s", err, said))
}

// Two operators each have a copy of the folder, and each adds "the next node".
func TestASecondAddMakesNoTwinOfAMember(t *testing.T) {
	f := foundFleet(t, 1, 1)
	second := f.copyFolder()
	f.mustAdd("north-2")

	said, err := f.add("twin", second, "north-2", f.host("north-9"))
	must(t, expect(err != nil && strings.Contains(said, "north-2 is already a member"), "the second add ended with %v:\n%s", err, said))
	must(t, expect(f.running["twin"] == nil, "a second north-2 was given credentials:\n%s", said))
}
