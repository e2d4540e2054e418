package client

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
