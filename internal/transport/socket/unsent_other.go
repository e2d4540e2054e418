//go:build !linux

package socket

import "net"

// LimitUnsent does nothing, except on Linux.
func LimitUnsent(*net.TCPListener, int) error { return nil }
