package store

import (
	"errors"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// storedVolumes implements shelf.Stores, with the result of packer.volumes.
type storedVolumes map[string]string

func (s storedVolumes) Use(id topology.ShardID, entry uint64, _ func(uint64) (shard.Place, bool), read func(*volume.Reader) error) error {
	for _, content := range s {
		if r, err := volume.Open(strings.NewReader(content), int64(len(content))); err == nil && r.Shard == id && r.Name().Range().Contains(entry) {
			return read(r)
		}
	}
	return errors.New("no such volume")
}

func packedWith(t *testing.T, stored storedVolumes) (*packer, []volume.Name) {
	p := newPacker(t, func(o *Options) { o.Stores = stored })
	p.grow(storyRounds)
	p.settle()
	names, err := p.shelf.Volumes(shards[0])
	if must(t, err); len(names) == 0 {
		t.Fatal("there is no volume")
	}
	return p, names
}

func TestACrashAtAnyStepOfEvictingOrRecallingLosesNothing(t *testing.T) {
	sound, names := packedWith(t, nil)
	want, id := sound.volumes(), shards[0]
	recall := func(p *packer) { _ = p.shelf.Recall(id, names[0].AsStub(true), func(int) error { return nil }) }
	crashAtEveryChange(t, func() *packer {
		p, _ := packedWith(t, want)
		return p
	}, func(p *packer) {
		_ = p.shelf.Evict(id, names[0])
		recall(p)
	}, func(p *packer) {
		if p.settle(); !p.Verification().Done {
			t.Fatalf("it has the holes %v", p.Holes())
		}
		recall(p)
		p.expectTidy(want)
	})
}

func TestAnEvictedVolumeIsSearchedOnlyByThoseWhoMayWait(t *testing.T) {
	sound, _ := packedWith(t, nil)
	stored := storedVolumes(sound.volumes())
	p, names := packedWith(t, stored)
	must(t, p.shelf.Evict(shards[0], names[0]))
	view, all, e := p.shelf.View(shards[0]), names[0].Range(), p.logs[0].Entries[5]
	var key volume.Key
	must(t, ledger.Scan(e.Epoch, e.Batch(), func(r *ledger.Record) { key = volume.RequestKey(&r.Key) }))
	if _, err := view.Find(all, key); !errors.Is(err, shard.ErrArchived) {
		t.Errorf("without the stores it gives %v", err)
	}
	found, err := view.WithStores().Find(all, key)
	if must(t, err); !slices.ContainsFunc(found, func(r volume.Range) bool { return r.Contains(e.Index) }) || found[0] == all {
		t.Errorf("it finds entry %d in %v", e.Index, found)
	}
	clear(stored)
	_, findErr := view.WithStores().Find(all, key)
	_, readErr := view.WithStores().Entries(e.Index, e.Index+1, math.MaxInt)
	if !errors.Is(findErr, shard.ErrNoStore) || !errors.Is(readErr, shard.ErrNoStore) || shard.Rotted(readErr) || len(p.Holes()) > 0 {
		t.Errorf("with no store it gives %v and %v, and has the holes %v", findErr, readErr, p.Holes())
	}
}

func TestPiecesBeforeAVolumeAreJoined(t *testing.T) {
	p := packed(t)
	want, log := p.volumes(), p.logs[0]
	path := p.files(volumesName)[0]
	first, _ := volume.ParseName(filepath.Base(path))
	must(t, errors.Join(p.Close(), p.dir.fs.Remove(path)))
	piece, err := p.dir.fs.Create(strings.TrimSuffix(path, "volume") + "piece")
	must(t, err)
	w := volume.NewWriter(piece, log.Shard, shard.Root, false)
	for _, e := range log.Entries[:first.Last] {
		must(t, w.Add(e))
	}
	must(t, errors.Join(w.Close(), piece.Close()))
	p.open()
	p.expectTidy(want)
}
