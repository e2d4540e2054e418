package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/ops/operate"
)

func newShard() *cobra.Command {
	var to string
	var back bool
	move := &cobra.Command{
		Use:   "move SHARD --to NODE",
		Short: "Have a chosen node own a shard",
		Long: `Have a chosen node of its home own a shard, so that two busy ones are decided apart.
A node that has no copy of the shard is given one first, in place of the owner's.
Bets go on meanwhile. The choice lasts until --back, or until the node is removed.`,
		Example: "  homeward shard move north/3 --to north-2\n  homeward shard move north/3 --back",
		Args:    wantArgs(1, 1),
	}
	move.Flags().StringVar(&to, "to", "", "the `node` that is to own it")
	move.Flags().BoolVar(&back, "back", false, "undo its move")
	operates(move, func(ctx context.Context, o operate.Operator, args []string) (string, error) {
		shard, err := topology.ParseShard(args[0])
		if err != nil {
			return "", err
		} else if back == (to != "") {
			return "", errors.New("give either --to NODE or --back")
		}
		owner, err := o.Move(ctx, shard.String(), to)
		return fmt.Sprintf("%s owns %v.", owner, shard), err
	})
	cmd := newNoun("shard", "Move a shard to another node", move.Example)
	cmd.AddCommand(move)
	return cmd
}

func newMarketName(f *requestFlags) *cobra.Command {
	var shard string
	cmd := &cobra.Command{
		Use:   "name PREFIX --shard K",
		Short: "Print a market's id that lies in a chosen shard",
		Long: `Print a market's id that begins with PREFIX and lies in a chosen shard, so that two
big matches share none. It is the same each time, and creates nothing.`,
		Example: "  homeward market name north.final --shard 3",
		Args:    wantArgs(1, 1),
		RunE: f.runAtOnce(func(ctx context.Context, c *client.Client, w io.Writer, args []string) error {
			if shard == "" {
				return errors.New("give --shard, such as --shard 3")
			}
			status, err := c.Status(ctx)
			if err != nil {
				return err
			}
			id, err := nameInShard(args[0], shard, int(status.ShardsPerHome))
			if err != nil {
				return err
			}
			if f.json {
				id = fmt.Sprintf(`{"id": %q}`, id)
			}
			_, err = fmt.Fprintln(w, id)
			return err
		}),
	}
	cmd.Flags().StringVar(&shard, "shard", "", "the `shard` of the market's home, as 3 or north/3")
	return cmd
}

// nameInShard returns the prefix with the lowest number that puts it in a shard.
func nameInShard(prefix, shard string, perHome int) (string, error) {
	if !strings.HasSuffix(prefix, "-") && !strings.HasSuffix(prefix, "_") && !strings.HasSuffix(prefix, ".") {
		prefix += "-"
	}
	for n := 1; ; n++ {
		id := prefix + strconv.Itoa(n)
		if err := (&schema.Request{Op: schema.Create, Key: schema.Key{Market: id}, Rules: schema.Rules{Selections: 2}}).Validate(); err != nil {
			return "", err
		}
		in, _ := topology.ShardOf(id, max(perHome, 1))
		wanted, err := topology.ParseShard(in.Home().String() + "/" + strings.TrimPrefix(shard, in.Home().String()+"/"))
		if err != nil || wanted.Number() >= perHome {
			return "", fmt.Errorf("%v has no shard %.80q: its own are numbered from 0 to %d", in.Home(), shard, perHome-1)
		}
		if in == wanted {
			return id, nil
		}
	}
}
