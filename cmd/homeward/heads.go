package main

import (
	"fmt"
	"math"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/api/input"
	"github.com/kestrel-odds/homeward/internal/base/words"
	"github.com/kestrel-odds/homeward/internal/ops/backup"
)

func newHeads() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "heads",
		Short: "Print each shard's newest entry and its hash, for an auditor to keep",
		Long: `Print where each shard's hash chain has got to. Each hash depends on every record
before it. Keep the table where those who run the cluster cannot change it, and
homeward verify --heads can then prove that a later backup has the same records.`,
		Example: `  homeward heads > heads-2027-01-08.txt`,
		Args:    wantArgs(0, 0),
	}
	target := addClusterFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		sdk, err := target.connect("")
		if err != nil {
			return err
		}
		defer sdk.Close()
		heads, err := backup.ReadHeads(cmd.Context(), sdk, printInterruption(cmd))
		if err != nil {
			return err
		}
		return heads.Print(cmd.OutOrStdout())
	}
	return cmd
}

func newVerify() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify FOLDER_OR_URL...",
		Short: "Check a backup or a store, and prove that no record has changed since some heads",
		Long: `Read a whole backup, or a region's store, and check its checksums, its hash chains and
its ledger. That needs no cluster. With --heads, each chain must also pass through the
entry and hash that homeward heads once printed. It exits 1, and names the place, if
anything differs. Given several, it checks what a restore would make of them together.`,
		Example: `  homeward verify /mnt/backups/homeward
  homeward verify /mnt/backups/homeward --heads heads-2027-01-08.txt
  homeward verify 's3://ledger-north?endpoint=https://s3.north.example'`,
		Args: wantArgs(1, math.MaxInt),
	}
	path := cmd.Flags().String("heads", "", "a `file` of what homeward heads printed")
	giveUp := addGiveUpFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var heads backup.Heads
		if cmd.Flags().Changed("heads") {
			text, err := input.ReadFile(*path)
			if err != nil {
				return fmt.Errorf("--heads: %w", err)
			}
			if heads, err = backup.ParseHeads(string(text)); err != nil {
				return fmt.Errorf("%s: %w", *path, err)
			}
		}
		source, err := backup.Gather(args, *giveUp)
		if err != nil {
			return err
		}
		return verifyBackup(cmd, source, heads)
	}
	return cmd
}

func verifyBackup(cmd *cobra.Command, source backup.Source, heads backup.Heads) error {
	source, stop := watch(cmd, source)
	proof, err := backup.Prove(cmd.Context(), source, heads)
	stop()
	if err != nil {
		return err
	}
	w := cmd.OutOrStdout()
	printRestoredShards(w, proof.Origin)
	fmt.Fprintf(w, "The %s is good. It holds %s.\n", source.Noun(), describeOrigin(proof.Origin))
	printGaps(w, proof.Lineage)
	if heads == nil {
		return nil
	}
	fmt.Fprintf(w, "Every chain passes through its head, which proves %s unchanged.\n", words.Count(int(proof.Covered), "record"))
	if proof.Unchained > 0 {
		fmt.Fprintf(w, "No head covers the %s from releases before the hash chain.\n", words.Count(int(proof.Unchained), "record"))
	}
	return nil
}
