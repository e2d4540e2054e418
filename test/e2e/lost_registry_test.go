package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-odds/homeward/test/harness"
)

func TestARecoveryGoesAsAdvisedBesideANodeThatLostItsRegistry(t *testing.T) {
	slow(t)
	r := operatorsRig(t)
	r.must("token", "create", "wallet", "--role", "bets")
	harness.Await(t, "every node to save a registry", func() error {
		_, err := harness.Homeward(t, "token", "revoke", "wallet", "--dir", r.Dir)
		return err
	})
	for _, site := range []string{"north", "south", "witness"} {
		r.Fault("kill", site)
	}
	remove := func(file string) { harness.Must(t, os.RemoveAll(filepath.Join(r.Dir, "witness-1", "data", file))) }
	remove("homeward.registry")
	r.Fault("start", "south")
	r.Fault("start", "witness")

	const warning = "witness-1 has lost its registry"
	harness.Await(t, "the advice", func() error {
		out, _ := harness.Homeward(t, "status", "--json", "--dir", r.Dir)
		return harness.Mentions(out, "homeward recover --without north", warning, "homeward.amended")
	})
	out, _ := harness.Homeward(t, "recover", "--without", "north", "--yes", "--wait", "1s", "--dir", r.Dir)
	harness.Must(t, harness.Mentions(out, warning, "Waiting for owners"))

	r.Fault("kill", "witness")
	remove("homeward.registry")
	remove("homeward.amended")
	r.Fault("start", "witness")
	r.awaitAdmitted("witness-1", "admin", "GetStatus")
	r.must("recover", "--without", "north", "--yes")
}
