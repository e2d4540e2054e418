package shard

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// Only credits keep one token's flood from filling a queue that it shares with others.
func TestWritesThatComeInBulkAreMetered(t *testing.T) {
	for name, req := range map[string]ledger.Request{
		"creations":       {Op: ledger.Create, Key: ledger.Key{Market: "north.derby"}},
		"self-exclusions": {Op: ledger.SetAccountStatus, Key: ledger.Key{Account: "north.ana", RequestID: "x1"}},
	} {
		t.Run(name, func(t *testing.T) {
			if knownissue.StillFails(t, "bulk-work-needs-no-credit", "without a credit") {
				return
			}
			if needed, _ := NeedsCredit(&req); !needed {
				t.Errorf("one token may queue any number of %s without a credit", name)
			}
		})
	}
}
