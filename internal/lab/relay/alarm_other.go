//go:build !linux

package relay

import "time"

// alarm uses Go's own timers where there is no timerfd.
type alarm struct{}

func newAlarm() (*alarm, error) { return new(alarm), nil }

func (*alarm) sleepUntil(due time.Time) { time.Sleep(time.Until(due)) }

func (*alarm) close() {}
