// Package socket opens TCP sockets that are tuned for a short tail of latency.
package socket

import (
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"

	"github.com/kestrel-odds/homeward/api/lookup"
)

// Listen listens on a TCP address. Its errors say what to do next.
func Listen(address string) (net.Listener, error) {
	config := net.ListenConfig{Control: tune}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(context.Background(), "tcp", address)
	switch {
	case errors.Is(err, syscall.EADDRINUSE):
		return nil, fmt.Errorf("cannot listen on %s: %w; stop the program that has the port, or choose another", address, syscall.EADDRINUSE)
	case errors.Is(err, syscall.EADDRNOTAVAIL):
		return nil, fmt.Errorf("cannot listen on %s: %w; use an address of this machine, or 0.0.0.0", address, syscall.EADDRNOTAVAIL)
	}
	return listener, err
}

// Probe returns the IP address that Listen would take, or why it would fail. A port that is in
// use is no failure, since the process that is to be replaced still has it.
func Probe(address string) (net.IP, error) {
	listener, err := Listen(address)
	if errors.Is(err, syscall.EADDRINUSE) {
		host, _, _ := net.SplitHostPort(address)
		listener, err = Listen(net.JoinHostPort(host, "0"))
	}
	if err != nil {
		return nil, err
	}
	return listener.Addr().(*net.TCPAddr).IP, listener.Close()
}

// Dial connects to a TCP address. Like every Go connection, it has NODELAY set.
func Dial(ctx context.Context, address string) (net.Conn, error) {
	return lookup.System.Through(&net.Dialer{Control: tune})(ctx, "tcp", address)
}
