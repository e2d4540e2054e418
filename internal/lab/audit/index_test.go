package audit

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/kestrel-odds/homeward/internal/lab/history"
)

func TestTheIndexAgreesWithAMap(t *testing.T) {
	records, first := make([]history.Record, 3*minShare), map[history.Key]int{}
	for i := range records {
		records[i].Key = key("ana", strconv.Itoa(rand.N(len(records))))
		if _, seen := first[records[i].Key]; !seen {
			first[records[i].Key] = i
		}
	}
	x := newIndex(records)
	for i, rec := range records {
		want := first[rec.Key]
		if got, found := x.find(rec.Key); !found || got != want || x.repeats[i] != (i != want) {
			t.Fatalf("record %d leads to %d (repeats: %t), want %d", i, got, x.repeats[i], want)
		}
	}
	if _, found := x.find(key("bo", "1")); found {
		t.Error("found a key that no record has")
	}
}
