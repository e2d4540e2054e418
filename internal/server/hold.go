package server

import (
	"context"
	"errors"
	"log/slog"

	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/storage/store"
)

// awaitHold returns the error with which to exit. If the node has met a second ledger and could not record that, it
// first keeps trying, until ctx ends. Were it to exit, its service manager would start it again, to follow that ledger.
func awaitHold(ctx context.Context, stopped error, log *slog.Logger) error {
	missing, ok := errors.AsType[*store.NotHeldError](stopped)
	if !ok {
		return stopped
	}
	log.Error("the node has stopped serving, and does not exit until its disk takes a hold", "error", stopped)
	for {
		if pause.For(ctx, fullPause) != nil {
			return stopped
		}
		if held, err := missing.Retry(); held {
			return err
		}
	}
}
