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
	var b retryBudget
	b.deposit(maxRetryBudget)
	b.deposit(1)
	spent := 0
	for b.withdraw() {
		spent++
	}
	b.deposit(1)
	if first, second := b.withdraw(), b.withdraw(); spent != maxRetryBudget || !first || second {
		t.Errorf("spent %d, and after one answer got %v and %v", spent, first, second)
	}
}

func TestAFullOutboxRefusesUntilAnAnswerMakesRoom(t *testing.T) {
	var o outbox
	a := attempt{call: new(pendingCall)}
	for range maxOutbox {
		o.put(a)
	}
	batch := o.take(make([]taggedAttempt, 0, 1))
	if o.put(a) {
		t.Fatal("an attempt that was sent takes no room")
	}
	if o.remove(batch[0].tag); !o.put(a) {
		t.Fatal("an attempt that was answered still takes room")
	}
}

func TestARepeatedAnswerIsNotTakenForTheNextAttemptInItsSlot(t *testing.T) {
	var o outbox
	send := func() uint64 {
		o.put(attempt{call: new(pendingCall)})
		return o.take(make([]taggedAttempt, 0, 1))[0].tag
	}
	removes := func(tag uint64) bool { _, ok := o.remove(tag); return ok }
	first := send()
	if !removes(first) || removes(first) || removes(first+1) {
		t.Fatal("a tag should settle once, and no other at all")
	}
	if second := send(); removes(first) || !removes(second) {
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
