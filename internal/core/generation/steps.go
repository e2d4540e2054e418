package generation

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// Step is one thing that a run asks of a node. The package's comment gives their order.
type Step string

// The steps.
const (
	Peek    Step = "peek"  // It says its generation and its holes, and goes on as it was.
	Date    Step = "date"  // It says when the newest record in a range of entries was decided, and goes on likewise.
	List    Step = "list"  // It lists a folder of a store, or the volumes that it has copied of a shard that it is rebuilding, and goes on likewise.
	Fetch   Step = "fetch" // It gives some bytes of such a file, and goes on likewise.
	Flank   Step = "flank" // It says which batches lie next to a range of entries, and goes on likewise.
	Seek    Step = "seek"  // It lists the stores, says which of its evicted volumes they lack, and goes on likewise.
	Fill    Step = "fill"  // It takes copies of damaged entries, and goes on likewise. See mend.go.
	Stop    Step = "stop"
	Release Step = "release"
	Read    Step = "read"
	Extend  Step = "extend"
	Save    Step = "save"
	Apply   Step = "apply"
)

const (
	// MaxReadBytes bounds the entries in a reply to Read, but for the first, and the bytes in a reply to Fetch.
	MaxReadBytes = 512 << 10
	// MaxListed bounds the files in a reply to List.
	MaxListed = 2000
)

// Request is a step, and what it needs.
type Request struct {
	Step Step
	Run  uint64 `json:",omitzero"` // Random, and never zero.

	Store       topology.Site    `json:",omitzero"` // For a List or a Fetch of that region's store in place of the node's disk.
	Shard       topology.ShardID `json:",omitzero"` // For Date, Read, Extend and Fill.
	First, Last uint64           `json:",omitzero"` // For Date, Flank and Read.
	Now         schema.Micros    `json:",omitzero"` // For Date, by the operator's clock.
	Prev        shardlog.Point   `json:",omitzero"` // For Extend, with Entries.
	Entries     []shardlog.Entry `json:",omitempty"`
	End         shardlog.Place   `json:",omitzero"` // For Fill, with Entries: where their chain leads, at the hole's end.

	Plan       *Plan               `json:",omitempty"` // For Save.
	Generation topology.Generation `json:",omitzero"`  // For Apply.

	Path         string `json:",omitzero"` // For List and Fetch. In a store, it is within the cluster's folder.
	After        string `json:",omitzero"` // For List: the last name of the reply before.
	Offset, Size int64  `json:",omitzero"` // For Fetch.

	Patience  time.Duration `json:",omitzero"` // For a List or a Fetch of a store, if it is to have less time than the node would give it.
	MakeHoles bool          `json:",omitzero"` // For Seek: of the volumes that are lost, so that it takes copies of them.
}

// HasRange reports whether a Fetch asks for bytes that a reply can carry.
func (r Request) HasRange() bool { return r.Offset >= 0 && r.Size > 0 && r.Size <= MaxReadBytes }

// FetchRange takes as many steps as some bytes of the file in a request need. It returns fewer if the file ends first.
func FetchRange(call func(Request) (Reply, error), file Request, offset, size int64) (content []byte, _ error) {
	for file.Step = Fetch; size > 0; offset, size = offset+file.Size, size-file.Size {
		file.Offset, file.Size = offset, min(size, MaxReadBytes)
		reply, err := call(file)
		if content = append(content, reply.Bytes...); err != nil || int64(len(reply.Bytes)) < file.Size {
			return content, err
		}
	}
	return content, nil
}

// File is an item of a reply to List.
type File struct {
	Name     string
	Size     int64 `json:",omitzero"`
	IsFolder bool  `json:",omitzero"`
}

// StoreState is a reason for an empty reply that a command must tell from other failures.
type StoreState string

// The states.
const (
	StoreNotConfigured StoreState = "not configured"
	StoreDestroyed     StoreState = "destroyed"
	StoreHangs         StoreState = "hangs"
)

// Reply is a node's answer to a Request.
type Reply struct {
	// Storeless lists, for Peek, the regions for which the node knows of no store.
	Storeless []topology.Site `json:",omitzero"`

	// After Peek and Stop.
	Saved
	Holes []Hole `json:",omitempty"` // Those that it has found so far.

	// After Stop.
	Cluster     Cluster              `json:",omitzero"`
	Incarnation topology.Incarnation `json:",omitzero"`
	Self        registry.Node        `json:",omitzero"` // With the addresses in its own configuration.
	Registry    *registry.Registry   `json:",omitempty"`
	Configured  []string             `json:",omitempty"` // The hashes of the tokens in its own configuration.
	Holdings    []shard.Holding      `json:",omitempty"` // In the order of topology.Shards.

	Files []File     `json:",omitempty"` // After List.
	More  bool       `json:",omitzero"`  // There are further files.
	Bytes []byte     `json:",omitempty"` // After Fetch.
	Store StoreState `json:",omitzero"`  // In place of those.

	Entries []shardlog.Entry `json:",omitempty"` // After Read.
	Damaged bool             `json:",omitzero"`  // In place of Entries, if the first has rotted.
	Evicted bool             `json:",omitzero"`  // With Damaged: it has left the disk instead, and no store gives it.
	Newest  schema.Micros    `json:",omitzero"`  // After Date. Zero if there is no record.
	Flanks  Flanks           `json:",omitzero"`  // After Flank.

	Sighting Sighting `json:",omitzero"` // After Seek.
}
