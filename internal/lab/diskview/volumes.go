package diskview

import (
	"io"
	"math"
	"path/filepath"
	"strings"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
	"github.com/kestrel-odds/homeward/internal/storage/segment"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// volumes is what was last seen of one shard's volumes and pieces.
type volumes struct {
	dir         string
	packed      uint64 // How far the log relied on them.
	seen, spare []memfs.Snapshot
	entries     map[string][]shardlog.Entry // Those that can be read, by the name of their file.
}

// lookAtVolumes takes a replica's packed entries from its files, and from nowhere else.
// So an entry that the log has given up, and that no durable file holds, shows as unreadable.
func (v *View) lookAtVolumes(disk *memfs.FS, id topology.ShardID, afresh bool) {
	packed, vs := v.contents.Replica(id).Packed, v.volumes[id]
	if packed == 0 && vs == nil {
		return
	} else if vs == nil {
		vs = &volumes{dir: filepath.Join(v.volumesDir, volume.Folder(id)), entries: map[string][]shardlog.Entry{}}
		v.volumes[id] = vs
	}
	now := disk.DurableFiles(vs.spare[:0], vs.dir)
	changed := changes(vs.seen, now)
	if vs.seen, vs.spare = now, vs.seen; !afresh && len(changed) == 0 && packed == vs.packed {
		return
	}
	for _, change := range changed {
		if delete(vs.entries, change.Name); change.File != nil {
			vs.entries[change.Name] = v.readable(change)
		}
	}
	found := make([]shardlog.Entry, packed+1)
	for _, file := range now {
		if stem, isStub := strings.CutSuffix(file.Name, ".stub"); isStub {
			if _, both := vs.entries[stem+".volume"]; both {
				continue // A boot would keep the volume.
			}
		}
		for _, e := range vs.entries[file.Name] {
			if e.Index <= packed {
				found[e.Index] = e
			}
		}
	}
	v.contents.SetPacked(id, func(index uint64) (shardlog.Entry, bool) {
		e := found[index]
		if e.Index == index && index > vs.packed && v.Saw != nil {
			v.Saw(id, e)
		}
		return e, e.Index == index
	})
	vs.packed = packed
}

// readable returns the entries of a file, but for those that are damaged.
func (v *View) readable(file segment.Change) (entries []shardlog.Entry) {
	name, ok := volume.ParseName(file.Name)
	if !ok {
		return nil
	} else if name.Stub {
		content, _ := io.ReadAll(io.NewSectionReader(file.File, 0, file.Size))
		stub, err := volume.DecodeStub(content)
		if err != nil {
			return nil
		}
		return v.Stored(stub.Summary)
	}
	r, err := volume.Open(file.File, file.Size)
	if err != nil || r.Name() != name {
		return nil
	}
	for next := name.After + 1; next <= name.Last; {
		some, _ := r.Entries(next, name.Last+1, math.MaxInt)
		entries, next = append(entries, some...), next+uint64(max(len(some), 1))
	}
	return entries
}
