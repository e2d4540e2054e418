//go:build !linux

package driver

import (
	"errors"
	"time"
)

func relaxTimers(time.Duration) error { return nil }

func addToNiceness(int) error { return errors.ErrUnsupported }
