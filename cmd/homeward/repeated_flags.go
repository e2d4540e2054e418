package main

import (
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// keepsEveryValue annotates a flag that may be repeated, although pflag does not know it for a list.
const keepsEveryValue = "keeps-every-value"

// Otherwise a service's own hook would take the place of the one in refuseRepeats.
func init() { cobra.EnableTraverseRunHooks = true }

// refuseRepeats stops every command that is given two values for a flag which holds one.
// By itself pflag keeps the last, so a command would leave out a prefix or a file, and exit 0.
func refuseRepeats(root *cobra.Command) {
	visitFlags(root, func(f *pflag.Flag) {
		_, isList := f.Value.(pflag.SliceValue)
		if _, keepsAll := f.Annotations[keepsEveryValue]; isList || keepsAll {
			return
		}
		f.Value = single{f.Value, map[string]bool{}}
		if f.DefValue == "0s" { // Help hides a zero default, but knows this one only in pflag's own type.
			f.DefValue = "0"
		}
	})
	// An error from Set would be printed with the value, which may be a token.
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) (err error) {
		if cmd.Name() == "dev" { // Its flags only shape a cluster for trials, and scripts override their defaults.
			return nil
		}
		cmd.Flags().Visit(func(f *pflag.Flag) {
			if s, ok := f.Value.(single); ok && len(s.given) > 1 {
				err = fmt.Errorf("--%s is given more than once, and takes one value: keep one, or run the command once for each", f.Name)
			}
		})
		return err
	}
}

// single is a flag that holds one value, and notes each that it is given.
type single struct {
	pflag.Value
	given map[string]bool
}

func (s single) Set(text string) error {
	s.given[text] = true
	return s.Value.Set(text)
}
