package index

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/storage/space"
)

// A merge is let in while it fits above the reserve. The log then grows, but only as far as bets may
// take it: the reserve stays whole. The merge may be waiting meanwhile behind those of 47 other shards.
func TestAMergeGivesWayWhenTheLogTakesItsRoom(t *testing.T) {
	d := newDisk(t, 0)
	x, _ := d.start()
	d.grow(x, mergeWidth-1, 2000)
	d.fs.SetCapacity(6 * sizeOf(x.chain()))
	d.store.Scrub()
	for d.checkpoint(x, 2000); len(x.chain()) < mergeWidth; {
		d.tasks.Step()
	}

	room := space.Of(d.fs, "index")
	d.write("log", make([]byte, room.Free-room.Reserve()))
	for range 10_000 {
		d.store.Scrub()
		d.tasks.Advance(time.Millisecond)
	}
	if err := d.store.Err(); err != nil {
		t.Fatalf("the node restarts, although nothing but its own merge used the reserve: %v", err)
	}

	must(t, d.fs.Remove("log"))
	d.store.Scrub()
	if d.tasks.Advance(time.Minute); len(x.chain()) != 1 {
		t.Errorf("with room again, %d runs are left", len(x.chain()))
	}
}
