package socket

import (
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// tune replaces BBR, which paces bursts and now and then drains the link to
// measure it. Both show up in the tail of a commit's latency. Where CUBIC is
// not among the algorithms allowed without root, Reno always is.
func tune(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) {
		current, err := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		if err != nil || !strings.HasPrefix(current, "bbr") {
			return
		}
		for _, algorithm := range []string{"cubic", "reno"} {
			if unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm) == nil {
				return
			}
		}
	})
}

// useReno is for the connections that a node dials, which carry its log. CUBIC's HyStart takes a few
// milliseconds of jitter for a full link, and ends slow start for good, at as few as 28 packets. A hot
// shard then waits seconds for its window to grow. Reno doubles the window until a packet is lost, and
// from then on the stream is striped. See journal/big-day-on-separate-machines.md.
func useReno(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") // If a sandbox refuses, the host's own will do.
	})
}
