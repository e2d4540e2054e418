//go:build !linux

package socket

import "syscall"

// tune has nothing to do where BBR is never the default.
func tune(_, _ string, _ syscall.RawConn) error { return nil }

// useReno leaves the choice to the system.
func useReno(_, _ string, _ syscall.RawConn) error { return nil }
