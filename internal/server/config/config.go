// Package config reads, checks and writes a cluster's configuration.
//
// A Config that Load returns is whole and consistent. Anything else, an unknown
// key included, is an error that names the setting and what it may be.
package config

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/registry"
)

// What a new cluster gets unless its operator chooses otherwise.
const (
	DefaultLease         = 200 * time.Millisecond
	DefaultStandInAfter  = 120 * time.Millisecond
	DefaultWitnessBudget = 1 << 50 // More than any disk, so that the disk is the limit. The file calls it "disk".
)

// maxAccountsInShard is what a ledger's table is sure to hold, with the longest names.
const maxAccountsInShard = 200_000_000

// DefaultShards gives each node of a region two of its home's shards, and a small cluster room to double.
// Every shard costs an entry and its messages on each beat. See journal/how-many-shards.md.
func DefaultShards(nodesInRegion int) int { return min(max(6, 2*nodesInRegion), topology.MaxNumber) }

// Config describes a whole cluster. Every node reads the same one.
type Config struct {
	Cluster string // A random id, which keeps one cluster's disks and nodes out of another.
	Shards  int    // Shards for each home region. Fixed at init.
	Copies  int    // Full replicas of a shard in each region: 1 or 2. Fixed at init.
	Seats   int    // Voters of a shard at the witness: 1 or 3. Fixed at init.
	// FirstProtocol is the version that the cluster began with, or zero if it is older than
	// versions. The one in force is in the registry.
	FirstProtocol protocol.Version

	// A StandInAfter of "never" gains that every answered bet is on disk in both regions, and not in one and the witness. That is a
	// guarantee, and no gain was measured. It is off by default, because every market then stops until a dead region is back, where
	// a stand-in makes a bet's round trip 50 ms rather than 35. Turn it on only if "both regions" must hold to the letter
	// (journal/durable-in-both-regions.md).
	Lease         time.Duration // How long a voter's promise to an owner lasts.
	StandInAfter  time.Duration // Zero means never.
	WitnessBudget int64         // Bytes of log that a witness node may keep.
	MaxAccounts   int           // Funded accounts for each home. Zero means node.DefaultMaxAccounts.
	VolumeBytes   int64         // The size of the entries at which a volume ends. Zero means volume.DefaultBytes.
	// Archive gains a copy of the ledger that outlives the nodes, and is seconds behind them. It is off unless a store is named,
	// since only an operator can provide one. Turn it on in any cluster that holds real bets (journal/stores.md).
	Archive   Archive
	KeepLocal string // As the operator wrote it. See Keeps.

	Safeguards registry.Safeguards // Those that the file asks for.

	TokenHashes []string // SHA-256, in hex, of the admin tokens that are not in the registry.
	// Nodes says where the nodes are. Which of them are members is up to the registry.
	Nodes []Node
	// Founders are the nodes that the cluster was created with. Nil means Nodes.
	Founders []topology.NodeID
}

// Node describes one process. Paths are absolute once loaded.
type Node struct {
	ID          topology.NodeID
	URL         string // Where clients reach it.
	PeerAddress string // Where other nodes reach it.
	APIListen   string
	PeerListen  string
	DataDir     string
	Credentials string // The folder that holds its certificate and key, and the cluster's CA.
	// Via overrides the address that this node dials for a peer. The lab sends
	// links through its relay this way.
	Via map[topology.NodeID]string
}

// Node returns the node with the given id, or false if the cluster has none.
func (c *Config) Node(id topology.NodeID) (Node, bool) {
	for _, n := range c.Nodes {
		if n.ID == id {
			return n, true
		}
	}
	return Node{}, false
}

// NodeIDs lists the cluster's nodes in ascending order, whatever the file's.
func (c *Config) NodeIDs() []topology.NodeID {
	ids := make([]topology.NodeID, len(c.Nodes))
	for i, n := range c.Nodes {
		ids[i] = n.ID
	}
	slices.Sort(ids)
	return ids
}

// FounderIDs lists the founders in ascending order. Every shard's log begins with
// them as its voters, so they matter even after they have all been removed.
func (c *Config) FounderIDs() []topology.NodeID {
	if c.Founders == nil {
		return c.NodeIDs()
	}
	return slices.Sorted(slices.Values(c.Founders))
}

// Charter is all that was fixed when the cluster was created, and is what a disk
// is bound to. Under another number of shards, a retry would be looked for in the
// wrong log and charged again. Other voters could begin a second ledger.
func (c *Config) Charter() string {
	return fmt.Sprintf("%s: shards %d, copies %d, seats %d, nodes %v", c.Cluster, c.Shards, c.Copies, c.Seats, c.FounderIDs())
}

// Count returns the number of founders in a site.
func (c *Config) Count(site topology.Site) int {
	count := 0
	for _, id := range c.FounderIDs() {
		if id.Site() == site {
			count++
		}
	}
	return count
}

// DefaultSeats returns the most seats that the witness can fill without
// holding a majority by itself.
//
// Three seats let one more node fail while a region is dead. Bets then stalled for at most 1.4 s, where with one seat 32 shards
// of 48 waited for the region or an operator (journal/faults-on-separate-machines.md). They are off unless init is given three
// witness hosts and two copies, or dev is given --witnesses 3, since each seat takes a node. Choose them if bets must outlast
// that second failure.
func DefaultSeats(copies, witnesses int) int {
	if copies == 2 && witnesses >= 3 {
		return 3
	}
	return 1
}

// HashToken returns what TokenHashes holds for a bearer token.
func HashToken(token string) string {
	sum := sha256.Sum256([]byte(token))
	return hex.EncodeToString(sum[:])
}
