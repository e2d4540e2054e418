package e2e

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// The nodes' standard error is a full pipe that nobody reads, as when journald or a log driver is stuck.
func TestNodesWhoseLogsAreNotReadTakeBets(t *testing.T) {
	f := foundFleet(t, 1, 1)
	reader, writer, err := os.Pipe()
	must(t, err)
	defer reader.Close()
	defer writer.Close()
	size, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
	must(t, err)
	_, err = writer.Write(make([]byte, size))
	must(t, err)

	f.stderr = writer
	f.kill("north-1", "south-1", "witness-1")
	f.start("north-1", "south-1", "witness-1")
	f.mustTakeBets("with no log being read", patience)
}
