//go:build !linux

package socket

import "net"

// Detach does nothing where there is no epoll.
func Detach(old net.Conn) (net.Conn, error) { return old, nil }
