package load

import (
	"context"
	"fmt"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// Begin waits for the moment that several machines have agreed on, and returns a history
// whose clock starts exactly then. If the moment is zero, the clock starts now.
func Begin(ctx context.Context, start time.Time) (*history.History, error) {
	if start.IsZero() {
		return history.New(), nil
	}
	if late := time.Since(start); late > 0 {
		return nil, fmt.Errorf("the load was ready %v after --start: choose a later time", late.Round(time.Millisecond))
	}
	err := AwaitTime(ctx, start)
	return history.NewAt(start), err
}

// AwaitTime returns at a time of day. It reads the clock every second, since that may be set during a long wait.
func AwaitTime(ctx context.Context, t time.Time) error {
	for time.Until(t) > 0 {
		if err := pause.For(ctx, min(time.Until(t), time.Second)); err != nil {
			return err
		}
	}
	return nil
}
