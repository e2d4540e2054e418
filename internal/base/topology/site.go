// Package topology names the parts of a cluster: sites, nodes and shards, and
// the numbers that tell one life of each from the next.
package topology

import (
	"fmt"
	"math/bits"
	"strings"
)

// Site is one of the two regions, or the witness.
type Site uint8

// The three sites of every cluster.
const (
	North Site = iota + 1
	South
	Witness
)

var siteNames = [...]string{North: "north", South: "south", Witness: "witness"}

// ParseSite is the inverse of Site.String.
func ParseSite(name string) (Site, error) {
	for s := North; s <= Witness; s++ {
		if name == siteNames[s] {
			return s, nil
		}
	}
	return 0, fmt.Errorf("unknown site %q: use north, south or witness", name)
}

func (s Site) String() string {
	if s < North || s > Witness {
		return fmt.Sprintf("site(%d)", uint8(s))
	}
	return siteNames[s]
}

// IsRegion reports whether s keeps ledgers and can own markets.
func (s Site) IsRegion() bool { return s == North || s == South }

// Other returns the region that s is not. s must be a region.
func (s Site) Other() Site { return North + South - s }

// Sites is a set of sites.
type Sites uint8

// BothRegions is where a record is durable unless the witness stood in.
const BothRegions = Sites(1<<North | 1<<South)

// AllSites has both regions and the witness.
const AllSites = BothRegions | 1<<Witness

// With returns the set with s added.
func (set Sites) With(s Site) Sites { return set | 1<<s }

// Without returns the set with s taken out.
func (set Sites) Without(s Site) Sites { return set &^ (1 << s) }

// Has reports whether s is in the set.
func (set Sites) Has(s Site) bool { return set&(1<<s) != 0 }

// Len returns the number of sites in the set.
func (set Sites) Len() int { return bits.OnesCount8(uint8(set)) }

// Names lists the set in the order north, south, witness.
func (set Sites) Names() []string {
	var names []string
	for s := North; s <= Witness; s++ {
		if set.Has(s) {
			names = append(names, s.String())
		}
	}
	return names
}

func (set Sites) String() string { return strings.Join(set.Names(), "+") }
