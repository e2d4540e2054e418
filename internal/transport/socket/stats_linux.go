package socket

import (
	"net"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	stateOpen     = 0  // TCP_CA_Open: no packet is missing.
	initialWindow = 10 // In packets. A connection that was idle starts from here again.
)

// Measure returns the statistics of c, at the cost of one system call.
func Measure(c net.Conn) Stats {
	info := tcpInfo(c)
	s := Stats{
		Acked: info.Bytes_acked, Sent: info.Data_segs_out, Retransmitted: info.Total_retrans, PacketSize: int(info.Snd_mss),
		RTT: micros(info.Rtt), RTTDeviation: micros(info.Rttvar), MinRTT: micros(info.Min_rtt),
	}
	window := int(info.Snd_cwnd)
	if time.Duration(info.Last_data_sent)*time.Millisecond > micros(info.Rto) {
		window = min(window, initialWindow)
	}
	if info.Ca_state == stateOpen && info.Notsent_bytes == 0 {
		s.Room = max(window-int(info.Unacked), 0)
	}
	return s
}

// tcpInfo returns zeros if it fails. Its system call is raw, like that of transfer.
func tcpInfo(c net.Conn) (info unix.TCPInfo) {
	control(c, func(fd int) {
		size := uint32(unix.SizeofTCPInfo)
		unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	})
	return info
}

func micros(n uint32) time.Duration { return time.Duration(n) * time.Microsecond }
