package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
)

// offerSuspensions lists the suspensions of the markets with a prefix, and the command that ends each.
//
// It changes nothing, because a reopen that names no suspension cannot tell its own repeat from the reopen after
// the next goal. And it always fails, since a script must not believe that it has reopened the markets.
func offerSuspensions(ctx context.Context, c *client.Client, w io.Writer, prefix string, asJSON bool) error {
	var suspended []*client.Market
	for m, err := range c.ListMarkets(ctx, prefix) {
		if err != nil {
			return fmt.Errorf("nothing was reopened: %w", err)
		}
		if m.Status == client.Suspended && !m.Halted {
			suspended = append(suspended, m)
		}
	}
	var err error
	if asJSON {
		err = printAsJSON(w, &pb.ListMarketsResponse{Markets: suspended})
	} else {
		err = printWaysToReopen(w, suspended, prefix)
	}
	switch {
	case err != nil:
		return err
	case len(suspended) == 0:
		return fmt.Errorf("nothing was reopened: no market that starts with %s has a suspension", prefix)
	}
	return errors.New("nothing was reopened: name the suspension to end, with --suspension")
}

// sharedSuspension is a suspension that one command ends on several markets.
type sharedSuspension struct {
	*client.Suspension
	prefix  string // That with which it was made, so that a wider one is seen to be wider.
	markets int
}

func printWaysToReopen(w io.Writer, suspended []*client.Market, prefix string) error {
	shared := map[string]*sharedSuspension{}
	var byVersion []*client.Market // With only the suspensions that have no id.
	for _, m := range suspended {
		for _, s := range m.Suspensions {
			if !client.HasID(s) {
				continue
			}
			if shared[s.RequestId] == nil {
				shared[s.RequestId] = &sharedSuspension{Suspension: s, prefix: cmp.Or(client.PrefixOf(m, s), prefix)}
			}
			shared[s.RequestId].markets++
		}
		unlisted := len(m.Suspensions) == 0
		if others := slices.DeleteFunc(slices.Clone(m.Suspensions), client.HasID); unlisted || len(others) > 0 {
			byVersion = append(byVersion, &client.Market{Id: m.Id, Version: m.Version, Blanket: m.Blanket, Suspensions: others})
		}
	}
	printLeft(w, byVersion)
	if len(shared) == 0 {
		return nil
	}
	oldestFirst := func(a, b *sharedSuspension) int {
		return cmp.Or(a.Since.AsTime().Compare(b.Since.AsTime()), cmp.Compare(a.RequestId, b.RequestId))
	}
	t := newColumns(w)
	fmt.Fprintln(t, "SINCE\tASKED BY\tMARKETS\tTO END IT")
	for _, s := range slices.SortedFunc(maps.Values(shared), oldestFirst) {
		fmt.Fprintf(t, "%s\t%s\t%d\t%s --suspension %s\n", s.Since.AsTime().Format(time.RFC3339), cmp.Or(s.AskedBy, "-"), s.markets, reopenPrefixCommand(s.prefix), s.RequestId)
	}
	return t.Flush()
}
