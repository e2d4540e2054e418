package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/kestrel-odds/homeward/internal/ops/operate"
)

func newRegion() *cobra.Command {
	empty := &cobra.Command{
		Use:   "empty north|south",
		Short: "Hand all of a region's shards to the other, for maintenance",
		Long: `Hand all of a region's shards to the other, for maintenance. Its nodes stop being
ready, and may then be stopped without any shard waiting for a lease. While they run
they keep their copies. While they do not, the witness stands in for them.

It fails if some shard could not do without the region, as when the witness is down.`,
		Example: "  homeward region empty north",
		Args:    wantArgs(1, 1),
	}
	operates(empty, func(ctx context.Context, o operate.Operator, args []string) (string, error) {
		if err := o.Empty(ctx, args[0]); err != nil {
			return "", err
		}
		return args[0] + " owns nothing, and may be stopped.", o.CheckStoppable(ctx, args[0])
	})
	back := &cobra.Command{
		Use:     "return north|south",
		Short:   "Let an emptied region own its shards again",
		Example: "  homeward region return north",
		Args:    wantArgs(1, 1),
	}
	operates(back, func(ctx context.Context, o operate.Operator, args []string) (string, error) {
		err := o.Return(ctx, args[0])
		if errors.Is(err, operate.ErrSteppedAside) {
			return args[0] + " is no longer emptied, but has stepped aside for its slow links. Its shards stay where they are until those are mended.", nil
		}
		return args[0] + " owns its shards again.", err
	})
	cmd := newNoun("region", "Empty a region for maintenance, and bring it back", empty.Example+"\n"+back.Example)
	cmd.AddCommand(empty, back)
	return cmd
}
