package socket

import "time"

// Stats is what the kernel knows of the sending half of a TCP connection. All of
// it is zero where the kernel does not say.
type Stats struct {
	Acked               uint64 // Bytes that the other end's kernel has acknowledged.
	Sent, Retransmitted uint32 // Packets, since the connection was opened.

	// Room is how many packets the congestion window would let leave at once. It
	// is zero while the connection is recovering from a loss, or has a backlog.
	Room       int
	PacketSize int // The bytes of data in a full packet.

	RTT, RTTDeviation time.Duration // Smoothed.
	MinRTT            time.Duration
}
