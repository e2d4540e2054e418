package host

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/storage/archive"
)

// Replicas is archive.Node's. A region's voters take turns, by the shard's number, to be the first to upload.
func (h *Host) Replicas() (list []archive.Replica, _ []generation.Summary) {
	st := h.Status()
	if st.Plan == nil {
		return nil, nil
	}
	for _, r := range st.Replicas {
		near := slices.DeleteFunc(r.Members.All(), func(id topology.NodeID) bool { return id.Site() != st.Node.Site() || !r.Members.IsVoter(id) })
		if hasLog := r.Base == 0 && r.Horizon.Index > 0; hasLog && slices.Contains(near, st.Node) {
			list = append(list, archive.Replica{Shard: r.Shard, Horizon: r.Horizon.Index, First: near[r.Shard.Number()%len(near)] == st.Node})
		}
	}
	return list, st.Plan.Lineage()
}

// Shelf returns the node's logs, for an archiver to read.
func (s *Storage) Shelf() archive.Disk { return s.disk.Shelf() }
