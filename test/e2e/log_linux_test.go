package e2e

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// The nodes' standard error is a full pipe that nobody reads, as when journald or a log driver is stuck.
func TestNodesWhoseLogsAreNotReadTakeBets(t *testing.T) {
	f := foundFleet(t, 1, 1)
	f.stderr = fullPipe(t)
	f.kill("north-1", "south-1", "witness-1")
	f.start("north-1", "south-1", "witness-1")
	f.mustTakeBets("with no log being read", patience)
}

func fullPipe(t *testing.T) *os.File {
	reader, writer, err := os.Pipe()
	must(t, err)
	t.Cleanup(func() { must(t, errors.Join(reader.Close(), writer.Close())) })
	size, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
	must(t, err)
	_, err = writer.Write(make([]byte, size))
	must(t, err)
	return writer
}
