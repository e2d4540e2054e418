package books

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-odds/homeward/client"
)

// freezesAtOnce makes about 3,000 a second across the regions.
const freezesAtOnce = 256

// Freeze freezes those of the accounts that are not frozen already, so it is safe to run again.
func Freeze(ctx context.Context, sdk *client.Client, accounts []string) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(freezesAtOnce)
	for _, account := range accounts {
		group.Go(func() error {
			if err := freeze(ctx, sdk, account); err != nil {
				return fmt.Errorf("cannot freeze %s, so run this again: %w", account, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// freeze opens an account whose whole statement was lost, so that a later deposit finds it frozen.
func freeze(ctx context.Context, sdk *client.Client, account string) error {
	now, err := sdk.ReadAccount(ctx, client.AccountRead{Account: account})
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return err
	}
	if now.GetStatus() == client.AccountFrozen {
		return nil
	}
	// It names no version, and so cannot be rejected.
	_, err = sdk.SetAccountStatus(ctx, client.AccountChange{Account: account, Status: client.AccountFrozen})
	return err
}
