//go:build !linux

package pause

import "time"

// Alarm uses Go's own timers where there is no timerfd.
type Alarm struct{}

// NewAlarm returns one that the caller must close.
func NewAlarm() (*Alarm, error) { return new(Alarm), nil }

// SleepUntil returns no sooner than due. One goroutine may call it at a time.
func (*Alarm) SleepUntil(due time.Time) { time.Sleep(time.Until(due)) }

// Close frees the alarm. A later sleep is only less exact.
func (*Alarm) Close() {}

// SleepUntilUrgent is SleepUntil.
func (a *Alarm) SleepUntilUrgent(due time.Time) { a.SleepUntil(due) }
