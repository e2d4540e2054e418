package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestNoCommandTakesAnEmptyRequestIDForNone(t *testing.T) {
	for _, noun := range []*cobra.Command{newMarket(), newBet(), newAccount()} {
		for _, cmd := range noun.Commands() {
			if flag := cmd.Flags().Lookup("request-id"); flag != nil && strings.Contains(flag.Usage, "default") && flag.Value.Set("") == nil {
				t.Errorf("%s would draw a new one", cmd.CommandPath())
			}
		}
	}
}
