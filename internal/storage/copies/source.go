package copies

import (
	"context"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// Source is one copy of a ledger, or of some of it. It holds only committed entries.
type Source struct {
	Name          string // As the operator would give it up.
	Cluster       string // Empty if the source does not say,
	ShardsPerHome int    // and then this is zero.

	Region topology.Site // Whose store it is, if it is known to be one.

	// OneHistory means that all of its files are on the chains that it claims. Without claims, they are of the disks' generation.
	OneHistory bool

	Claims []Claim
	// Unplaced is damage whose entries are not known, and which may be why some are missing.
	Unplaced []error
	// Unread has the generations of which some claim could not be read, and why.
	Unread map[string]error

	// List returns a shard's files. It may leave out those that end by the entry from, if they should only repeat what others hold.
	// With an error it returns those that it could list.
	List func(ctx context.Context, id topology.ShardID, from uint64) ([]File, error)
	// LooseEnds, unless it is nil, returns the last of each run of files that List leaves out. One that is on no branch shows another history.
	LooseEnds func(ctx context.Context, id topology.ShardID, from uint64) ([]File, error)
}

// Claim is a receipt's or a manifest's word that a log reaches End, and has every record that was acknowledged before Through.
type Claim struct {
	Shard   topology.ShardID
	End     shardlog.Place
	Through time.Time
	// Inherited is where the generation began, and is zero if the claim does not say.
	Inherited shardlog.Place
	// Lineage is the log's generation, after those that it comes down from.
	Lineage []generation.Summary
}

func (c Claim) generation() string { return c.Lineage[len(c.Lineage)-1].Generation.String() }

// Head is a place on a shard's chain, with the first half of its hash.
type Head struct {
	Index uint64
	Hash  [16]byte
}

// HeadOf returns the head at a place.
func HeadOf(p shardlog.Place) Head { return Head{p.Index, [16]byte(p.Hash[:])} }

// File holds the entries after Prev, through End.
type File struct {
	Name      string // No other file of its source has it.
	Prev, End Head
	Content
}

// Content reads a file. Its errors name the file.
type Content interface {
	// Each checks all of the file, and only then visits its entries. visit must keep none of their memory.
	Each(ctx context.Context, visit func(shardlog.Entry) error) error
	// Entries returns at least the first of a range, and about generation.MaxReadBytes at most.
	Entries(ctx context.Context, first, last uint64) ([]shardlog.Entry, error)
}
