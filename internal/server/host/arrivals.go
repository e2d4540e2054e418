package host

import (
	"math"

	"github.com/kestrel-odds/homeward/internal/core/node"
)

// maxWaitingBytes bounds the packets that wait on one channel. Further ones are dropped, as the network might have dropped them.
const maxWaitingBytes = 64 << 20

// bytesPerTurn is how much of each channel a turn takes, to the end of a packet. A lease must last from one turn to the next,
// and after a cut or a pause the connections deliver seconds of bets and entries at once. So a turn takes all of
// Control, which has the renewals, and some milliseconds' work of the rest. Live's share is four turns of a million bets a second.
var bytesPerTurn = [...]int{node.Control: math.MaxInt, node.Live: 4 << 20, node.Bulk: 1 << 20}

// arrivals holds the packets that no turn has taken yet, in order.
type arrivals struct {
	packets []arrival
	waiting [len(bytesPerTurn)]int // Their bytes.
}

type arrival struct {
	packet  *node.Packet
	channel node.Channel
	size    int
}

func (a *arrivals) add(p *node.Packet, size int) {
	if channel := p.Channel(); a.waiting[channel] < maxWaitingBytes {
		a.packets = append(a.packets, arrival{p, channel, size})
		a.waiting[channel] += size
	}
}

// take appends one turn's packets. One passes another only if that one's channel has had its share.
func (a *arrivals) take(packets []*node.Packet) []*node.Packet {
	room, left := bytesPerTurn, a.packets[:0]
	for _, p := range a.packets {
		if room[p.channel] <= 0 {
			left = append(left, p)
			continue
		}
		packets = append(packets, p.packet)
		room[p.channel] -= p.size
		a.waiting[p.channel] -= p.size
	}
	clear(a.packets[len(left):])
	a.packets = left
	return packets
}

func (a *arrivals) bytes() int {
	return a.waiting[node.Control] + a.waiting[node.Live] + a.waiting[node.Bulk]
}
