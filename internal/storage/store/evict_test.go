package store

import (
	"errors"
	"iter"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/shelf"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// storedVolumes implements shelf.Stores, with the result of packer.volumes.
type storedVolumes map[string]string

func (s storedVolumes) Use(id topology.ShardID, entry uint64, _ func(uint64) (shardlog.Place, bool), read func(*volume.Reader) error) error {
	for _, content := range s {
		if r, err := volume.Open(strings.NewReader(content), int64(len(content))); err == nil && r.Shard == id && r.Name().Range().Contains(entry) {
			return read(r)
		}
	}
	return errors.New("no such volume")
}

func (storedVolumes) Listings([]topology.ShardID) iter.Seq2[shelf.Listing, error] {
	return func(func(shelf.Listing, error) bool) {}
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
	must(t, ledger.Scan(e.Epoch, e.Batch(), func(r *schema.Record) { key = volume.RequestKey(&r.Key) }))
	if _, err := view.Find(all, key); !errors.Is(err, shardlog.ErrArchived) {
		t.Errorf("without the stores it gives %v", err)
	}
	found, err := view.WithStores().Find(all, key)
	if must(t, err); !slices.ContainsFunc(found, func(r volume.Range) bool { return r.Contains(e.Index) }) || found[0] == all {
		t.Errorf("it finds entry %d in %v", e.Index, found)
	}
	clear(stored)
	_, findErr := view.WithStores().Find(all, key)
	_, readErr := view.WithStores().Entries(e.Index, e.Index+1, math.MaxInt)
	if !errors.Is(findErr, shardlog.ErrNoStore) || !errors.Is(readErr, shardlog.ErrNoStore) || shardlog.Rotted(readErr) || len(p.Holes()) > 0 {
		t.Errorf("with no store it gives %v and %v, and has the holes %v", findErr, readErr, p.Holes())
	}
}

// meetingStore answers nobody until all whom it expects have asked.
type meetingStore struct {
	storedVolumes
	expected *sync.WaitGroup
}

func (s meetingStore) Use(id topology.ShardID, entry uint64, own func(uint64) (shardlog.Place, bool), read func(*volume.Reader) error) error {
	s.expected.Done()
	s.expected.Wait()
	return s.storedVolumes.Use(id, entry, own, read)
}

func TestEvictedVolumesAreSearchedSideBySide(t *testing.T) {
	store := meetingStore{storedVolumes{}, new(sync.WaitGroup)}
	p := newPacker(t, func(o *Options) { o.Stores = store })
	p.grow(3 * storyRounds)
	p.settle()
	maps.Copy(store.storedVolumes, p.volumes())
	names, err := p.shelf.Volumes(shards[0])
	if must(t, err); len(names) < 3 {
		t.Fatalf("there are only the volumes %v", names)
	}
	view, all, e := p.shelf.View(shards[0]).WithStores(), volume.Range{First: 1, Last: names[len(names)-1].Last}, p.logs[0].Entries[5]
	var key volume.Key
	must(t, ledger.Scan(e.Epoch, e.Batch(), func(r *schema.Record) { key = volume.MarketKey(r.Market) }))
	want, err := view.Find(all, key)
	must(t, err)
	for _, name := range names {
		must(t, p.shelf.Evict(shards[0], name))
	}
	store.expected.Add(len(names))
	if got, err := view.Find(all, key); err != nil || len(got) == 0 || !slices.Equal(got, want) {
		t.Errorf("got %v and error %v, want %v", got, err, want)
	}
	maps.DeleteFunc(store.storedVolumes, func(path, _ string) bool { return strings.HasSuffix(path, names[1].String()) })
	store.expected.Add(len(names))
	if _, err := view.Find(all, key); !errors.Is(err, shardlog.ErrNoStore) {
		t.Errorf("with one volume lost it gives %v", err)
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
	w := volume.NewWriter(piece, log.Shard, shardlog.Root, false)
	for _, e := range log.Entries[:first.Last] {
		must(t, w.Add(e))
	}
	must(t, errors.Join(w.Close(), piece.Close()))
	p.open()
	p.expectTidy(want)
}

func TestAPreservedDiskPacksNothingUntilItIsFreed(t *testing.T) {
	p := newPacker(t)
	p.Preserve(true)
	p.grow(storyRounds)
	log := contentsOf(t, p.dir.fs, p.dir.join(logName))
	if p.settle(); len(p.files(volumesName)) > 0 || !maps.Equal(log, contentsOf(t, p.dir.fs, p.dir.join(logName))) {
		t.Errorf("it has changed its log, or made %v", p.files(volumesName))
	}
	p.Preserve(false)
	if p.settle(); len(p.volumes()) == 0 {
		t.Error("it has not gone on packing")
	}
}
