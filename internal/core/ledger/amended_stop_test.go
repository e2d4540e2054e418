package ledger_test

import (
	"encoding/hex"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// deskAfter returns a desk whose market has only the creation in a batch.
func deskAfter(t *testing.T, creation []byte) *desk {
	d := &desk{replica: &replica{}, t: t, index: ledgertest.NewMemIndex()}
	d.Ledger, _ = ledger.Load(d.index, &d.log)
	d.commit(creation)
	return d
}

func TestTheSuspensionOfACreationKeepsItsVersionThroughAnAmendment(t *testing.T) {
	suspended := create
	suspended.Status = schema.Suspended
	for name, story := range map[string]string{
		"by its own version":     "amend 1: suspended; reopen 1: open",
		"by the current one":     "amend 1; reopen 2: open",
		"beside a later one":     "amend 1; suspend; reopen 1: suspended; reopen 1: rejected; reopen 3: open",
		"a repeat ends no other": "amend 1; reopen 1: open; suspend; reopen 1: rejected",
		"not after a halt":       "halt; reopen 1: rejected",
	} {
		t.Run(name, func(t *testing.T) {
			deskAfter(t, seal(newReplica().BeginDraft(2), suspended)).play(strings.Split(story, "; ")...)
		})
	}
}

// Replicas that replay such a creation must agree with those that load a checkpoint from after it.
func TestAStoredCreationWithNoEffectGoesByTheCurrentVersion(t *testing.T) {
	suspended, _ := hex.DecodeString("028080e2c4f2a29903170b6e6f7274682e66696e616c0000010100020103000064")
	deskAfter(t, suspended).play("amend 1: suspended", "reopen 1: rejected", "reopen 2: open")
}
