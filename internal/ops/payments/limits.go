package payments

import (
	"fmt"
	"strings"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
)

// NoLimit is the amount that lifts a limit. An empty one would not do, since it may have been cut off.
const NoLimit = "none"

// ParseLimit reads the terms of a change of limit, as a command or a file spells them.
func ParseLimit(kind, period, amount string) (change client.LimitChange, err error) {
	change.Kind = client.LimitKind(pb.LimitKind_value["LIMIT_KIND_"+strings.ToUpper(kind)])
	change.Period = client.LimitPeriod(pb.LimitPeriod_value["LIMIT_PERIOD_"+strings.ToUpper(period)])
	switch {
	case change.Kind == 0:
		err = fmt.Errorf("%.40q is no kind of limit: use deposit, stake or loss", kind)
	case change.Period == 0:
		err = fmt.Errorf("%.40q is no period: use day, week or month", period)
	case strings.EqualFold(amount, NoLimit):
		change.Lift = true
	case amount != "0":
		if change.Amount, err = ParseAmount(amount); err != nil {
			err = fmt.Errorf("%w, or %s to lift the limit", err, NoLimit)
		}
	}
	return change, err
}

// ParseTime reads a time with its zone, or a date, which stands for its first moment in UTC.
func ParseTime(text string) (time.Time, error) {
	for _, layout := range []string{time.RFC3339, time.DateOnly} {
		if t, err := time.Parse(layout, text); err == nil && !t.IsZero() {
			return t, nil
		}
	}
	return time.Time{}, fmt.Errorf("%.40q is not a time: give one such as 2027-03-12T15:00:00Z, or a date such as 2027-03-12, which begins at midnight UTC", text)
}
