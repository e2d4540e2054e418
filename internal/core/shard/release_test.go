package shard

import (
	"fmt"
	"testing"
)

// newLoneRelease is the part alone, with ten entries synced and eight committed.
func newLoneRelease() *release {
	return &release{log: &replicaLog{last: 10, written: 10, synced: 10}, raft: &replicator{committed: 8}}
}

func TestTheReleaseRule(t *testing.T) {
	for name, c := range map[string]struct {
		copies  copies
		standIn bool
		skipped uint64
		want    string // Released, and in both regions.
	}{
		"all have it":                   {copies{9, 9, 9}, false, 0, "8 8"},
		"the owner's disk is last":      {copies{5, 9, 9}, false, 0, "5 5"},
		"the other region is last":      {copies{9, 5, 9}, false, 0, "5 5"},
		"the witness stands in":         {copies{9, 5, 7}, true, 0, "7 5"},
		"the witness is behind too":     {copies{9, 5, 3}, true, 0, "5 5"},
		"it skipped what both had":      {copies{9, 0, 7}, true, 6, "7 6"},
		"a skip alone releases nothing": {copies{4, 0, 7}, true, 6, "4 4"},
	} {
		r := newLoneRelease()
		r.byRule(c.copies, c.standIn, c.skipped)
		if got := fmt.Sprint(r.released, r.inBoth); got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

func TestReleasedGoesBackOnlyWithANewEpochAndOnlyToWhatIsCommitted(t *testing.T) {
	r := newLoneRelease()
	for _, step := range []struct {
		name string
		do   func()
		want string // Released, in both regions, and applicable.
	}{
		{"the owner's word", func() { r.learn(12, 11) }, "12 11 8"},
		{"a late message", func() { r.learn(3, 3) }, "12 11 8"},
		{"copies that were forgotten", func() { r.byRule(copies{}, false, 0) }, "12 11 8"},
		{"a new epoch", r.retract, "8 8 8"},
		{"a disk that lags", func() { r.log.synced = 6 }, "8 8 6"},
	} {
		step.do()
		if got := fmt.Sprint(r.released, r.inBoth, r.applicable()); got != step.want {
			t.Errorf("after %s: got %s, want %s", step.name, got, step.want)
		}
	}
}
