package sim

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// The seeds of this file reach their cases only while the timing of a node stays as it is.

func requireSeedsHold(t *testing.T, seeds ...uint64) {
	t.Helper()
	for _, seed := range seeds {
		if v := Run(seed, nil).Violation; v != nil {
			t.Errorf("seed %d: %v", seed, v)
		}
	}
}

func TestASalvageEmptiesAReplicaThatHasCopiedStubs(t *testing.T) {
	t.Parallel()
	requireSeedsHold(t, 66000004858, 66000013045)
}

func TestAnEmptyReplicaSkipsWhatBothRegionsHadBeforeASalvage(t *testing.T) {
	t.Parallel()
	requireSeedsHold(t, 66000014659, 66000017140)
}

func TestEveryoneElectsBesideAVoterThatHasGoneBack(t *testing.T) {
	t.Parallel()
	if knownissue.StillFails(t, "a-voter-that-went-back-needs-an-operator", "could be elected by everyone") {
		return
	}
	requireSeedsHold(t, 66000014720, 66000016213)
}
