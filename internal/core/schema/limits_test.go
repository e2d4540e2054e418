package schema

import (
	"testing"
	"time"
)

func TestPeriodsEndWhereTheCalendarSays(t *testing.T) {
	for day := time.Unix(0, 0).UTC(); day.Year() < 2500; day = day.AddDate(0, 0, 1) {
		for period, end := range map[LimitPeriod]time.Time{
			Daily:   day.AddDate(0, 0, 1),
			Weekly:  day.AddDate(0, 0, 7-(int(day.Weekday())+6)%7),
			Monthly: time.Date(day.Year(), day.Month()+1, 1, 0, 0, 0, 0, time.UTC),
		} {
			first, want := Micros(day.UnixMicro()), Micros(end.UnixMicro())
			if period.End(first) != want || period.End(first+Day-1) != want {
				t.Fatalf("period %d of %v ends at %d, and should at %v", period, day, period.End(first), end)
			}
		}
	}
}
