package shard

import (
	"errors"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

func TestAReplicaSetsAsideOnlyARecoveryWithNoRecord(t *testing.T) {
	recovered := (topology.Eras/256 + 1).Start() + 1
	vouch, batch := []byte{entryVouch}, []byte{entryBatch, 1}
	for name, c := range map[string]struct {
		second   []byte
		restored bool
		longerBy uint64 // Than when the command looked.
		want     bool
	}{
		"no record":      {second: vouch, want: true},
		"a record":       {second: batch},
		"a restored log": {second: vouch, restored: true},
		"it has grown":   {second: vouch, longerBy: 1},
	} {
		for _, onDisk := range []bool{false, true} {
			r := newSouthRig(t)
			r.following.loseOwner()
			if r.raft.grant.Epoch = r.log.end().Epoch; c.restored {
				r.raft.grant = Grant{}
			}
			for _, e := range toRaft([]Entry{{Point: Point{r.log.last + 1, recovered}}, {Point{r.log.last + 2, recovered}, c.second}}) {
				r.log.append(e)
			}
			for onDisk && r.log.tail.Len() > 0 {
				r.log.keepIfControl(fromRaft(r.log.tail.Pop()))
			}
			func() {
				defer func() {
					err, _ := recover().(error)
					r.want(name, errors.Is(err, ErrDiverged), c.want)
				}()
				r.Upkeep().SetAside(Point{r.log.last - c.longerBy, recovered})
			}()
		}
	}
}
