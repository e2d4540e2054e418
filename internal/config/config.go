// Package config reads, checks and creates a cluster's configuration and credentials.
package config

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/topology"
)

// Config describes a whole cluster. Every node reads the same one.
type Config struct {
	Cluster string // A random id, which keeps one cluster's disks and nodes out of another.
	Shards  int    // Shards for each home region. Fixed at init.
	Copies  int    // Full replicas of a shard in each region: 1 or 2. Fixed at init.
	Seats   int    // Voters of a shard at the witness: 1 or 3. Fixed at init.

	Lease         time.Duration // How long a voter's promise to an owner lasts.
	StandInAfter  time.Duration // Zero means never.
	WitnessBudget int64         // Bytes of log that a witness node may keep.

	TokenHashes []string // SHA-256 of each accepted bearer token, in hex.
	Nodes       []Node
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
