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

func TestDevExplainsShardsThatWaitAndCanBeRecovered(t *testing.T) {
	c := start(t, rig.Options{})
	c.fault("wipe", "north", "witness")
	must(t, c.rig.Close())

	dir := c.options.Dir
	output, err := os.Create(filepath.Join(dir, "logs", "again.log"))
	must(t, err)
	defer output.Close()
	dev := exec.Command(harness.Binary(t), "dev", "--dir", dir)
	dev.Stdout, dev.Stderr = output, output
	must(t, dev.Start())
	defer func() {
		must(t, dev.Process.Signal(syscall.SIGTERM))
		must(t, dev.Wait())
	}()

	await(t, "dev to say why it waits", func() error {
		return mentions(c.log("again"), "lost their data: north-1, north-2, witness-1", "homeward recover --dir "+dir)
	})
	if _, err := os.Stat(filepath.Join(dir, "cluster.json")); err == nil {
		t.Error("cluster.json was written before every shard had an owner")
	}
	c.mustRefuse("recover --without north,witness --yes", "may give up acknowledged bets", "--accept-loss")
	c.operate("recover --without north,witness --yes --accept-loss")
	await(t, "dev to become ready", func() error { return mentions(c.log("again"), "Homeward is ready") })
}
