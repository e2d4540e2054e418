package audit

import (
	"testing"

	homewardv1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

func TestAChangeMayEndOnlyTheStopThatItNames(t *testing.T) {
	key, stale := history.Key{RequestID: "s"}, history.Reason(homewardv1.Reason_REASON_VERSION_CHANGED)
	s := state{status: history.Open, version: 1}
	for range 2 {
		s = s.after(&history.Record{Key: key, Outcome: history.Accepted, Status: history.Suspended, Version: s.version + 1, BeginsStop: true})
	}
	for name, c := range map[string]struct {
		history.Record
		right bool
	}{
		"it ends its own":              {history.Record{MarketVersion: 2, EndsStop: 2, Status: history.Suspended}, true},
		"it ends the other":            {history.Record{MarketVersion: 2, EndsStop: 3, Status: history.Suspended}, false},
		"it ends both":                 {history.Record{MarketVersion: 3, Status: history.Open}, false},
		"it names none":                {history.Record{MarketVersion: 1, Status: history.Open, Reason: stale}, true},
		"it is rejected for no reason": {history.Record{MarketVersion: 2, Status: history.Open, Reason: stale}, false},
		"a suspension replaces both":   {history.Record{Status: history.Suspended}, false},
	} {
		if c.Key, c.Outcome, c.Version = key, history.Accepted, 4; c.Reason != 0 {
			c.Outcome, c.Version = history.Rejected, 3
		}
		if s.explains(&c.Record, rules{}, 0) != c.right {
			t.Errorf("the audit misjudges this: %s", name)
		}
	}
}

func TestABlanketSuspensionRenewsOnlyOneOfItsOwnSeries(t *testing.T) {
	rec := history.Record{Key: history.Key{RequestID: "derby:1"}, Outcome: history.Accepted, Status: history.Suspended, Version: 2, Blanket: true, BeginsStop: true}
	s := state{status: history.Open, version: 1}.after(&rec)
	for id, right := range map[string]bool{"derby:2": true, "final:2": false, "derby": false} {
		renewal := rec
		renewal.RequestID, renewal.Version, renewal.MarketVersion, renewal.EndsStop = id, 3, 2, 2
		if got := s.explains(&renewal, rules{}, 0); got != right {
			t.Errorf("the audit lets %s renew derby:1: %v", id, got)
		}
	}
}

func TestAnExclusionOutlastsAFreezeThatIsEasedAndThenEnded(t *testing.T) {
	var s *stop
	for _, rec := range []history.Record{
		{Version: 2, Status: history.Excluded, BeginsStop: true},
		{Version: 3, Status: history.Frozen, BeginsStop: true},
		{Version: 4, Status: history.Excluded, BeginsStop: true, EndsStop: 3},
		{Version: 5, Status: history.Excluded, EndsStop: 4},
	} {
		s = s.after(&rec, 0)
	}
	if s == nil || s.version != 2 {
		t.Errorf("the audit takes %+v to be in force", s)
	}
}

func TestAnExclusionIsLeftWhenTheFreezeThatOverwroteItEnds(t *testing.T) {
	s := state{status: history.Open}
	for i, rec := range []history.Record{
		{Status: history.Excluded},
		{Status: history.Frozen},
		{Status: history.Excluded, MarketVersion: 3, EndsStop: 3},
		{Status: history.Open, MarketVersion: 4},
	} {
		s.version = uint64(i + 1)
		rec.Outcome, rec.Version = history.Accepted, s.version+1
		if rec.MarketVersion != 0 && !(s.reopensAStop(&rec) && s.explainsReopen(&rec)) {
			t.Errorf("the audit cannot explain %+v", rec)
		}
		s = s.afterStatus(&rec)
	}
}
