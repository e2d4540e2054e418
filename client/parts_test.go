package client

import (
	"regexp"
	"testing"
	"time"
)

func TestRequestIDsSortByTime(t *testing.T) {
	valid := regexp.MustCompile(`^[0-9A-Za-z]{22}$`)
	now, last := time.Now(), ""
	for i := range uint64(5000) {
		id := requestID(now.Add(time.Duration(i)*time.Millisecond), ^i, ^i)
		if id <= last || !valid.MatchString(id) {
			t.Fatalf("%q follows %q", id, last)
		}
		last = id
	}
	if first, second := NewRequestID(), NewRequestID(); first[8:] == second[8:] {
		t.Errorf("%q and %q share their random part", first, second)
	}
}

func TestTheBudgetPaysForOneRetryPerAnswer(t *testing.T) {
	var b budget
	b.earn(maxRetryBudget)
	b.earn(1)
	spent := 0
	for b.spend() {
		spent++
	}
	b.earn(1)
	if first, second := b.spend(), b.spend(); spent != maxRetryBudget || !first || second {
		t.Errorf("spent %d, and after one answer got %v and %v", spent, first, second)
	}
}

func TestOnlyHedgesThatLoseAreWaste(t *testing.T) {
	var w hedgeWaste
	for _, step := range []struct {
		story                      string
		answers                    int
		hedged, byHedge, excessive bool
	}{
		{"a region is cut off", 1_000_000, true, true, false},
		{"shards move", 40_000, true, false, false},
		{"the cluster is overloaded", 1_000_000, true, false, true},
		{"it has recovered", maxHedgeWaste, false, false, false},
	} {
		for range step.answers {
			w.count(step.hedged, step.byHedge)
		}
		if w.excessive() != step.excessive {
			t.Errorf("%s: excessive is %v", step.story, w.excessive())
		}
	}
}

func TestAFullOutboxRefusesUntilAnAnswerMakesRoom(t *testing.T) {
	var o outbox
	a := attempt{flight: new(flight)}
	for range maxOutbox {
		o.put(a)
	}
	batch := o.take(make([]taggedAttempt, 0, 1))
	if o.put(a) {
		t.Fatal("an attempt that was sent takes no room")
	}
	if o.settle(batch[0].tag); !o.put(a) {
		t.Fatal("an attempt that was answered still takes room")
	}
}

func TestARepeatedAnswerIsNotTakenForTheNextAttemptInItsSlot(t *testing.T) {
	var o outbox
	send := func() uint64 {
		o.put(attempt{flight: new(flight)})
		return o.take(make([]taggedAttempt, 0, 1))[0].tag
	}
	settles := func(tag uint64) bool { _, ok := o.settle(tag); return ok }
	first := send()
	if !settles(first) || settles(first) || settles(first+1) {
		t.Fatal("a tag should settle once, and no other at all")
	}
	if second := send(); settles(first) || !settles(second) {
		t.Fatal("an old tag settled a new attempt")
	}
}

func FuzzParseCluster(f *testing.F) {
	f.Add(`{"token": "t", "nodes": [{"name": "north-1", "site": "north", "url": "http://127.0.0.1:7401", "data_dir": "d"}]}`)
	f.Add(`{"nodes": [{"url": "127.0.0.1:7401"}]}`)
	f.Add(`{}`)
	f.Fuzz(func(t *testing.T, text string) {
		if cluster, err := parseCluster([]byte(text)); err == nil && (len(cluster.Nodes) == 0 || cluster.Nodes[0].URL == "") {
			t.Errorf("took %+v, which reaches no node", cluster)
		}
	})
}
