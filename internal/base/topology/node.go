package topology

import (
	"fmt"
	"strconv"
	"strings"
)

// NodeID names a node, such as north-2. The site is part of the id, so a rule
// about sites needs no directory that could be out of date. Zero is no node.
type NodeID uint16

// Nodes and shards are numbered within a site, in the low bits of their ids.
const (
	numberBits = 12
	// MaxNumber bounds the nodes of a site and the shards of a home.
	MaxNumber = 1<<numberBits - 1
)

// Node returns the id of a site's node. Nodes are numbered from 1.
func Node(site Site, number int) NodeID { return NodeID(site)<<numberBits | NodeID(number) }

// StoreOf stands for a region's archive, among the holders of a log. It is never a member.
func StoreOf(region Site) NodeID { return Node(region, 0) }

// IsStore reports whether the id is one of StoreOf's.
func (n NodeID) IsStore() bool { return n.Site().IsRegion() && n.Number() == 0 }

// ParseNode is the inverse of NodeID.String.
func ParseNode(name string) (NodeID, error) {
	prefix, suffix, _ := strings.Cut(name, "-")
	site, siteErr := ParseSite(prefix)
	number, numberErr := strconv.Atoi(suffix)
	if siteErr != nil || numberErr != nil || number < 1 || number > MaxNumber || strconv.Itoa(number) != suffix {
		return 0, fmt.Errorf("%q is not a node name: use a site and a number, such as north-1 or witness-1", name)
	}
	return Node(site, number), nil
}

// Site returns where the node runs.
func (n NodeID) Site() Site { return Site(n >> numberBits) }

// Number returns the node's number within its site.
func (n NodeID) Number() int { return int(n & MaxNumber) }

func (n NodeID) String() string {
	if n == 0 {
		return "nobody"
	} else if n.IsStore() {
		return n.Site().String() + "'s store"
	}
	return n.Site().String() + "-" + strconv.Itoa(n.Number())
}

// MarshalText writes the node's name.
func (n NodeID) MarshalText() ([]byte, error) { return []byte(n.String()), nil }

// UnmarshalText reads a node's name.
func (n *NodeID) UnmarshalText(text []byte) (err error) {
	*n, err = ParseNode(string(text))
	return err
}

// Incarnation tells one life of a node's disk from every other. It is zero for
// a disk that a restore made, and drawn anew whenever a disk is found to be empty,
// damaged or old.
//
// A disk that is merely old keeps the low bits, which are its lineage. So the one write that
// renews it also says, to every later boot, that it was neither empty nor damaged.
type Incarnation uint64

const lineageBits = 40

// Renewed returns another incarnation of the same lineage.
func (i Incarnation) Renewed(random uint64) Incarnation {
	const renewals = 1<<(64-lineageBits) - 1
	return i ^ Incarnation(1+random%renewals)<<lineageBits
}

// SameLineage reports whether nothing but renewals lies between two incarnations.
func (i Incarnation) SameLineage(other Incarnation) bool { return (i^other)%(1<<lineageBits) == 0 }

// Mark counts the syncs of one incarnation. A peer that has seen a higher mark
// than the one a disk boots with knows that the disk was rolled back.
type Mark uint64
