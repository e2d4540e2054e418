package node

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
)

// One that has lost its registry knows only the founders, and a recovery needs the consent of every node.
func TestANodeAgreesToDoWithoutOneThatItHasNeverHeardOf(t *testing.T) {
	r := newNodeRig(t, n1)
	r.Recover(lease.Permission{Without: []topology.NodeID{s1, s3}})
	if said := fmt.Sprint(r.effects.Logs); !strings.Contains(said, "given up") || !strings.Contains(said, s3.String()) {
		t.Errorf("it logs %s", said)
	}
}
