//go:build !linux

package rig

import (
	"errors"
	"net"
	"syscall"
)

// maxRSSUnit is the bytes in a unit of Rusage.Maxrss.
const maxRSSUnit = 1

// childAttributes cannot tie a child's life to its parent's here. Leaving it in
// the parent's group at least lets it go with the terminal.
func childAttributes() *syscall.SysProcAttr { return nil }

// reservePort finds a free port. There is no way to hold it for another process.
func reservePort() (port int, release func(), err error) {
	listener, err := net.Listen("tcp", anyPort)
	if err != nil {
		return 0, nil, err
	}
	return listener.Addr().(*net.TCPAddr).Port, func() {}, listener.Close()
}

func usableCores() []int { return nil }

func confine(pid int, cores []int) error {
	return errors.New("only Linux can confine the nodes: drop --cores")
}
