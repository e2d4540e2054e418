// Package descriptors shares out the process's limit on open files.
//
// The log's segments and the peer port's strangers have an eighth each, and volumes a quarter of that. The index and the peers take
// what they need. Clients may fill what is left up to three quarters of the limit, and give way
// as the rest grows. The last quarter is for what the node opens before they have done so.
package descriptors

import (
	"errors"
	"math"
	"syscall"

	"github.com/prometheus/procfs"
)

// Limit returns how many files the process may have open. Go has raised it as far as it can.
func Limit() int {
	var files syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // It fails only on a bad argument.
	return int(min(files.Cur, math.MaxInt32))
}

// Share returns how many of the descriptors that a part of the node wants it may have.
func Share(wanted int) int { return min(wanted, max(Limit()/8, 1)) }

// Spare returns how many more clients could connect, or if it is negative, how many must leave.
func Spare() (int, error) {
	self, err := procfs.Self()
	if err != nil {
		return 0, err
	}
	open, err := self.FileDescriptorsLen()
	if errors.Is(err, syscall.EMFILE) { // Before Linux 6.2, counting takes a descriptor too.
		open, err = Limit(), nil
	}
	return Limit()/4*3 - open, err
}
