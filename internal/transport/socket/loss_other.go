//go:build !linux

package socket

import "net"

// AdaptToLoss has nothing to do where there is no BBR.
func AdaptToLoss(net.Conn) {}
