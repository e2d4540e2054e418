package main

import (
	"os"

	"golang.org/x/sys/unix"
)

// nodeLog returns standard error for a node's log, whose writes wait for the reader.
//
// Go writes a panic straight to descriptor 2. If that were full, the node would hang where nothing restarts it.
// So a pipe or a socket is made non-blocking, and the runtime then drops what does not fit.
// A file never waits for a reader, and a terminal is left alone since its mode is the shell's too.
func nodeLog() *os.File {
	info, err := os.Stderr.Stat()
	if err != nil || info.Mode()&(os.ModeNamedPipe|os.ModeSocket) == 0 {
		return os.Stderr
	}
	// os.Stderr was opened as blocking, so it would fail where a new file waits.
	own, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return os.Stderr
	}
	_ = unix.SetNonblock(own, true) // It fails only on a bad descriptor.
	return os.NewFile(uintptr(own), os.Stderr.Name())
}
