package sim

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// Nobody has traced this seed, so it is no script yet. If a change redraws it, it passes, and that is reported.
func TestStatusDoesNotAdviseTheSameSalvageForEver(t *testing.T) {
	if knownissue.StillFails(t, "status-advises-a-salvage-for-ever", "doing as status says brings every shard back") {
		return
	}
	if result := Run(53300173, nil); result.Violation != nil {
		t.Fatal(result.Violation)
	}
}
