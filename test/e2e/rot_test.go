package e2e

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
)

// With North dead, a restart of any node would stop every shard.
func TestRotInTheLogIsHealedDuringAnOutage(t *testing.T) {
	c := start(t, rig.Options{})
	bet := c.newBet(derby)
	bet.RequestId = "the-bet-that-rots"
	original := c.place("north-1", bet).Record
	c.fault("kill", "north")
	c.acceptEverywhere("south-1")
	before := c.awaitStatus("south-1", "to answer", func(*pb.GetStatusResponse) bool { return true })

	for path, data := range filesUnder(t, filepath.Join(c.node("south-1").DataDir, "shard-log")) {
		if at := bytes.Index(data, []byte(bet.RequestId)); at >= 0 {
			flipBit(t, path, int64(at))
		}
	}
	await(t, "south-1 to mend its log", func() error { return mentions(c.log("south-1"), "mended a damaged segment") })
	c.awaitStatus("south-1", "to be verified in the same boot", func(s *pb.GetStatusResponse) bool {
		return s.GetDisk().GetVerified() && s.GetBoot() == before.GetBoot()
	})
	c.mustEqual(c.place("south-1", bet).Record, original)
	c.acceptEverywhere("south-1")
	c.audit("south")
}

func TestRotInTheIndexIsMendedDuringAnOutage(t *testing.T) {
	slow(t)
	c := start(t, rig.Options{})
	bet := c.newBet(derby)
	original := c.place("north-1", bet).Record
	c.fillIndexes()
	c.fault("kill", "north")
	c.acceptEverywhere("south-1")

	for _, node := range c.nodes("south") {
		before := c.awaitStatus(node, "to answer", func(*pb.GetStatusResponse) bool { return true })
		await(t, node+" to write a run", func() error {
			runs, err := filepath.Glob(filepath.Join(c.indexDir(node), "*", "*.run"))
			for _, run := range runs {
				for page := range int64(len(filesUnder(t, run)[run]) / 4096 * 3 / 4) {
					flipBit(t, run, page*4096)
				}
			}
			return cmp.Or(err, expect(len(runs) > 0, "it has none"))
		})
		c.mustEqual(c.place(node, bet).Record, original) // Most likely this meets the rot before the scrub does.
		await(t, node+" to rebuild the run", func() error { return mentions(c.log(node), "rebuilt a damaged index run") })
		c.awaitStatus(node, "to be sound in the same boot", func(s *pb.GetStatusResponse) bool {
			return s.GetDisk().GetDamagedRuns() == 0 && s.GetBoot() == before.GetBoot()
		})
	}
	c.acceptEverywhere("south-1")
	c.audit("south")
}

func (c *cluster) awaitStatus(node, what string, is func(*pb.GetStatusResponse) bool) (status *pb.GetStatusResponse) {
	c.t.Helper()
	await(c.t, node+" "+what, func() (err error) {
		status, err = c.status(node)
		return cmp.Or(err, expect(is(status), "it is in boot %d, and says %v", status.GetBoot(), status.GetDisk()))
	})
	return status
}

// flipBit changes a file in place, as a running node would see it rot.
func flipBit(t *testing.T, path string, offset int64) {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	must(t, err)
	defer f.Close()
	var b [1]byte
	_, err = f.ReadAt(b[:], offset)
	must(t, err)
	b[0] ^= 1
	_, err = f.WriteAt(b[:], offset)
	must(t, err)
}
