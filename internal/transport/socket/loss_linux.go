package socket

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// lossyAfter is how many retransmitted packets mark a path as lossy.
const lossyAfter = 3

// AdaptToLoss switches c to BBR once it has lost packets. CUBIC takes every loss for
// congestion, and slows down. The switch fails harmlessly where BBR is not allowed.
func AdaptToLoss(c net.Conn) {
	tcp, ok := c.(syscall.Conn)
	if !ok {
		return
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil && info.Total_retrans >= lossyAfter {
			_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
		}
	})
}
