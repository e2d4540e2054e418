package ledger_test

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

func TestTheSuspensionOfACreationKeepsItsVersionThroughAnAmendment(t *testing.T) {
	if knownissue.StillFails(t, "an-amendment-renames-a-suspension", `"reopen 1: open" got`) {
		return
	}
	d := &desk{replica: &replica{}, t: t, index: ledgertest.NewMemIndex()}
	d.Ledger, _ = ledger.Load(d.index, &d.log)
	suspended := create
	suspended.Status = schema.Suspended
	d.commit(seal(d.BeginDraft(2), suspended))
	d.play("amend 1: suspended", "reopen 1: open")
}
