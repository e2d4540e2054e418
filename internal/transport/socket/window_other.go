//go:build !linux

package socket

import "net"

// WidenWindow has nothing to do outside Linux.
func WidenWindow(net.Conn) {}
