package sim

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// Nobody has traced this seed, so it is no script yet. If a change redraws it, it passes, and that is reported.
func TestAShardWhoseHomeHasEveryEntrySettlesOnceFaultsEnd(t *testing.T) {
	if knownissue.StillFails(t, "a-shard-has-not-settled-after-its-faults", "progress once faults end") {
		return
	}
	if result := Run(4270110645, nil); result.Violation != nil {
		t.Fatal(result.Violation)
	}
}
