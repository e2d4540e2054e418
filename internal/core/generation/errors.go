package generation

import (
	"errors"
	"fmt"
	"strings"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

var (
	// ErrHasLedger refuses a founding.
	ErrHasLedger = errors.New("the cluster already has a ledger, and is never founded twice")
	// ErrNoLedger refuses a salvage.
	ErrNoLedger = errors.New("the remaining disks are all empty, so there is nothing to salvage: start any nodes that are down, restore a backup or a store, or run homeward found for a new ledger")
)

// UnnamedError lists the members that a run neither reaches nor gives up.
type UnnamedError struct{ Nodes []topology.NodeID }

func (e *UnnamedError) Error() string {
	return fmt.Sprintf("the cluster also has %s: start every node, or in a salvage name those that are lost in --without", names(e.Nodes))
}

// MixedError means that the remaining nodes are of several generations.
type MixedError struct{ Groups []Group }

// Group is the nodes of one generation.
type Group struct {
	Summary
	Nodes []topology.NodeID
}

func (e *MixedError) Error() string {
	var groups []string
	for _, g := range e.Groups {
		groups = append(groups, fmt.Sprintf("%s in generation %v (%s)", names(g.Nodes), g.Generation, g.Kind))
	}
	return "the nodes hold different ledgers, with " + strings.Join(groups, ", and ") + ": keep one, and name the nodes of the others in --without"
}

// ConflictError means that two ledgers of one generation have committed different entries. Only the operator can choose.
type ConflictError struct {
	Shard topology.ShardID
	Index uint64
	// Kept is where the plan would have taken the log from, and Other the node that contradicts it.
	Kept, Other topology.NodeID
}

func (e *ConflictError) Error() string {
	return fmt.Sprintf("%v and %v hold different ledgers, which differ by entry %d of shard %v: copy both disks, and name the nodes of the one to give up in --without",
		e.Kept, e.Other, e.Index, e.Shard)
}

// ErrNoHistory means that only witnesses and replicas that were rebuilding are left of some shard.
var ErrNoHistory = errors.New("empty no disk, but bring back a node that has its own; or start a lost node of a region on an empty disk, to take the history from the stores, and run this again")

// NoMajorityError means that too few nodes remain to elect an owner, or to put a bet on disk in two sites.
type NoMajorityError struct {
	Shard   topology.ShardID
	Missing []topology.NodeID
}

func (e *NoMajorityError) Error() string {
	return fmt.Sprintf("shard %v would have no majority in two sites: start some of %s on empty disks, and run this again", e.Shard, names(e.Missing))
}

// rotError is that of a read that met a damaged entry.
type rotError struct {
	node    topology.NodeID
	shard   topology.ShardID
	index   uint64
	evicted bool
}

func (e *rotError) Error() string {
	return fmt.Sprintf("entry %d of shard %v has rotted on %v: run the command again, which plans without it", e.index, e.shard, e.node)
}

func names(nodes []topology.NodeID) string {
	var all []string
	for _, n := range nodes {
		all = append(all, n.String())
	}
	return strings.Join(all, ", ")
}
