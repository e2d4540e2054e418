package audit

import (
	"path/filepath"
	"testing"

	"github.com/kestrel-odds/homeward/internal/lab/history"
)

func TestOnlyAnOldHistoryMayLeaveStopsOutOfItsAnswers(t *testing.T) {
	for _, old := range []bool{true, false} {
		answer := history.Record{Key: history.Key{Market: final, RequestID: "goal"}, Position: 2, Outcome: history.Accepted, Status: history.Suspended, Version: 2}
		recorded := answer
		recorded.BeginsStop = true
		h, path := history.New(), filepath.Join(t.TempDir(), "history")
		h.BeforeStops = old
		if err := h.Save(path); err != nil {
			t.Fatal(err)
		}
		h, err := history.Load(path)
		if err != nil {
			t.Fatal(err)
		}
		b := &book{Book: history.Book{Name: final}, sent: gather([]*history.History{h}, nil)}
		b.checkAnswer(&request{Entry: history.Entry{Op: history.Suspend, Key: answer.Key, Result: history.OK, Record: answer}}, &recorded)
		if broken := b.Findings[SameAnswer].Violations > 0; broken == old {
			t.Errorf("old is %v, and broken is %v", old, broken)
		}
	}
}
