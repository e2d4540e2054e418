package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/words"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/server/config"
)

const day = 24 * time.Hour

func newCertificate() *cobra.Command {
	cmd := newNoun("certificate", "Renew the nodes' certificates, or replace their authority", `  homeward certificate renew
  homeward certificate roll add`)
	dir := cmd.PersistentFlags().String("dir", defaultDir(initsFolder()), "the `folder` that init made, with its ca.key")
	cmd.AddCommand(newCertificateRenew(dir), newCertificateRoll(dir))
	return cmd
}

func newCertificateRenew(dir *string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "renew [NODE...]",
		Short: "Issue new keys and certificates, for every node or those named",
		Long: `Issue new keys and certificates, for every node or those named. This writes only
in --dir. Copy the credentials there to the hosts: a running node takes
them up within a second, and drops no connection.`,
		Example: `  homeward certificate renew
  homeward certificate renew north-2 --days 90`,
	}
	days := cmd.Flags().Uint16("days", uint16(bootstrap.DefaultLifetime/day), "how long they last")
	cmd.RunE = func(cmd *cobra.Command, names []string) error {
		if *days == 0 {
			return errors.New("--days is 0: use 1 or more")
		}
		c, unlock, err := edit(cmd.Context(), *dir, func(line string) { cmd.PrintErrln(line) })
		if err != nil {
			return err
		}
		defer unlock()
		nodes, err := namedOrAll(c, names)
		if err != nil {
			return err
		}
		lifetime := time.Duration(*days) * day
		for _, n := range nodes {
			if err := bootstrap.Issue(*dir, c, n, lifetime); err != nil {
				return err
			}
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Issued %s, good until %s.\n", words.Count(len(nodes), "certificate"), time.Now().Add(lifetime).Format(time.DateOnly))
		printCopies(cmd.OutOrStdout(), nodes)
		return nil
	}
	return cmd
}

func namedOrAll(c *config.Config, names []string) (nodes []config.Node, err error) {
	if len(names) == 0 {
		return c.Nodes, nil
	}
	for _, name := range names {
		id, err := topology.ParseNode(name)
		if err != nil {
			return nil, err
		}
		n, ok := c.Node(id)
		if !ok {
			return nil, fmt.Errorf("the configuration has no node %s: choose from %v", id, c.NodeIDs())
		}
		nodes = append(nodes, n)
	}
	return nodes, nil
}

// rollSteps holds each step of a roll, what it did, and what must follow it.
var rollSteps = map[string]struct {
	take       func(dir string, c *config.Config) error
	done, next string
}{
	"add": {bootstrap.AddAuthority, "A new authority is now trusted beside the old one.",
		"Keep next-ca.key, which is its key, with ca.key.\nGive every client the new ca.crt too, as the ca in its own cluster file. Once all nodes and clients have it:\n  homeward certificate roll switch"},
	"switch": {bootstrap.SwitchAuthority, "The new authority has issued every node's certificate, and ca.key is now its key.",
		"Once every node has logged \"took up new credentials\":\n  homeward certificate roll drop"},
	"drop": {bootstrap.DropAuthority, "The old authority is no longer trusted.",
		"Give every client the new ca.crt too, as the ca in its own cluster file. That ends the roll."},
}

func newCertificateRoll(dir *string) *cobra.Command {
	return &cobra.Command{
		Use:   "roll add|switch|drop",
		Short: "Replace the authority in three steps, with no downtime",
		Long: `Replace the authority in three steps, with no downtime: before it runs out, or
when its key or a node's has leaked. After each step, copy the credentials to every
node before you take the next. A step may be repeated.

  add     Trust a new authority beside the old one.
  switch  Issue every node's certificate from the new one.
  drop    Stop trusting the old one. Links that depend on it are cut.`,
		Example:   "  homeward certificate roll add",
		ValidArgs: slices.Sorted(maps.Keys(rollSteps)),
		Args:      cobra.MatchAll(wantArgs(1, 1), cobra.OnlyValidArgs),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, unlock, err := edit(cmd.Context(), *dir, func(line string) { cmd.PrintErrln(line) })
			if err != nil {
				return err
			}
			defer unlock()
			step := rollSteps[args[0]]
			if err := step.take(*dir, c); err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), step.done)
			printCopies(cmd.OutOrStdout(), c.Nodes)
			fmt.Fprintf(cmd.OutOrStdout(), "\n%s\n", step.next)
			return nil
		},
	}
}

func printCopies(w io.Writer, nodes []config.Node) {
	fmt.Fprint(w, "Copy the files in each folder over those on its host. No node needs a restart.\n\n")
	table := newColumns(w)
	for _, n := range nodes {
		fmt.Fprintf(table, "  %s\t%s\n", n.Host(), n.Credentials)
	}
	table.Flush()
}
