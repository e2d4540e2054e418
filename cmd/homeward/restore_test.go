package main

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/ops/devdir"
)

// The nodes run elsewhere, so only the operator's files can show that they have a ledger.
func TestALeftOverTokenLetsNoRestoreIntoAUsedFolder(t *testing.T) {
	founded, refused := topology.Generation(1).String(), topology.Generation(2).String()
	for story, play := range map[string]func(devdir.Keyring) error{
		"a founding was cut short": func(k devdir.Keyring) error { return k.Hold(founded, "a") },
		"it had adopted its token": func(k devdir.Keyring) error { return errors.Join(k.Hold(founded, "a"), k.Adopt(t.Context(), founded)) },
		"a salvage was cut short": func(k devdir.Keyring) error {
			return errors.Join(k.Hold(founded, "a"), k.Adopt(t.Context(), founded), k.Finish(founded), k.Hold(refused, "b"))
		},
	} {
		dir, host := t.TempDir(), []string{"127.0.0.1"}
		c, err := bootstrap.Plan{North: host, South: host, Witness: host, Shards: 1}.Config()
		if err = errors.Join(err, bootstrap.Create(dir, c, bootstrap.ClientFile), play(devdir.KeyringOf(dir))); err != nil {
			t.Fatal(err)
		}
		cmd := newRestore()
		cmd.SilenceUsage, cmd.SilenceErrors = true, true
		cmd.SetArgs([]string{"--dir", dir, t.TempDir()})
		if err := cmd.ExecuteContext(t.Context()); !strings.Contains(fmt.Sprint(err), "has been used") {
			t.Errorf("if %s, got %v", story, err)
		}
	}
}
