//go:build !linux

package driver

import "time"

func relaxTimers(time.Duration) error { return nil }
