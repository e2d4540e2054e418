package main

import (
	"testing"

	"github.com/spf13/cobra"
)

// A command that ignored HOMEWARD_DIR could act on another cluster than the commands before it.
func TestEveryDirFlagHonoursTheEnvironment(t *testing.T) {
	t.Setenv("HOMEWARD_DIR", "elsewhere")
	var check func(*cobra.Command)
	check = func(cmd *cobra.Command) {
		// With an empty default, the folder is chosen when the command runs.
		if dir := cmd.Flag("dir"); dir != nil && dir.DefValue != "" && dir.DefValue != "elsewhere" {
			t.Errorf("%s would use %s", cmd.CommandPath(), dir.DefValue)
		}
		for _, sub := range cmd.Commands() {
			check(sub)
		}
	}
	check(newRoot())
}

func TestARestoreFillsTheClusterThatTheEnvironmentNames(t *testing.T) {
	t.Setenv("HOMEWARD_DIR", "elsewhere")
	says(t, "restore nowhere", "no configuration: open elsewhere/homeward.toml")
}
