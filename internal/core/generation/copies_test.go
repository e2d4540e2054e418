package generation

import (
	"errors"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// The disk and the store have one history. However briefly the node fails to answer, the store must not be blamed for that.
func TestAReadThatFailsIsNoSignOfAnotherHistory(t *testing.T) {
	errSlow := errors.New("the node has not answered")
	for failures := 1; failures <= 8; failures++ {
		fs := fakes{s1: holding("1 1 1 1 1 |"), s2: holding("-"), w1: holding("-")}
		stored := TestStore{Name: "south-store", Log: fs[s1].log[:3]}
		c, left := fs.command(1), failures
		c.OpenCopies = func(found Remains) (Copies, error) { return OpenStores(found, []TestStore{stored}, nil) }
		c.Call = func(n topology.NodeID, req Request) (Reply, error) {
			if req.Step == Read && left > 0 {
				left--
				return Reply{}, errSlow
			}
			return fs[n].obey(n, req)
		}
		if _, err := c.Salvage(); !errors.Is(err, errSlow) {
			t.Errorf("after %d reads have failed, the salvage ends with %v", failures, err)
		}
		fs.wantFree(t, "a failed read")
	}
}
