package index

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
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

// Something else takes the room at each moment of a rebuild in turn.
func TestARebuildGivesWayWhenItsRoomIsTaken(t *testing.T) {
	r := newReplica(t)
	r.tuning.ChunkBytes = pageSize
	r.boot()
	r.grow(30)
	r.fs.SetCapacity(100 * sizeOf(r.index.runs))
	for steps := 0; ; steps++ {
		damaged := r.index.runs[0]
		damaged.damaged.Store(true)
		for i := 0; i < steps && r.index.runs[0] == damaged; i++ {
			r.scrubFor(1)
		}
		if r.index.runs[0] != damaged {
			return
		}
		room := space.Of(r.fs, "/index")
		r.fs.SetCapacity(room.Size - room.Free)
		r.fs.Intercept(func(op memfs.Op) error {
			if op.Kind == memfs.OpWrite {
				t.Fatalf("after %d steps the rebuild goes on writing %s", steps, op.Path)
			}
			return nil
		})
		r.scrubFor(3 * quickPause)
		r.fs.Intercept(nil)

		r.fs.SetCapacity(room.Size)
		if r.scrubFor(3 * time.Second); r.store.DamagedRuns() > 0 || r.store.NeedsRoom() || r.findAll() > 0 {
			t.Fatalf("it gave way after %d steps, and with room again the run is still damaged: %v", steps, r.store.Err())
		}
	}
}
