package e2e

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
)

func TestAReaderGetsJustWhatItAsksFor(t *testing.T) {
	c := start(t, rig.Options{})
	c.acceptEverywhere("north-1")
	sdk, err := client.New(c.rig.Cluster(), client.Options{})
	must(t, err)
	defer sdk.Close()
	read := func(feed client.Feed, wantErr error) (records []string, cursor string) {
		t.Helper()
		var page *client.FeedPage
		var err error
		for page, err = range sdk.ReadFeed(t.Context(), feed) {
			if err != nil {
				break
			}
			for _, r := range page.Records {
				records = append(records, fmt.Sprint(r.Market, " ", r.Position))
			}
			cursor = page.Cursor
		}
		must(t, expect(errors.Is(err, wantErr), "%+v ended with %v, want %v", feed, err, wantErr))
		return slices.Sorted(slices.Values(records)), cursor
	}
	same := func(what string, got, want []string) {
		t.Helper()
		must(t, expect(len(want) > 0 && slices.Equal(slices.Sorted(slices.Values(got)), want), "%s has %v, want %v", what, got, want))
	}

	whole, _ := read(client.Feed{}, nil)
	var parts []string
	for part := range uint32(3) {
		records, cursor := read(client.Feed{Part: part, Parts: 3}, nil)
		read(client.Feed{After: cursor}, client.ErrCursorRefused)
		parts = append(parts, records...)
	}
	same("the sum of the parts", parts, whole)
	ofDerby, _ := read(client.Feed{Prefix: derby}, nil)
	same("the prefix", ofDerby, slices.DeleteFunc(slices.Clone(whole), func(r string) bool { return !strings.HasPrefix(r, derby) }))

	before, now := read(client.Feed{FromNow: true}, nil)
	bet := c.accept("north-1", derby).Record
	cancel, err := sdk.CancelBet(t.Context(), client.Cancel{Market: derby, Account: bet.Account, BetRequestID: bet.RequestId})
	must(t, err)
	bets, stoppedAt := read(client.Feed{After: now, FromNow: true}, client.ErrInvalid)
	same("a reader of bets from now", append(before, bets...), []string{fmt.Sprint(derby, " ", bet.Position)})
	rest, _ := read(client.Feed{After: stoppedAt, AllKinds: true}, nil)
	same("a reader of all kinds, from where that one stopped", rest, []string{fmt.Sprint(derby, " ", cancel.Position)})
}
