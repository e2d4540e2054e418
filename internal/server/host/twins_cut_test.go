package host

import (
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
	"github.com/kestrel-odds/homeward/internal/storage/index"
)

// These cut a cluster in two at the worst moments of a replacement, with one of the two machines on each side.

// apart links all machines but those of some pairs. A pair with nil cuts its first off from all.
func apart(pairs ...[2]*diskNode) func(from, to *diskNode) bool {
	return func(from, to *diskNode) bool {
		for _, p := range pairs {
			if from == p[0] && (to == p[1] || p[1] == nil) || to == p[0] && (from == p[1] || p[1] == nil) {
				return false
			}
		}
		return true
	}
}

// contest leaves the old witness with South, and its replacement with North. It offers both sides one key, and says which decided it.
func (c *diskCluster) contest() (winner string) {
	north, south, old := c.nodes[0], c.nodes[1], c.nodes[2]
	withOld := func(n *diskNode) bool { return n == south || n == old }
	c.linked = func(from, to *diskNode) bool { return withOld(from) == withOld(to) }
	c.run(2 * time.Second)
	a, b := north.insist(time.Second, betOn("north.final", "twice")), south.insist(time.Second, rivalBet())
	switch {
	case !a.Code.Undecided() && !b.Code.Undecided():
		c.Errorf("both sides decide one key: North with a stake of %d, and South with %d", a.Record.Unpack().Bet.Stake, b.Record.Unpack().Bet.Stake)
	case !a.Code.Undecided():
		return "the replacement"
	case !b.Code.Undecided():
		return "the old machine"
	}
	return "neither"
}

func rivalBet() schema.Request {
	bet := betOn("north.final", "twice")
	bet.Bet.Stake = 777
	return bet
}

// South helps to vouch for a replacement that it has never heard. The cut comes at every moment of the first two beats.
func TestNoCutJustAfterAReplacementLetsAKeyBeDecidedTwice(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays a hundred clusters")
	}
	for name, copied := range map[string]bool{"a copied disk": true, "an empty disk": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			won := map[string]bool{}
			for after := clusterTick; after <= 2*peers.Beat; after += clusterTick {
				t.Run(fmt.Sprint(after), func(t *testing.T) { won[cutAfterReplacing(t, copied, after)] = true })
			}
			if missedTheMoment := !won["the old machine"] || !won["the replacement"]; missedTheMoment {
				t.Errorf("the winners are only %v", won)
			}
		})
	}
}

func cutAfterReplacing(t *testing.T, copied bool, after time.Duration) (winner string) {
	c := newDiskCluster(t, 1, index.Tuning{})
	north, south, old := c.nodes[0], c.nodes[1], c.nodes[2]
	north.accept(creationOf("north.final"))
	c.linked = apart([2]*diskNode{old})
	c.run(time.Second)
	twin := &diskNode{c: c, id: old.id, fs: memfs.New(c.random)}
	if copied {
		twin.fs = old.fs.Clone()
	}
	c.nodes = append(c.nodes, twin)
	c.linked = apart([2]*diskNode{old}, [2]*diskNode{twin, south})
	twin.start()
	c.run(after)
	return c.contest()
}

const peerFile = "/data/homeward.peers"

func (n *diskNode) peerMarks() []byte {
	f, err := n.fs.Open(peerFile)
	n.c.must(err)
	data, err := io.ReadAll(f)
	n.c.must(errors.Join(err, f.Close()))
	return data
}

func (n *diskNode) setPeerMarks(data []byte) {
	f, err := n.fs.Create(peerFile)
	n.c.must(err)
	_, err = f.WriteAt(data, 0)
	n.c.must(errors.Join(err, f.Close()))
}

// Nothing waits for the file with the peers' marks, so a power cut may leave it as it was.
func TestAPowerCutDoesNotMakeTheRegionsForgetAReplacement(t *testing.T) {
	c := newDiskCluster(t, 1, index.Tuning{})
	regions, old := c.nodes[:2:2], c.nodes[2]
	regions[0].accept(creationOf("north.final"))
	var before [][]byte
	for _, n := range regions {
		before = append(before, n.peerMarks())
	}
	twin := c.replace(old, old.fs.Clone())
	c.linked = apart([2]*diskNode{twin})
	for i, n := range regions {
		n.kill()
		n.setPeerMarks(before[i])
		n.start()
	}
	c.run(10 * time.Second)
	regions[0].accept(betOn("north.final", "after"))
	c.contest()
}

// Nobody hears the old machine, so nobody answers it. But North's entries still reach it, and it could count its own copy of them.
func TestAReplacedMachineThatNobodyHearsReleasesNoBet(t *testing.T) {
	t.Run("an entry vouches for its replacement", func(t *testing.T) { replaceUnheard(t, false) })
	t.Run("an election by everyone does", func(t *testing.T) { replaceUnheard(t, true) })
}

func replaceUnheard(t *testing.T, powerCut bool) {
	c := newDiskCluster(t, 1, index.Tuning{})
	north, old, witness := c.nodes[0], c.nodes[1], c.nodes[2]
	north.accept(creationOf("north.final"))
	c.linked = func(from, _ *diskNode) bool { return from != old }
	c.run(time.Second)
	twin := &diskNode{c: c, id: old.id, fs: old.fs.Clone()}
	c.nodes = append(c.nodes, twin)
	if twin.start(); powerCut {
		for _, n := range []*diskNode{north, witness} {
			n.kill()
			n.start()
		}
	}
	c.run(5 * time.Second)
	north.accept(betOn("north.final", "before"))

	c.linked = func(from, to *diskNode) bool { return from != old && (from != north || to == old) }
	north.ask(betOn("north.final", "twice"))
	first := old.ask(betOn("north.final", "twice"))[0]
	north.kill()
	old.kill()
	if second := twin.accept(rivalBet()); !first.Code.Undecided() {
		t.Errorf("the old machine answers with a stake of %d, and the ledger has %d", first.Record.Unpack().Bet.Stake, second.Bet.Stake)
	}
}

// The same file also says that the replacement caught up.
func TestAPowerCutDoesNotLetAReplacedMachineVote(t *testing.T) {
	c := newDiskCluster(t, 1, index.Tuning{})
	north, south, old := c.nodes[0], c.nodes[1], c.nodes[2]
	north.accept(creationOf("north.final"))
	before := map[*diskNode][]byte{north: north.peerMarks(), south: south.peerMarks()}
	c.strand(false, old)[0].kill()
	north.accept(betOn("north.final", "before"))
	for _, n := range []*diskNode{north, south} {
		n.kill()
		n.setPeerMarks(before[n])
		n.start()
	}
	c.linked = nil
	if a := north.insist(15*time.Second, betOn("north.final", "after")); !a.Code.Undecided() {
		t.Errorf("the replaced machine helps to elect an owner: %+v", a)
	}
}
