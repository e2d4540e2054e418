package sim

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

func TestNoOperatorIsAskedForWhileEveryoneCouldElect(t *testing.T) {
	t.Parallel()
	if knownissue.StillFails(t, "an-operator-is-asked-for-too-soon", `could be elected by everyone`) {
		return
	}
	for _, r := range (Search{From: 17995800001458, Count: 1, Workers: 1, MaxFailures: 1}).Run(t.Context()).Failures {
		t.Error(r.Violation)
	}
}
