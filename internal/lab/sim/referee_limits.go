package sim

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/store"
	"github.com/kestrel-odds/homeward/internal/survey"
)

// The plots that go beyond the fault model can meet the two limits that docs/promises.md states, and that no rule could lift.
// The check still fails and ends the run, so a story sees it. A seed passes only if the evidence in this file proves the limit.

// excuse blames the violation that has just been found on a limit.
func (c *cluster) excuse(limit State) { c.violation.limit = limit }

// The promises that a recovery's winner can be seen to break as it is elected.
const (
	oneOwner    = "one owner per epoch"
	nothingLost = "nothing acknowledged is lost"
)

// excuseIfBlind is called as a recovery elects an owner. That same turn has written its grant, which may have been judged first.
func (ref *referee) excuseIfBlind(winner *replica, epoch topology.Epoch) {
	v := ref.violation
	if v == nil || v.At != ref.now || v.Check != oneOwner && v.Check != nothingLost {
		return
	}
	if ref.isBlindRecovery(winner, epoch) {
		ref.excuse(RecoveredBlindly)
	}
}

// isBlindRecovery reports whether the winner of a recovery had the vote of a disk that was put back to a copy, and whether
// nothing in reach could have shown that. The disks are then those of a cluster that was switched off when the copy
// was made, which a recovery must bring back. model/blind.pml has the two runs.
func (ref *referee) isBlindRecovery(winner *replica, epoch topology.Epoch) bool {
	var lost []shardlog.Point
	for _, s := range ref.shown {
		if s.in < epoch && !winner.synced.holds(s.Point) {
			lost = append(lost, s.Point)
		}
	}
	var forgetful []*replica
	for _, r := range ref.replicas {
		if !r.up() || r != winner && !winner.hears(r.machine) {
			continue
		}
		if slices.ContainsFunc(lost, r.hasASignOf) {
			return false
		}
		voted := r == winner || winner.contacts[r.number].vote == epoch
		if voted && r.loss == rolledBack && !r.lostData() && r.hasForgotten(epoch, lost) {
			forgetful = append(forgetful, r)
		}
	}
	return len(forgetful) > 0 && !slices.ContainsFunc(forgetful, func(r *replica) bool { return r.couldBeShownOld() })
}

// hasForgotten reports whether a fault took from the disk one of some entries, or its word in an epoch.
func (r *replica) hasForgotten(epoch topology.Epoch, entries []shardlog.Point) bool {
	return slices.ContainsFunc(r.destroyed, func(was image) bool {
		if len(entries) > 0 {
			return slices.ContainsFunc(entries, was.holds)
		}
		return readState(was.state).epoch >= epoch
	})
}

// hasASignOf reports whether the replica holds an entry, has a floor that is as high, or has been told of its commit in this boot.
func (r *replica) hasASignOf(entry shardlog.Point) bool {
	renewal := r.commits.renewal
	toldByOwner := renewal.Epoch >= entry.Epoch && renewal.Index >= entry.Index
	toldByPeer := !precedes(r.reportedCommit, entry)
	return r.synced.holds(entry) || !precedes(readState(r.synced.state).floor, entry) || toldByOwner || toldByPeer
}

// noteReportedCommit is shown each report that reaches the replica.
func (r *replica) noteReportedCommit(report *shard.Report) {
	for _, committed := range [...]shardlog.Point{report.Settled, report.Floor, report.Committed} {
		if precedes(r.reportedCommit, committed) {
			r.reportedCommit = committed
		}
	}
}

// hears reports whether the running process has taken a frame from the other's.
func (n *machine) hears(other *machine) bool {
	return other.up() && n.process.takenBoots[other.number] == other.boot()
}

// couldBeShownOld reports whether a peer that the machine hears has seen its disk further on than it booted.
// The peer may have seen that in its present boot, or have it saved.
func (n *machine) couldBeShownOld() bool {
	booted := n.process.bootedAs
	isProof := func(seen node.Sender) bool {
		return seen.Node == n.id && seen.Incarnation == booted.Incarnation && seen.Boot != booted.Boot && seen.Mark > booted.Mark
	}
	return slices.ContainsFunc(n.where(n.hears), func(peer *machine) bool {
		saved := node.SavedMarks(store.SavedPeerMarks(dataDir, store.Options{FS: peer.disk.fs}))
		return slices.ContainsFunc(peer.process.seenMarks, isProof) || slices.ContainsFunc(saved, isProof)
	})
}

// noteMark keeps the highest mark that each boot of each peer has shown to the process.
func (p *process) noteMark(from node.Sender) {
	for i := len(p.seenMarks) - 1; i >= 0; i-- {
		if seen := &p.seenMarks[i]; seen.Node == from.Node && seen.Boot == from.Boot && seen.Incarnation == from.Incarnation {
			seen.Mark = max(seen.Mark, from.Mark)
			return
		}
	}
	p.seenMarks = append(p.seenMarks, from)
}

// onlyLostEntriesStopShards reports whether each shard that waits has an entry which its salvage named as unreadable,
// and which no running member can read. Only a backup helps such a shard. Every other must have an owner that takes bets.
func (c *cluster) onlyLostEntriesStopShards(seen *survey.Survey) (some bool) {
	for _, ref := range c.referees {
		if !slices.ContainsFunc(seen.Waiting(), func(s survey.Shard) bool { return s.Name == ref.shard.String() }) {
			if !slices.ContainsFunc(ref.leaders(), func(r *replica) bool { return r.role == shard.Owning }) {
				return false
			}
		} else if some = slices.ContainsFunc(c.namedHoles, ref.isLost); !some {
			return false
		}
	}
	return some
}

func (ref *referee) isLost(h generation.Hole) bool {
	canRead := func(r *replica) bool {
		holdsIt := r.synced.base.Index < h.First && h.First <= r.synced.last()
		return r.up() && holdsIt && !slices.Contains(r.unreadable, h.First)
	}
	return h.Shard == ref.shard && !slices.ContainsFunc(ref.replicas, canRead)
}
