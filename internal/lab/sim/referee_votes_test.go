package sim

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// A vote may wait for the disk while its winner replaces the entry that it names, with one of an earlier epoch.
func TestTheRefereeExcusesAVoteOnlyForAWriteThatReplacedItsEntry(t *testing.T) {
	s := &story{T: t}
	s.play("cluster 1+1+1 \n bet last at south-1")
	voter, owner := s.nodes("south-1")[0].replicas[0], s.nodes("north-1")[0]
	ref, end := voter.referee, voter.synced.end()

	// Each case leaves the voter's disk without that entry, and with none of the vote's epoch.
	epoch := end.Epoch + 2
	older := shardlog.Entry{Point: shardlog.Point{Index: end.Index, Epoch: end.Epoch + 1}}
	replaceIn := func(in topology.Epoch) {
		state := shardlog.State{Epoch: in}
		voter.noteReplaced(&shardlog.Write{Entries: []shardlog.Entry{older}, State: state.Encode()})
	}
	voter.synced.entries = voter.synced.entries[:len(voter.synced.entries)-1]
	for _, c := range []struct {
		after   string
		do      func()
		excused bool
	}{
		{"an Append that it never wrote", func() {
			ref.sawArrival(voter, owner, 0, &shard.Message{Epoch: epoch, Body: &shard.Append{Entries: []shardlog.Entry{older}}})
		}, false},
		{"a write for an earlier owner", func() { replaceIn(epoch - 1) }, false},
		{"a write for the winner", func() { replaceIn(epoch) }, true},
	} {
		s.c.violation = nil
		c.do()
		if ref.checkVotersLog(voter, epoch, end); (s.c.violation == nil) != c.excused {
			t.Errorf("after %s, the violation is %v", c.after, s.c.violation)
		}
	}
}
