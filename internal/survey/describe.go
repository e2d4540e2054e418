package survey

import (
	"fmt"
	"maps"
	"slices"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/words"
)

// Tally counts a survey's nodes and shards by their state.
type Tally struct {
	Answered                       int // Nodes.
	TakingBets, StandIn, Redundant int // Shards.
}

// Tally returns the counts.
func (s *Survey) Tally() (t Tally) {
	for _, n := range s.Nodes {
		if n.Answered() {
			t.Answered++
		}
	}
	for _, shard := range s.Shards {
		if shard.StandIn {
			t.StandIn++
		}
		if shard.Redundant {
			t.Redundant++
		}
	}
	t.TakingBets = len(s.Shards) - len(s.Waiting()) - len(s.Unconfirmed())
	return t
}

// Summary puts the tally into a line.
func (s *Survey) Summary() string {
	t := s.Tally()
	line := fmt.Sprintf("%d of %d nodes answer. %d of %d shards take bets, and %d have every copy.",
		t.Answered, len(s.Nodes), t.TakingBets-s.Halted(), len(s.Shards), t.Redundant)
	if n := s.Halted(); n > 0 {
		line += fmt.Sprintf(" A halt covers %d.", n)
	}
	if n := len(s.Unconfirmed()); n > 0 {
		line += fmt.Sprintf(" The owner of %d does not answer.", n)
	}
	if s.Emptied != "" {
		line += fmt.Sprintf(" An operator has emptied %s.", s.Emptied)
	}
	if t.StandIn > 0 {
		line += fmt.Sprintf(" The witness stands in for %d.", t.StandIn)
	}
	return line
}

// State says whether the shard takes bets, and on what terms.
func (s Shard) State() string {
	switch {
	case s.Waiting != "":
		return "stopped: " + s.Waiting
	case s.Unconfirmed:
		return "unknown: its owner does not answer"
	case len(s.Halts) > 0:
		return "halted by " + words.List(s.Halts)
	case s.ClockDisputed:
		return "taking only bets without a deadline: its owner's clock is disputed"
	case s.StandIn:
		return "taking bets, with the witness standing in"
	case !s.Redundant:
		return "taking bets, short of a copy"
	default:
		return "taking bets"
	}
}

// Notes lists what is unusual about the replicas, the disk and the log of a node that answered.
func (n *Node) Notes() (notes []string) {
	if n.isEmpty() {
		notes = append(notes, "has no ledger yet")
	} else if n.Unvouched > 0 {
		notes = append(notes, words.Count(n.Unvouched, "replica")+" not yet vouched for")
	} else if count := len(n.status.GetMayBeOld()); count > 0 {
		notes = append(notes, words.Count(count, "former replica")+" not yet retired")
	}
	if c := n.CatchingUp; c != nil {
		notes = append(notes, fmt.Sprintf("%s catching up, %d%% (%d of %d entries)", words.Count(c.Replicas, "replica"), 100*c.Have/c.Want, c.Have, c.Want))
	}
	disk := n.status.GetDisk()
	if damaged := int(disk.GetDamagedEntries()); damaged > 0 {
		notes = append(notes, fmt.Sprintf("fetching damaged entries from its peers, %d left", damaged))
	} else if v := n.Verifying; v != nil && v.Target > 0 && v.Bytes == v.Target {
		notes = append(notes, "its disk is no longer verified: if that lasts, see its log")
	} else if v != nil {
		notes = append(notes, fmt.Sprintf("verifying its disk, %d%%", 100*v.Bytes/max(v.Target, 1)))
	}
	if damaged := int(disk.GetDamagedRuns()); damaged > 0 {
		notes = append(notes, "rebuilding "+words.Count(damaged, "damaged index file"))
	}
	if n.DiskFull {
		notes = append(notes, "disk is full")
	} else if n.nearlyFull() {
		notes = append(notes, "disk is nearly full")
	}
	if n.diskHung() {
		notes = append(notes, "disk has stopped finishing writes")
	}
	if n.Slow != "" {
		notes = append(notes, n.slowness())
	}
	if n.DiskFound != "intact" {
		notes = append(notes, "disk was "+n.DiskFound+" at boot")
	}
	for _, relay := range slices.Sorted(maps.Keys(n.Relays)) {
		notes = append(notes, fmt.Sprintf("reaches %s by way of %s", words.List(n.Relays[relay]), relay))
	}
	return notes
}

// FillingUp reports whether a witness node has spent half of its disk budget.
func (n *Node) FillingUp() bool { return n.BudgetBytes > 0 && 2*n.LogBytes >= n.BudgetBytes }

// hears reports whether the node answered, and said that it hears the named one.
func (n *Node) hears(name string) bool { return n.peer(name).GetHeard() }

// peer returns the node's record of another, or nil.
func (n *Node) peer(name string) *pb.Peer {
	for _, p := range n.status.GetPeers() {
		if p.Node == name {
			return p
		}
	}
	return nil
}

// Silence returns how long ago any node that answered last heard the named one.
// It is a lower bound: a node that has restarted counts from its boot.
func (s *Survey) Silence(name string) time.Duration {
	var silences []time.Duration
	for _, n := range s.Nodes {
		if p := n.peer(name); p != nil {
			silences = append(silences, p.Silent.AsDuration())
		}
	}
	if len(silences) == 0 {
		return 0
	}
	return slices.Min(silences)
}
