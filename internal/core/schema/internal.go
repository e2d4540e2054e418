package schema

import (
	"strings"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// NotesMarket is where the cluster keeps its registry of nodes and tokens. A change of its status
// carries a note, which means nothing to the ledger. No halt covers it.
const NotesMarket = "north.$notes"

// DepositsRota is the market under whose keys files of deposits take turns.
const DepositsRota = "north.files-of-deposits"

// IsOfDepositFiles reports whether a market is that one, or keeps a batch of theirs, in either region.
// None of them is ever created, and whoever may deposit may resolve their keys.
func IsOfDepositFiles(market string) bool {
	return len(market) > nameStart && strings.HasPrefix(market[nameStart:], DepositsRota[nameStart:])
}

const (
	haltsName = "$halts"
	nameStart = len("north.") // As long as "south.".
)

// HaltsMarket returns the market in the keys of a shard's halts and resumes.
func HaltsMarket(shard topology.ShardID) string { return shard.Pin(haltsName) }

func IsHaltsMarket(market string) bool {
	return IsInternal(market) && strings.HasPrefix(market[nameStart:], haltsName)
}

// IsInternal reports whether a market is one of the cluster's own, which no client can name and no list shows.
// Besides those above, old logs hold north.$marks and south.$marks, whose records are all rejections.
func IsInternal(market string) bool { return len(market) > nameStart && market[nameStart] == '$' }

// IsHidden reports whether the feed leaves a record out. Of those of internal markets, it shows only halts and resumes.
func (r *Record) IsHidden() bool {
	if r.IsOfHalt() {
		return r.Outcome != Accepted
	}
	return IsInternal(r.Market)
}
