package main

import (
	"errors"
	"fmt"
	"math/big"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kestrel-odds/homeward/internal/base/words"
)

// newNoun returns a command that only holds verbs, and refuses one it lacks.
func newNoun(name, short, example string) *cobra.Command {
	return &cobra.Command{
		Use:     name,
		Short:   short,
		Example: example,
		Args:    wantVerb,
		RunE:    func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
}

func wantVerb(cmd *cobra.Command, args []string) error {
	if len(args) == 0 {
		return nil
	}
	var verbs []string
	for _, verb := range cmd.Commands() {
		verbs = append(verbs, verb.Name())
	}
	return fmt.Errorf("unknown command %q for %q: use %s", args[0], cmd.CommandPath(), words.Either(verbs))
}

// wantArgs is cobra.RangeArgs with an error that shows what to type.
func wantArgs(least, most int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) < least || len(args) > most {
			return withExample(cmd, errors.New("usage: "+cmd.UseLine()))
		}
		return nil
	}
}

func withExample(cmd *cobra.Command, mistake error) error {
	if cmd.Example == "" {
		return mistake
	}
	return fmt.Errorf("%w\nfor example:\n%s", mistake, cmd.Example)
}

// decimal is an integer flag that is always read in base ten. By itself pflag follows
// Go's syntax, so a stake of 0100, as a fixed-width file has it, would be a bet of 64.
type decimal struct{ pflag.Value }

func (d decimal) Set(text string) error {
	n, ok := new(big.Int).SetString(text, 10)
	if !ok {
		return errors.New("give a whole number, in digits only")
	}
	if d.Value.Set(n.String()) != nil {
		return errors.New("it is out of range")
	}
	return nil
}

// useDecimals applies to every integer flag of a command, and of those below it.
func useDecimals(cmd *cobra.Command) {
	visitFlags(cmd, func(f *pflag.Flag) {
		if kind := strings.TrimRight(f.Value.Type(), "0123456789"); kind == "int" || kind == "uint" {
			f.Value = decimal{f.Value}
		}
	})
}

func visitFlags(cmd *cobra.Command, visit func(*pflag.Flag)) {
	cmd.Flags().VisitAll(visit)
	cmd.PersistentFlags().VisitAll(visit)
	for _, sub := range cmd.Commands() {
		visitFlags(sub, visit)
	}
}
