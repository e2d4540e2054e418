package survey

import (
	"fmt"
	"iter"
	"slices"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/words"
)

// ShardsWithLostVolumes counts those for which every node that answers lacks the same entry, on
// its disk and in its store. One of them must have failed to get it back, since that is usually quick.
func (s *Survey) ShardsWithLostVolumes() int {
	return s.countShards(func(shard Shard) bool {
		var edges []uint64 // If the nodes' gaps overlap, one of them begins there.
		tried := false
		for n, held := range s.holdings(shard) {
			edges, tried = append(edges, edgesOfGaps(held)...), tried || n.status.Archive.Trouble != ""
		}
		for _, held := range s.holdings(shard) {
			edges = slices.DeleteFunc(edges, func(entry uint64) bool { return !lacks(held, entry) })
		}
		return tried && len(edges) > 0
	})
}

func edgesOfGaps(held *pb.ArchivedShard) []uint64 {
	if held.FirstLost == 0 {
		return nil
	}
	return append([]uint64{held.FirstLost}, held.LostEdges...)
}

// lacks reports whether a node has evicted an entry, and has not seen it in its store. Regions may cut their volumes at different entries.
func lacks(held *pb.ArchivedShard, entry uint64) bool {
	edgesPassed, _ := slices.BinarySearch(edgesOfGaps(held), entry+1)
	return edgesPassed%2 == 1
}

// shardsWithUnseenVolumes counts those for which one region's store lacks an evicted volume, and no node of the other region has just seen that.
func (s *Survey) shardsWithUnseenVolumes() int {
	return s.countShards(func(shard Shard) bool {
		for lacker, held := range s.holdings(shard) {
			if held.FirstLost > 0 && !s.seenOutside(lacker.Site, shard, held.FirstLost) {
				return true
			}
		}
		return false
	})
}

func (s *Survey) seenOutside(site string, shard Shard, entry uint64) bool {
	for n, held := range s.holdings(shard) {
		if n.Site == site || held.ListedAgo == nil || lacks(held, entry) {
			continue
		}
		onItsDisk := held.EvictedBytes == 0
		inItsStore := held.Entries >= entry && held.ListedAgo.AsDuration() < listingIsOld
		if onItsDisk || inItsStore {
			return true
		}
	}
	return false
}

// holdings yields what each node says that its store has of a shard.
func (s *Survey) holdings(shard Shard) iter.Seq2[*Node, *pb.ArchivedShard] {
	return func(yield func(*Node, *pb.ArchivedShard) bool) {
		for i, n := range s.Nodes {
			for _, held := range n.status.GetArchive().GetShards() {
				if held.Shard == shard.Name && !yield(&s.Nodes[i], held) {
					return
				}
			}
		}
	}
}

func (e examination) volumesLost() []Trouble {
	count := e.ShardsWithLostVolumes()
	if count == 0 {
		return nil
	}
	return []Trouble{{
		Level:    Alarm,
		Happened: Answer{"The archive has lost volumes", fmt.Sprintf("Old records of %s have left the disks, and no store in reach has them.", words.Count(count, "shard"))},
		Do:       Answer{"Bring a store back, or put the files back in either", e.storeTrouble() + "Do it while old versions or snapshots of the stores last, and keep every backup."},
		Alert:    "HomewardArchiveLost",
	}}
}

// storeTrouble is a sentence with one node's reason, which tells a store that is out of reach from one that has lost files.
func (e examination) storeTrouble() string {
	for _, store := range e.Stores {
		if store.Trouble != "" {
			return store.Trouble + ". "
		}
	}
	return ""
}

// partedReceipts lists the receipts, in either store, of entries that the ledger lacks.
func (s *Survey) partedReceipts() (paths []string) {
	for _, shard := range s.Shards {
		for _, held := range s.holdings(shard) {
			if held.PartedReceipt != "" {
				paths = append(paths, held.PartedReceipt)
			}
		}
	}
	return paths
}

func (e examination) ledgerWentBack() []Trouble {
	receipts := e.partedReceipts()
	if len(receipts) == 0 {
		return nil
	}
	return []Trouble{{
		Level: Alarm,
		Happened: Answer{"The ledger has gone back", fmt.Sprintf(
			"The archive has entries that the nodes have lost, as after every disk was put back to a snapshot. That is shown by %s, such as %s.",
			words.Count(len(receipts), "receipt"), receipts[0])},
		Do:    Answer{"Halt betting, and choose a ledger", "Run `homeward market suspend --all`. Then restore the earlier ledger from the stores, or give it up by moving its receipts out of them."},
		Alert: "HomewardLedgerWentBack",
	}}
}
