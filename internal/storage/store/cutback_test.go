package store

import (
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// rotEntry flips a bit in an entry of a closed directory, and has a boot find it.
// It reports false if the entry is too short to be told from others.
func rotEntry(t *testing.T, dir directory, e shardlog.Entry) bool {
	if len(e.Data) < 16 {
		return false
	}
	must(t, mustOpen(t, dir).Close()) // This finalizes the newest segment.
	for path, data := range contentsOf(t, dir.fs, dir.join(logName)) {
		if at := strings.Index(data, string(e.Data)); at >= 0 {
			rotten := []byte(data)
			rotten[at+len(e.Data)/2] ^= 1
			putFile(t, dir.fs, path, rotten)
		}
	}
	d := mustOpen(t, dir)
	if awaitVerdict(d) {
		t.Fatalf("entry %d is rotten, and the log was verified", e.Index)
	}
	must(t, d.Close())
	return true
}

// Each round rots one entry of a disk that the rounds before have left with bad frames.
func TestABadEntryCostsOnlyItsOwnReplica(t *testing.T) {
	for seed := range uint64(12) {
		dir, m := formatted(t), newModel(seed, seed%3 == 2)
		for range 4 {
			mark := age(t, dir, m)
			victim := shards[m.rng.IntN(len(shards))]
			entries := m.now(victim).entries
			if len(entries) == 0 || !rotEntry(t, dir, entries[m.rng.IntN(len(entries))]) {
				continue
			}
			d := mustOpen(t, dir)
			cut := expectOnlyCutBackToHaveLost(t, d, m, mark)
			if d.Found() != PartlyDamaged || !slices.Equal(cut, []topology.ShardID{victim}) || !awaitVerdict(d) {
				t.Fatalf("seed %d: rot in %v was found as %v, cost %v, and left %v", seed, victim, d.Found(), cut, d.Damage())
			}
			expectIncarnationAndIndex(t, d, dir)
			held, err := m.check(d)
			must(t, err)
			m.history[victim] = append(m.history[victim], held[victim]...)
			must(t, d.Close())
			expectCutBackUntilStateIsWritten(t, dir, m, victim)
		}
	}
}

func expectCutBackUntilStateIsWritten(t *testing.T, dir directory, m *model, id topology.ShardID) {
	w := shardlog.Write{Shard: id, State: []byte("amnesiac")}
	m.history[id] = append(m.history[id], m.now(id).after(w))
	for _, want := range []bool{true, false} {
		d := mustOpen(t, dir)
		if stored, _ := d.Replica(id); stored.CutBack != want || d.Found() != Intact {
			t.Fatalf("found %v, with %+v", d.Found(), stored)
		}
		must(t, write(d, w))
		must(t, d.Close())
	}
}

func TestACutBackReplicaKeepsWhatCameBeforeAndTheRestIsSetAside(t *testing.T) {
	dir := formatted(t)
	d, m := mustOpen(t, dir), newModel(1, false)
	var entries []shardlog.Entry
	for index := uint64(1); index <= 100; index++ {
		e := entry(index, 500)
		for i := range e[0].Data {
			e[0].Data[i] = byte(m.rng.Uint32())
		}
		entries = append(entries, e...)
		must(t, write(d, shardlog.Write{Shard: shards[0], Entries: e, State: []byte{byte(index)}}))
	}
	must(t, d.Close())
	rotEntry(t, dir, entries[49])
	im, err := readImage(mustOpen(t, dir), shards[0])
	if want := (image{state: []byte{49}, entries: entries[:49]}); err != nil || !im.equal(want) {
		t.Fatalf("kept %d entries and state %v, with error %v", len(im.entries), im.state, err)
	}
	var aside strings.Builder
	for _, data := range contentsOf(t, dir.fs, dir.join(asideName)) {
		aside.WriteString(data)
	}
	for _, e := range entries[50:] {
		if !strings.Contains(aside.String(), string(e.Data)) {
			t.Fatalf("entry %d was not set aside", e.Index)
		}
	}
}

func TestPowerLossWhileCuttingBackCostsNoOtherReplica(t *testing.T) {
	damaged, m := formatted(t), newModel(3, false)
	mark := age(t, damaged, m)
	entries := m.now(shards[0]).entries
	for i := len(entries) / 2; !rotEntry(t, damaged, entries[i]); i++ {
	}
	for step := 0; ; step++ {
		watched, cut := cutPowerAfter(step, crashed(damaged, 100), m.rng)
		must(t, mustOpen(t, watched).Close())
		if cut.happened() == nil {
			return
		}
		d := mustOpen(t, *cut.happened())
		if !awaitVerdict(d) {
			must(t, d.Close())
			d = mustOpen(t, *cut.happened())
		}
		if lost := expectOnlyCutBackToHaveLost(t, d, m, mark); !slices.Equal(lost, shards[:1]) {
			t.Fatalf("after step %d, %v are cut back", step, lost)
		}
		must(t, d.Close())
	}
}
