//go:build !linux

package client

import "syscall"

// tune has nothing to do where BBR is never the default.
func tune(_, _ string, _ syscall.RawConn) error { return nil }
