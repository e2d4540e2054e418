package survey

import (
	"fmt"

	"github.com/kestrel-odds/homeward/internal/base/words"
)

// Upgrading reports whether every member speaks a protocol that some have yet to see in force.
// That ends by itself within seconds.
func (s *Survey) Upgrading() bool {
	common := s.Nodes[0].Speaks
	for _, n := range s.Nodes {
		common = min(common, n.Speaks)
	}
	for _, n := range s.Nodes {
		if n.status.GetProtocol().GetInForce() < common {
			return true
		}
	}
	return false
}

// DescribeProtocol names the nodes that are too old for the cluster, or that hold back a newer
// version. It is empty if there are none.
func (s *Survey) DescribeProtocol() string {
	inForce := s.Protocol
	var tooOld, holdingBack []string
	offered := inForce
	for _, n := range s.Nodes {
		offered = max(offered, n.Speaks)
		if n.Answered() && n.Speaks < inForce {
			tooOld = append(tooOld, n.Name)
		}
		if n.Speaks <= inForce {
			holdingBack = append(holdingBack, n.Name)
		}
	}
	switch {
	case len(tooOld) > 0:
		return fmt.Sprintf("Warning: the cluster uses protocol version %d, and refuses %s as too old. Install a newer release there.", inForce, words.List(tooOld))
	case offered > inForce && len(holdingBack) > 0:
		return fmt.Sprintf("Protocol version %d is in force. Version %d, and what it brings, waits for %s to run a newer release.", inForce, offered, words.List(holdingBack))
	}
	return ""
}

// nodesOutdated is for an upgrade that takes a stop of the whole cluster, and that has reached only some nodes.
func (e examination) nodesOutdated() []Trouble {
	outdated := e.where(func(n *Node) bool { return n.outdated })
	if len(outdated) == 0 {
		return nil
	}
	return []Trouble{{
		Level:    Warning,
		Happened: Answer{"An upgrade is half done", fmt.Sprintf("The release that runs on %v is too old to talk to the other nodes, or to this program.", outdated)},
		Do:       Answer{"Finish the upgrade", "Install the new release there, and stop and start those nodes with their disks as they are."},
		Alert:    "HomewardMixedVersions",
	}}
}
