package credit

import (
	"cmp"
	"testing"
	"time"
)

func TestReadsGiveWayOnlyWhileWritesQueue(t *testing.T) {
	var p ReadPace
	var now time.Duration
	limit := 0
	for _, step := range []struct {
		what        string
		lasts       time.Duration
		wanted      int
		writesQueue bool
		least, most int
	}{
		{"many reads in health", time.Second, 100_000, false, 0, 0},
		{"a few beside a queue", time.Second, leastReads / 2, true, 0, 0},
		{"many beside one", time.Second, 100_000, true, leastReads, leastReads},
		{"just after it", 300 * ms, 100_000, false, 2 * leastReads, 3 * leastReads},
		{"later", 3 * time.Second, 100_000, false, 0, 0},
	} {
		for end := now + step.lasts; now < end; {
			now += paceEvery
			answers := min(step.wanted, cmp.Or(limit, step.wanted)) / int(time.Second/paceEvery)
			limit = p.Limit(answers, now, func() bool { return step.writesQueue })
		}
		if limit < step.least || limit > step.most {
			t.Errorf("%s: the limit is %d", step.what, limit)
		}
	}
}
