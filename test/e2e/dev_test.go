package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

func TestDevExplainsShardsThatWaitAndCanBeSalvaged(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes ten seconds")
	}
	c := start(t, rig.Options{})
	c.fault("wipe", "north", "witness")
	must(t, c.rig.Close())

	dir := c.options.Dir
	c.devAgain()
	await(t, "dev to say why it waits", func() error {
		return mentions(c.log("again"), "lost their data: north-1, north-2, witness-1", "homeward status --dir "+dir, "homeward salvage --without north-1,north-2,witness-1")
	})
	if _, err := os.Stat(filepath.Join(dir, "cluster.json")); err == nil {
		t.Error("cluster.json was written before every shard had an owner")
	}
	c.mustRefuse("recover --without north,witness --yes", "may give up acknowledged bets", "homeward salvage")
	c.operate("salvage --without north,witness --yes")
	await(t, "dev to become ready", func() error { return mentions(c.log("again"), "Homeward is ready") })
}

// Empty nodes can always be founded anew, so only an operator may decide that.
func TestDevDoesNotFoundAClusterAgain(t *testing.T) {
	skipIfShort(t)
	c := startSmall(t, rig.Options{Nodes: 1, Copies: 1})
	c.fault("wipe", "north", "south", "witness")
	must(t, c.rig.Close())
	c.takeNewPorts()
	c.devAgain()
	await(t, "dev to say why it waits", func() error { return mentions(c.log("again"), "If it has ever taken a bet, do not") })
	c.operate("found")
	await(t, "dev to become ready", func() error { return mentions(c.log("again"), "Homeward is ready") })
}

// devAgain runs dev on a cluster that has been stopped, without waiting for it, and logs to "again".
func (c *cluster) devAgain() {
	output, err := os.Create(filepath.Join(c.options.Dir, "logs", "again.log"))
	must(c.t, err)
	defer output.Close()
	dev := exec.Command(harness.Binary(c.t), "dev", "--dir", c.options.Dir)
	dev.Stdout, dev.Stderr = output, output
	must(c.t, dev.Start())
	c.t.Cleanup(func() {
		must(c.t, dev.Process.Signal(syscall.SIGTERM))
		must(c.t, dev.Wait())
	})
}
