package socket

import (
	"net"

	"golang.org/x/sys/unix"
)

// wideWindow holds what a hot shard gathers during a failover, a few times over.
const wideWindow = 4 << 20

// WidenWindow readies a connection to receive a burst. Linux starts with a buffer of 128 KB, and
// grows it only a round trip after it was too small. So the first burst on a connection that has
// always been quiet, such as that to the witness, would take several round trips more than a later one.
//
// SO_RCVBUF will not do: it is capped at about 200 KB without root, and stops the buffer from
// growing. But Linux grows the buffer to fit any low-water mark, and does not shrink it again.
// The buffer is only a limit, and takes memory only while data waits in it. Call this before reading.
func WidenWindow(c net.Conn) {
	control(c, func(fd int) {
		for _, mark := range []int{wideWindow, 1} {
			_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, mark) // Failing costs only time.
		}
	})
}

// control calls f with the descriptor of c, if that is an open TCP connection.
func control(c net.Conn, f func(fd int)) {
	tcp, ok := c.(*net.TCPConn)
	if !ok {
		return
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { f(int(fd)) })
	}
}
