//go:build !linux

package socket

import "net"

// Measure knows nothing outside Linux.
func Measure(net.Conn) Stats { return Stats{} }
