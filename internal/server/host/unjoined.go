package host

import (
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/node"
)

// Unjoined implements node.Disk.
func (s *Storage) Unjoined(id topology.ShardID, after uint64) (list []node.File) {
	if s.indexes == nil {
		return nil
	}
	for _, f := range s.disk.Shelf().Unjoined(id, after) {
		list = append(list, node.File{Name: f.String(), Size: f.Size, Last: f.Last})
	}
	return list
}
