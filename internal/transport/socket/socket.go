// Package socket opens TCP sockets that are tuned for a short tail of latency.
package socket

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"syscall"

	"github.com/kestrel-odds/homeward/api/lookup"
)

// Listen listens on a TCP address. Its errors say what to do next.
func Listen(address string) (net.Listener, error) {
	numeric, err := resolve(address)
	if err != nil {
		return nil, fmt.Errorf("cannot listen on %s: %w", address, err)
	}
	config := net.ListenConfig{Control: tune}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(context.Background(), "tcp", numeric)
	switch {
	case errors.Is(err, syscall.EADDRINUSE):
		return nil, fmt.Errorf("cannot listen on %s: %w; stop the program that has the port, or choose another", address, syscall.EADDRINUSE)
	case errors.Is(err, syscall.EADDRNOTAVAIL):
		return nil, fmt.Errorf("cannot listen on %s: %w; use an address of this machine, or 0.0.0.0", address, syscall.EADDRNOTAVAIL)
	}
	return listener, err
}

// resolve chooses among a host's addresses as package net does, IPv4 first. But it waits for a name
// server only the first time, so a node that restarts to repair its disk does not depend on one.
func resolve(address string) (string, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return "", err
	}
	ips, err := lookup.System.Find(context.Background(), host)
	if err != nil {
		return "", err
	}
	firstV4 := slices.IndexFunc(ips, func(ip string) bool { return !strings.Contains(ip, ":") })
	return net.JoinHostPort(ips[max(firstV4, 0)], port), nil
}

// NameServerFailed reports whether err came from a lookup that got no answer. That a name does not exist is an answer.
func NameServerFailed(err error) bool {
	failure, ok := errors.AsType[*net.DNSError](err)
	return ok && !failure.IsNotFound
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
	return lookup.System.Through(&net.Dialer{Control: useReno})(ctx, "tcp", address)
}
