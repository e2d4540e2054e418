package store

import (
	"bytes"
	"encoding/json"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/storage/segment"
)

// A format covers everything in a data directory. The first becomes the second just before the log
// first relies on a volume, since a release that knows of none would take that log for damaged.
const (
	formatVersion     = 1
	formatWithVolumes = 2
)

func knownFormat(format int) bool { return format == formatVersion || format == formatWithVolumes }

// identity says whose directory this is. It is stored as a line of JSON, for an
// operator to read, and a line with its checksum. Later formats must keep that
// much, and the format field, so that they are not taken for damage.
type identity struct {
	Format      int                  `json:"format"`
	Cluster     string               `json:"cluster"`
	Node        topology.NodeID      `json:"node"`
	Incarnation topology.Incarnation `json:"incarnation"`
	// NeedsRepair is set from when damage is found until its repair is complete.
	NeedsRepair bool `json:"needs_repair,omitempty"`
}

// nodeHash salts the log's checksums, so that a node whose identity file is lost cannot
// take another node's log for its own.
func (id identity) nodeHash() uint64 { return xxh3.HashStringSeed(id.Cluster, uint64(id.Node)) }

// checkMatches refuses the directory of any other node.
func (id identity) checkMatches(want identity, path string) error {
	switch {
	case !knownFormat(id.Format):
		return fmt.Errorf("%s is in format %d, and this homeward reads only up to format %d: run the version that wrote it", path, id.Format, formatWithVolumes)
	case id.Cluster != want.Cluster:
		return fmt.Errorf("%s belongs to cluster %q, not %q: restore the configuration that it was made with, or set data_dir to this node's own directory", path, id.Cluster, want.Cluster)
	case id.Node != want.Node:
		return fmt.Errorf("%s belongs to %v, not %v: set data_dir to this node's own directory, or to an empty one", path, id.Node, want.Node)
	}
	return nil
}

// newIncarnation never returns zero, which is reserved for the first disks of a cluster.
func (dir directory) newIncarnation() topology.Incarnation {
	return topology.Incarnation(max(dir.random(), 1))
}

func (dir directory) writeIdentity(id identity) error {
	line, err := json.Marshal(id)
	if err != nil {
		return err
	}
	return dir.replaceFile(identityName, withChecksum(line))
}

func (dir directory) readIdentity() (identity, error) {
	data, err := dir.readFile(identityName)
	if err != nil {
		return identity{}, err
	}
	return decodeIdentity(data)
}

// decodeIdentity returns only the version of a format that it does not know.
func decodeIdentity(data []byte) (id identity, err error) {
	var version struct{ Format int }
	line, ok := checkedLine(data)
	if ok && json.Unmarshal(line, &version) == nil && !knownFormat(version.Format) {
		return identity{Format: version.Format}, nil
	}
	if !ok || json.Unmarshal(line, &id) != nil {
		return identity{}, segment.Damaged("%s fails its checksum", identityName)
	}
	return id, nil
}

func withChecksum(line []byte) []byte {
	return fmt.Appendf(nil, "%s\n%016x\n", line, xxh3.Hash(line))
}

// checkedLine is the inverse of withChecksum.
func checkedLine(data []byte) (line []byte, ok bool) {
	line, _, _ = bytes.Cut(data, []byte("\n"))
	return line, bytes.Equal(data, withChecksum(line))
}
