package store

import (
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/files"
)

// openFiles lists the paths of the files that are open for reading.
type openFiles struct {
	files.FS
	paths  map[*listedFile]string
	opened int
}

type listedFile struct {
	files.File
	in *openFiles
}

func (o *openFiles) Open(path string) (files.File, error) {
	f, err := o.FS.Open(path)
	if err != nil || !strings.Contains(path, volumesName) {
		return f, err
	}
	listed := &listedFile{f, o}
	o.paths[listed], o.opened = path, o.opened+1
	return listed, nil
}

func (f *listedFile) Close() error {
	delete(f.in.paths, f)
	return f.File.Close()
}

func TestRetriesKeepAFileOpenOnlyWhileItIsInUse(t *testing.T) {
	fs := &openFiles{paths: map[*listedFile]string{}}
	p := newPacker(t, func(o *Options) { fs.FS, o.FS = o.FS, fs })
	pickAll := func() {
		stored, log := p.Replica(shards[0])
		for index := range stored.Last {
			_, err := log.(shardlog.Picker).Pick(index+1, []byte("no such key"))
			must(t, err)
		}
	}
	for range 10 {
		p.grow(4)
		p.settle()
		for _, path := range fs.paths {
			if _, err := fs.Stat(path); err != nil {
				t.Fatalf("%s has been removed, and keeps its space", path)
			}
		}
		pickAll()
	}
	before := fs.opened
	if pickAll(); fs.opened != before || len(fs.paths) == 0 {
		t.Errorf("it keeps %d files open, and opened %d again", len(fs.paths), fs.opened-before)
	}
	if must(t, p.Close()); len(fs.paths) > 0 {
		t.Errorf("these are still open: %v", fs.paths)
	}
}

func TestPiecesTakeLessRoomOnADiskThatIsShortOfIt(t *testing.T) {
	sizeWith := func(capacity int64) int64 {
		p := newPacker(t, func(o *Options) { o.Volumes.VolumeBytes, o.Volumes.BlockBytes = 64<<20, 0 })
		p.dir.mem().SetCapacity(capacity)
		p.logs[0].Grow(500)
		p.store(0)
		p.grow(20)
		p.settle()
		p.expectSynced()
		return p.Shelf().Bytes()
	}
	if roomy, short := sizeWith(1<<30), sizeWith(16<<20); short == 0 || short > roomy*5/6 {
		t.Errorf("they take %d bytes, and %d where there is room", short, roomy)
	}
}
