package e2e

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/kestrel-odds/homeward/internal/lab/rig"
)

// A limit on the size of files fails the owner's writes as a full disk would.
func TestFullDiskTakesTheNodeOutAndLosesNothing(t *testing.T) {
	c := start(t, rig.Options{})
	c.mayExit = "north-1"
	stop := c.keepBetting()
	c.acceptEverywhere("north-1")
	limit := uint64(len(c.log("north-1"))) + 16<<10 // Its log is a file too, and needs room to say why.
	must(t, unix.Prlimit(c.pid("north-1"), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: limit, Max: limit}, nil))
	await(t, "north-1 to stop by itself", func() error {
		exits, err := c.rig.Exits()
		return cmp.Or(err, expect(len(exits) > 0, "it is still running"))
	})
	exits, err := c.rig.Exits()
	must(t, cmp.Or(err, expect(exits[0].Status == "exit status 1", "want a plain failure, got %v", exits[0])))
	must(t, mentions(exits[0].LastWords, "file too large"))
	c.acceptEverywhere("north-2")

	c.fault("start", "north-1")
	c.awaitReady("north-1")
	stop()
	c.fault("wipe", "south")
	c.acceptEverywhere("north-1")
	c.audit("north")
}

// pid finds a node's process by a command line that no other cluster shares.
func (c *cluster) pid(node string) int {
	c.t.Helper()
	processes, err := procfs.AllProcs()
	must(c.t, err)
	i := slices.IndexFunc(processes, func(p procfs.Proc) bool {
		line, _ := p.CmdLine() // A process that has ended has none.
		return slices.Equal(line, []string{c.options.Binary, "serve", "--config", c.configFile(), "--node", node})
	})
	must(c.t, expect(i >= 0, "%s is not running", node))
	return processes[i].PID
}

// The disks are small file systems of their own, so the test needs the right to mount them.
func TestFullDisksRefuseBetsUntilThereIsRoom(t *testing.T) {
	if testing.Short() {
		t.Skip("it needs root")
	}
	const size = 64 << 20
	c := start(t, rig.Options{})
	c.fault("kill", "witness")
	disk := mount(t, "tmpfs", 0, fmt.Sprint("size=", size))
	data, moved, filler := c.node("witness-1").DataDir, filepath.Join(disk, "data"), filepath.Join(disk, "filler")
	must(t, errors.Join(os.CopyFS(moved, os.DirFS(data)), os.RemoveAll(data), os.Symlink(moved, data)))

	// With no room at all the node cannot open its log, and waits instead of exiting.
	if err := os.WriteFile(filler, make([]byte, size), 0o600); !errors.Is(err, unix.ENOSPC) {
		t.Fatalf("filling the disk gave %v", err)
	}
	c.fault("start", "witness")
	await(t, "the witness to wait for room", func() error { return mentions(c.log("witness-1"), "will start again by itself") })
	must(t, os.Truncate(filler, 0))
	c.awaitReady("witness")
	status, err := c.status("witness-1")
	must(t, cmp.Or(err, expect(status.GetDisk().GetBudgetBytes() < size, "the budget is larger than the disk: %v", status.GetDisk())))

	c.fault("kill", "north")
	c.acceptEverywhere("south-1")
	must(t, os.WriteFile(filler, make([]byte, size*91/100), 0o600))
	c.awaitRefusal("south-1", derby, "resource_exhausted", "witness-1 has spent its disk budget")
	status, err = c.status("witness-1")
	must(t, cmp.Or(err, expect(status.GetDisk().GetFull() && !status.GetReady(), "the witness says %v", status.GetDisk())))

	must(t, os.Remove(filler))
	c.acceptEverywhere("south-1")
	c.audit("south")
}
