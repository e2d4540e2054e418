package feed

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// unheardEndpoint is a Node whose peers have just failed.
type unheardEndpoint struct{ endpoint }

func (unheardEndpoint) Send(topology.NodeID, []byte) {}

func TestASilentPeerDoesNotSilenceANewStream(t *testing.T) {
	if knownissue.StillFails(t, "the-feed-waits-for-a-silent-peer", "the first message came after") {
		return
	}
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
