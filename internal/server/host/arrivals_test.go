package host

import (
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/node"
)

func packetOn(channel node.Channel) *node.Packet {
	f := new(node.Frame)
	f.Channel = channel
	return &node.Packet{Frames: []*node.Frame{f}}
}

// After a long cut, the connections deliver more than a turn could take within a lease.
func TestARenewalPassesABacklogThatTakesManyTurns(t *testing.T) {
	const size = 256 << 10
	for _, channel := range []node.Channel{node.Live, node.Bulk} {
		var a arrivals
		var backlog, taken []*node.Packet
		for range maxWaitingBytes / size {
			backlog = append(backlog, packetOn(channel))
			a.add(backlog[len(backlog)-1], size)
		}
		a.add(packetOn(channel), size) // There is no room for it.
		for a.bytes() > 0 {
			renewal := packetOn(node.Control)
			a.add(renewal, 100)
			turn := a.take(nil)
			last := len(turn) - 1
			if turn[last] != renewal || last*size != bytesPerTurn[channel] {
				t.Fatalf("a turn took %d packets, and the last was on channel %d", len(turn), turn[last].Channel())
			}
			taken = append(taken, turn[:last]...)
		}
		if !slices.Equal(taken, backlog) {
			t.Errorf("the turns took %d of %d packets on channel %d, or changed their order", len(taken), len(backlog), channel)
		}
	}
}
