package survey

import (
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"time"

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
		for _, k := range s.keepers(shard) {
			edges = slices.DeleteFunc(edges, func(entry uint64) bool { return k.held != nil && k.mayHave(entry) })
		}
		return tried && len(edges) > 0
	})
}

func edgesOfGaps(held *pb.ArchivedShard) []uint64 {
	if held.GetFirstLost() == 0 {
		return nil
	}
	return append([]uint64{held.FirstLost}, held.LostEdges...)
}

// lacks reports whether a node has evicted an entry, and has not seen it in its store. Regions may cut their volumes at different entries.
func lacks(held *pb.ArchivedShard, entry uint64) bool {
	edgesPassed, _ := slices.BinarySearch(edgesOfGaps(held), entry+1)
	return edgesPassed%2 == 1
}

// keeper is a replica, with what its node knows of the shard's files in its store.
type keeper struct {
	replica
	held *pb.ArchivedShard // Nil until it has looked.
}

func (s *Survey) keepers(shard Shard) (keepers []keeper) {
	holdings := maps.Collect(s.holdings(shard))
	for _, r := range s.replicas(shard.Name) {
		keepers = append(keepers, keeper{r, holdings[r.node]})
	}
	return keepers
}

// mayHave is false of an entry that the replica has yet to get. An empty disk misses no volume, and that shows nothing.
func (k keeper) mayHave(entry uint64) bool {
	return k.Base < entry && entry <= k.Last && !lacks(k.held, entry)
}

// hasSeen reports whether an entry is on the replica's disk, or was in its store within some time.
func (k keeper) hasSeen(entry uint64, within time.Duration) bool {
	onItsDisk := entry > k.Evicted
	inItsStore := k.held.GetListedAgo() != nil && k.held.ListedAgo.AsDuration() < within
	return k.mayHave(entry) && (onItsDisk || inItsStore)
}

// hasUnseenVolumes reports whether an entry has left some disk, and no node has seen it anywhere. Once one store
// is known to lack it, the other has the last copy, and only a recent listing will do.
func (s *Survey) hasUnseenVolumes(shard Shard) bool {
	keepers := s.keepers(shard)
	edges := []uint64{1} // A run of such entries begins at one of these.
	for _, k := range keepers {
		edges = append(append(edges, k.Last+1), edgesOfGaps(k.held)...)
	}
	return slices.ContainsFunc(edges, func(entry uint64) bool {
		evicted, within := false, time.Duration(math.MaxInt64)
		missedIn := map[string]bool{}
		for _, k := range keepers {
			evicted = evicted || entry <= k.Evicted
			if lacks(k.held, entry) {
				evicted, within, missedIn[k.node.Site] = true, listingIsOld, true
			}
		}
		return evicted && !slices.ContainsFunc(keepers, func(k keeper) bool {
			if missedIn[k.node.Site] { // It shares that store, so only its disk counts.
				return k.hasSeen(entry, 0)
			}
			return k.hasSeen(entry, within)
		})
	})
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

func (e examination) volumesUnseen() []Trouble {
	count := e.countShards(e.hasUnseenVolumes)
	if count == 0 || e.ShardsWithLostVolumes() > 0 {
		return nil
	}
	return []Trouble{{
		Level:    Alarm,
		Happened: Answer{"The archive is in doubt", fmt.Sprintf("Old records of %s have left the disks, and no node that answers has lately seen them in a store.", words.Count(count, "shard"))},
		Do:       Answer{"If it lasts, bring back the stores and any silent node", e.storeTrouble() + "A node lists its store within seconds of its start. Erase no disk."},
		Alert:    "HomewardBetsInDoubt",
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
