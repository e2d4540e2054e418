package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kestrel-odds/homeward/api/input"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/words"
	"github.com/kestrel-odds/homeward/internal/ops/payments"
)

// addRequestIDFlag returns a function that gives the flag's value, or else a new id.
func addRequestIDFlag(cmd *cobra.Command, noun string) func() string {
	id := cmd.Flags().String("request-id", "", "the "+noun+"'s own `id`, which makes it safe to repeat (default a new one)")
	refuseEmpty(cmd, "request-id")
	return func() string { return cmp.Or(*id, client.NewRequestID()) }
}

// refuseEmpty is for flags that mean something else when they are left out, which a script's unset variable must not do.
func refuseEmpty(cmd *cobra.Command, flags ...string) {
	for _, name := range flags {
		flag := cmd.Flags().Lookup(name)
		flag.Value = notEmpty{flag.Value}
	}
}

type notEmpty struct{ pflag.Value }

func (v notEmpty) Set(text string) error {
	if text == "" {
		return errors.New("it is empty: give a value, or leave the flag out")
	}
	return v.Value.Set(text)
}

// addPaymentIDFlag is for money that cannot be taken back. A drawn id would have a repeated line pay twice.
func addPaymentIDFlag(cmd *cobra.Command, noun string) *string {
	id := cmd.Flags().String("request-id", "", "the "+noun+"'s own `id`, which makes it safe to repeat")
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		if *id == "" && !cmd.Flags().Changed("file") {
			return errors.New("nothing was sent: give the " + noun + "'s own reference as --request-id, so that it is paid once however often you run this")
		}
		return nil
	}
	return id
}

// addPaymentsFile adds --file to a command that makes one payment, and has its RunE and its --request-id already.
// The file stands for the account and the amount, which come after so many other arguments.
func addPaymentsFile(cmd *cobra.Command, plural string, before int, payAll filePayer) {
	path, payFile := addFileFlags(cmd, plural, addStoppedFlag(cmd), payAll)
	for _, flag := range []string{"file", "total", "others", "stopped"} {
		cmd.MarkFlagsMutuallyExclusive(flag, "request-id")
	}
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if *path != "" {
			return wantArgs(before, before)(cmd, args)
		}
		return wantArgs(before+2, before+2)(cmd, args)
	}
	payOne := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *path == "" {
			return payOne(cmd, args)
		}
		return payFile(cmd, args)
	}
}

type filePayer func(cmd *cobra.Command, args []string, path string, source io.Reader, options payments.Options) error

// addFileFlags returns the value of --file, and a function that opens that and has it paid.
func addFileFlags(cmd *cobra.Command, what string, queueing *payments.Queueing, payAll filePayer) (path *string, _ func(*cobra.Command, []string) error) {
	path = cmd.Flags().String("file", "", "a CSV `file` of "+what+", or - for standard input")
	var total *int64
	addAmountFlag(cmd, &total, "total", "what the file's maker says its amounts add up to, in minor `units`; --file needs it")
	others := addOthersFlag(cmd)
	return path, func(cmd *cobra.Command, args []string) error {
		if total == nil {
			return errors.New("nothing was sent: give --total, with the sum of the amounts as the file's maker has it. " +
				"Do not add up the file itself: only that figure can show that it is cut off, or has a line twice")
		}
		options := payments.Options{Total: *total, Others: others(), Queueing: *queueing}
		if *path == "-" {
			return payAll(cmd, args, *path, cmd.InOrStdin(), options)
		}
		file, err := os.Open(*path)
		if err != nil {
			return err
		}
		defer file.Close()
		return payAll(cmd, args, *path, file, options)
	}
}

// addOthersFlag returns a function that gives the flag's value. It is a sum and not a
// switch, so that it vouches only for what its user has seen (journal/repeats-in-files.md).
func addOthersFlag(cmd *cobra.Command) func() int64 {
	others := new(int64)
	addAmountFlag(cmd, &others, "others", "the sum, in minor `units`, of the payments that the file does not explain, which a refusal lists (default 0)")
	return func() int64 { return *others }
}

// waitForTurn is enough for another file of several hundred thousand lines.
const waitForTurn = 15 * time.Second

// addStoppedFlag takes the ids of runs and is not a switch, so that no script can leave it on.
func addStoppedFlag(cmd *cobra.Command) *payments.Queueing {
	q := &payments.Queueing{Wait: waitForTurn}
	cmd.Flags().StringSliceVar(&q.Stopped, "stopped", nil, "the other `runs` that have stopped for good, which a refusal names")
	return q
}

// addAmountFlag leaves *amount as it is unless the flag is given. The usual flag for a number would read 0100 as 64.
func addAmountFlag(cmd *cobra.Command, amount **int64, name, help string) {
	cmd.Flags().Func(name, help, func(text string) error {
		n, err := strconv.ParseUint(text, 10, 63)
		if err != nil {
			return errors.New("give whole minor units, in digits only")
		}
		*amount = new(int64(n))
		return nil
	})
}

// addChoiceFlag adds a flag that takes one of an enum's values, by its name after the prefix. help has a %s for the choices.
func addChoiceFlag[E fmt.Stringer](cmd *cobra.Command, name, help string, chosen E, prefix string, choices ...E) *E {
	var names []string
	for _, choice := range choices {
		names = append(names, enumWords(choice, prefix))
	}
	cmd.Flags().Func(name, fmt.Sprintf(help, words.Either(names)), func(text string) error {
		i := slices.Index(names, input.Word(text))
		if i < 0 {
			return errors.New("use " + words.Either(names))
		}
		chosen = choices[i]
		return nil
	})
	return &chosen
}
