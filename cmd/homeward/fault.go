package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/ops/devdir"
)

func newFault() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "fault ACTION [TARGET]",
		Short: "Break or mend the cluster that `homeward dev` runs",
		Long:  faultHelp(),
		Example: `  homeward fault kill north
  homeward fault start north
  homeward fault cut 'south-2>witness'
  homeward fault thin north:south@50
  homeward fault heal`,
		Args: wantArgs(1, 2),
		RunE: func(_ *cobra.Command, args []string) error {
			control, err := rig.Attach(dir)
			if err != nil {
				return err
			}
			action, target := args[0], ""
			if len(args) == 2 {
				target = args[1]
			}
			return control.Fault(action, target)
		},
	}
	cmd.Flags().StringVar(&dir, "dir", defaultDir(devdir.Default), "folder of the running cluster")
	return cmd
}

func faultHelp() string {
	var help strings.Builder
	help.WriteString("Apply an action to a running cluster, and return once it is in force.\n\n")
	for _, action := range rig.Actions {
		fmt.Fprintf(&help, "  %-10s%s\n", action.Name, action.Help)
	}
	help.WriteString(`
A target is a site (north) or a node (south-2). For cut, thin and heal it may
be a link between two of those: a:b both ways, or 'a>b' for what a sends to b.
These never affect clients, or the links inside a site that is named.

For thin, end the target with @ and the Mbit/s, or get 25. The nodes that it
names share that rate, in each direction.`)
	return help.String()
}
