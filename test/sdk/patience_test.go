package sdk

import (
	"math"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
)

func TestTheLongestDurationsMeanForEver(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, options client.Options) {
		options.Patience, options.HedgeAfter = math.MaxInt64, math.MaxInt64
		c := f.connect(options)
		time.Sleep(time.Second)
		wantLatency(t, c, bet("north.final"), commit)
		wantArrivals(t, f, map[string]int{"north-2": 1})
	})
}

// A firewall forgets the connections of reads, which are idle, and keeps those on which the nodes go on answering.
func TestAReadLeavesAStalledConnectionBeforeItsAttemptTimesOut(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, options client.Options) {
		c := f.connect(options)
		f.each("", func(n *fakeNode) { n.loseThoseThatCarry("north.cursed") })
		read := send(t, c, client.Call{Request: client.Read{Market: "north.cursed", Limit: 1}})
		time.Sleep(time.Second)
		f.each("", func(n *fakeNode) { n.loseThoseThatCarry("") })
		began := time.Now()
		must(t, (<-read).Err)
		if took := time.Since(began); took < time.Second || took > 9*time.Second {
			t.Errorf("it took %v", took)
		}
	})
}

// On a link that a reader's pages have filled, every answer is late, and each new handshake would make them later.
func TestAClientWithNoCallDoesNotRedialANodeThatIsLate(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, options client.Options) {
		f.connect(options)
		time.Sleep(time.Second)
		connections := func() (all int) {
			f.each("", func(n *fakeNode) { all += n.connections() })
			return all
		}
		before := connections()
		f.each("", func(n *fakeNode) { n.pause() })
		time.Sleep(4 * time.Second)
		f.each("", func(n *fakeNode) { n.resume() })
		if opened := connections() - before; opened != 0 {
			t.Errorf("it opened %d more connections", opened)
		}
	})
}
