package ledger_test

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/schema"
)

func TestAReopenThatAnEarlierReleaseLostEndsNoNewSuspension(t *testing.T) {
	const afterTheLoss = 2_000_000_000_000_000
	r := newReplica()
	if err := r.apply(seal(r.BeginDraft(2), create)); err != nil {
		t.Fatal(err)
	}
	d := r.BeginDraft(2)
	d.SetEpoch(afterTheLoss + 7)
	if err := r.apply(seal(d, setStatus("penalty", schema.Suspended), reopen("of-a-lost-goal", 2))); err != nil {
		t.Fatal(err)
	}
	wantHead(t, r, final, schema.Suspended, afterTheLoss+1)
	if err := r.apply(seal(d, reopen("saved", afterTheLoss+1))); err != nil {
		t.Fatal(err)
	}
	wantHead(t, r, final, schema.Open, afterTheLoss+2)
}
