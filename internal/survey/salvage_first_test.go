package survey

import (
	"strings"
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// The stores have the history, and the witness the bets of the last seconds.
func TestWithStoresASalvageIsAdvisedThoughNeitherRegionHasALedger(t *testing.T) {
	statuses := statusesOf(stop)
	for _, s := range statuses[:4] {
		s.Generation, s.Replicas, s.Archive = nil, nil, &pb.Archive{}
	}
	if d := Of(statuses...).Diagnose(false); d.Remedy.Action != Salvage || !strings.Contains(d.Do.String(), "history from the stores") {
		t.Errorf("it says %q", d.Do)
	}
}
