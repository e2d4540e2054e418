package main

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"time"

	"github.com/spf13/cobra"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/words"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/ops/backup"
)

// remotePlace matches a URL, and a host and path as scp takes them. Each is also a valid name for a local folder.
var remotePlace = regexp.MustCompile(`^[^/:]+:/|^[^/:]+@[^/:]+:`)

func newBackup() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup FOLDER",
		Short: "Copy a running cluster's ledger into a folder, or add what is new",
		Long: `Back up a cluster while it takes bets. The first run into a folder copies the
whole ledger, and each later one only what is new. A run that is cut short leaves
the last backup good. It needs an admin token.

With --verify, read the whole folder back and check it instead. That needs no cluster.`,
		Example: `  homeward backup /mnt/backups/homeward
  homeward backup --verify /mnt/backups/homeward`,
		Args: wantArgs(1, 1),
	}
	target := addClusterFlags(cmd)
	verify := cmd.Flags().Bool("verify", false, "check the backup and its hash chain, and say how far it reaches")
	region := cmd.Flags().String("via", "", "the `region` to read from first (default north)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if remotePlace.MatchString(args[0]) {
			return errors.New("a backup goes into a folder of this machine, and not to a URL or another host: give a path, such as that of a mounted share. " +
				"To keep the ledger in S3, turn on the archive (docs/archive.md), and check it with homeward verify")
		}
		folder, w := backup.In(args[0]), cmd.OutOrStdout()
		if *verify {
			return verifyBackup(cmd, folder, nil)
		}
		sdk, err := target.connect(*region)
		if err != nil {
			return err
		}
		defer sdk.Close()
		began := time.Now()
		p := progressAtTerminal(cmd)
		cluster := backup.WatchCluster(sdk, func(entries int64) { p.set("read %[1]d entries", entries, 0) })
		m, added, err := folder.Take(cmd.Context(), cluster, printInterruption(cmd))
		p.stop()
		if err == nil {
			fmt.Fprintf(w, "Added %s, making %s. It holds every record that cluster %s acknowledged before %s.\n",
				words.Bytes(added), words.Bytes(m.Bytes()), m.Cluster, m.CompleteBefore.Format(recordTime))
			if m.Unchecked > 0 {
				fmt.Fprintf(w, "That rests on %s of earlier parts which this run did not read back. Later runs take them in turn, and --verify reads all.\n", words.Bytes(m.Unchecked))
			}
			printGaps(w, m.Lineage)
			noteBackup(cmd, target, began)
		}
		return err
	}
	return cmd
}

// noteBackup only warns if it fails: the backup is good, and the cluster errs toward an alert.
func noteBackup(cmd *cobra.Command, target *clusterFlags, began time.Time) {
	surveyor, err := (&surveyFlags{clusterFlags: target, timeout: surveyTimeout}).surveyor()
	if err == nil {
		err = surveyor.NoteBackup(cmd.Context(), began)
	}
	if err != nil {
		fmt.Fprintf(cmd.ErrOrStderr(), "The backup is saved, but no node could be told, so status and HomewardBackupOld may not count it: %v\n", err)
	}
}

// printGaps follows every claim of how far a backup reaches. No copy has what an earlier salvage or restore gave up.
func printGaps(w io.Writer, lineage []generation.Summary) {
	for _, g := range lineage {
		if g.Kind != generation.KindSalvaged && g.Kind != generation.KindRestored {
			continue
		}
		from := "the beginning"
		if g.Bare == 0 {
			from = describeThrough(g.Through)
		}
		when := fmt.Sprintf("at %s, as generation %v", describeThrough(g.At), g.Generation)
		if g.At == 0 {
			when = "by a release before protocol 12"
		}
		fmt.Fprintf(w, "But its ledger was %s %s. Bets that were answered from %s until then may be gone.\n", g.Kind, when, from)
	}
}

func describeOrigin(o *pb.Origin) string {
	var records uint64
	for _, s := range o.Shards {
		records += s.Records
	}
	return fmt.Sprintf("%s of cluster %s, verified through %s",
		words.Count(int(records), "record"), o.Cluster, describeThrough(schema.Micros(o.CompleteBefore.AsTime().UnixMicro())))
}

func printRestoredShards(w io.Writer, o *pb.Origin) {
	t := newColumns(w)
	fmt.Fprintln(t, "SHARD\tRECORDS\tLAST EPOCH\tLAST DECIDED")
	for _, s := range o.Shards {
		if s.Records == 0 {
			fmt.Fprintf(t, "%s\t0\t-\t-\n", s.Shard)
		} else {
			fmt.Fprintf(t, "%s\t%d\t%d\t%s\n", s.Shard, s.Records, s.Epoch, s.LastDecidedAt.AsTime().Format(recordTime))
		}
	}
	t.Flush()
	fmt.Fprintln(w)
}
