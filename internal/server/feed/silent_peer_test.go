package feed

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/peers"
)

// unheardEndpoint is a Node whose peers have just failed.
type unheardEndpoint struct{ endpoint }

func (unheardEndpoint) Send(topology.NodeID, []byte) {}

func TestASilentPeerDoesNotSilenceANewStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newBadNetwork(t.Context(), 1, map[topology.ShardID]memoryLog{north: logOf(1), south: logOf(1)})
		source, heard := NewFetcher(t.Context(), unheardEndpoint{endpoint{n, southNode}}, 0), errors.New("a message came")
		stream := streamAfter("", source, func([]Entry, string) error { return heard })
		stream.Follow = true
		began := time.Now()
		if err := stream.Run(t.Context()); !errors.Is(err, heard) {
			t.Fatal(err)
		}
		if silence := time.Since(began); silence > time.Second/2 {
			t.Errorf("the first message came after %v", silence)
		}
	})
}

// noticingEndpoint finds North's node silent from a given time.
type noticingEndpoint struct {
	unheardEndpoint
	at time.Time
}

func (e noticingEndpoint) Status() *node.Status {
	status := e.unheardEndpoint.Status()
	status.Peers = []node.Peer{{Node: northNode, Facts: peers.Facts{Alive: time.Now().Before(e.at)}}}
	return status
}

func TestAPeerThatIsKnownToBeSilentHoldsUpNoOtherShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newBadNetwork(t.Context(), 1, map[topology.ShardID]memoryLog{north: logOf(1), south: logOf(1)})
		noticed := time.Now().Add(200 * time.Millisecond)
		source := NewFetcher(t.Context(), noticingEndpoint{unheardEndpoint{endpoint{n, southNode}}, noticed}, 0)
		got := source.Fetch(t.Context(), []Want{{Shard: north}, {Shard: south, Generation: n.generations[southNode]}})
		if late := time.Since(noticed); late < 0 || late > pollEvery {
			t.Errorf("the fetch ended %v after the peer was found silent", late)
		}
		if got[0].Problem == "" || len(got[1].Entries) == 0 {
			t.Errorf("the fetch gave %+v", got)
		}
	})
}
