//go:build !linux

package socket

import (
	"errors"
	"syscall"
)

const canPoll = false

func setWakeThreshold(syscall.RawConn, int) error { return errors.ErrUnsupported }

func unread(syscall.RawConn) (int, error) { return 0, errors.ErrUnsupported }
