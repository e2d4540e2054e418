package e2e

import (
	"testing"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
)

func TestACopyFromAQuietSpellIsKnownToBeOld(t *testing.T) {
	slow(t)
	c := startSmall(t, rig.Options{Nodes: 1, Copies: 1})
	time.Sleep(3 * time.Second) // If the last commits were saved only after the copy, this would show nothing.
	c.fault("snapshot", "south-1")
	var copied uint64
	c.awaitStatus("south-1", "to answer", func(s *pb.GetStatusResponse) bool { copied = s.GetDisk().GetMark(); return true })
	// The status may lag by one move, and the peers by another.
	c.awaitStatus("south-1", "to move its mark", func(s *pb.GetStatusResponse) bool { return s.GetDisk().GetMark() >= copied+3 })
	c.fault("rollback", "south-1")
	c.fault("start", "south-1")
	c.awaitFound("south-1", "old")

	c.awaitEveryCopy()
	c.fault("kill", "north-1")
	c.fault("start", "north-1")
	c.awaitEveryCopy()
	c.awaitFound("north-1", "intact")
}
