package sim

import (
	"path"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// Both regions have the bet. North is given up, returns, and is overruled. It then loses power before it has fetched anything.
func withNorthJustSetAside(t *testing.T) *story {
	s := &story{T: t}
	s.play(`cluster 1+1+1
		bet kept at north-1
		run 2s
		crash south
		run 3s
		bets 200 at north-1
		run 10s
		crash north
		wipe witness
		abandon all
		start south,witness
		run 4s
		recover without north,witness accepting loss
		run 6s
		bets 5 at south-1
		start north`)
	north := s.nodes("north-1")[0]
	stops := north.stops
	s.wait(func() bool { return north.stops > stops })
	s.play(`crash all
		wipe witness
		abandon all`)
	return s
}

func (s *story) requireThatNorthRecoversTheSharedBet() {
	s.play(`start north,witness
		run 4s
		recover without south,witness accepting loss
		run 6s`)
	if said := s.play("resolve kept at north-1"); !strings.Contains(said, "accepted") {
		s.Fatalf("a bet that both regions held is now %s", said)
	}
}

func TestANodeThatIsOverruledKeepsWhatItSharesWithTheCluster(t *testing.T) {
	if knownissue.StillFails(t, "a-parted-node-drops-what-it-shares", `a bet that both regions held is now`) {
		return
	}
	withNorthJustSetAside(t).requireThatNorthRecoversTheSharedBet()
}

// This is what docs/operating.md has an operator do.
func TestADiskThatWasSetAsideCanBePutBack(t *testing.T) {
	s := withNorthJustSetAside(t)
	north := s.nodes("north-1")[0]
	disk := north.copyDisk()
	const old = "/old"
	s.must(disk.fs.Rename(dataDir, old))
	s.must(disk.fs.Rename(path.Join(old, "set-aside/1"), dataDir))
	north.restore(disk)
	s.requireThatNorthRecoversTheSharedBet()
}
