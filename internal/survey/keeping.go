package survey

import (
	"cmp"
	"fmt"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/words"
)

// Store is a region's archive, as its nodes that answered know it.
type Store struct {
	Region string `json:"region"`
	// It has every record that was acknowledged before WholeThrough. That is zero unless WholeShards is all of them.
	WholeThrough  time.Time `json:"whole_through,omitzero"`
	BehindSeconds int64     `json:"behind_s"` // Of those shards.
	// ListedSeconds is the age of the oldest of the shards' whole listings. A volume may have been lost since.
	ListedSeconds int64  `json:"listed_s"`
	WholeShards   int    `json:"whole_shards"`
	Bytes         int64  `json:"bytes"`
	LackingBytes  int64  `json:"lacking_bytes"`
	EvictedBytes  int64  `json:"evicted_bytes"`
	Trouble       string `json:"trouble,omitempty"`

	site   topology.Site
	needed bool // Its nodes have evicted something.
	listed bool // By some node, since it started. Otherwise its sizes are not known.
}

// storeIsLate is when HomewardArchiveBehind holds.
const storeIsLate = 10 * time.Minute

// listingIsOld is two of the nodes' rounds. While a shard is short of a copy, they list its volumes in every round.
const listingIsOld = 30 * time.Second

func (s *Survey) describeStores() (stores []Store) {
	for _, site := range s.Sites() {
		archiving := site.where(func(n *Node) bool { return n.status.GetArchive() != nil })
		if len(archiving) == 0 {
			continue
		}
		store, best := Store{Region: site.ID.String(), site: site.ID}, map[string]*pb.ArchivedShard{}
		for _, n := range archiving {
			if trouble := n.status.Archive.Trouble; trouble != "" {
				store.Trouble = cmp.Or(store.Trouble, fmt.Sprintf("%s says %q", n.Name, trouble))
			}
			for _, shard := range n.status.Archive.Shards {
				store.needed = store.needed || shard.EvictedBytes > 0 || shard.FirstLost > 0
				if other := best[shard.Shard]; other == nil || shard.WholeThrough.AsTime().After(other.WholeThrough.AsTime()) {
					best[shard.Shard] = shard
				}
			}
		}
		for _, shard := range best {
			store.add(shard)
		}
		if store.listed = store.Bytes+store.LackingBytes > 0 || store.WholeShards > 0; store.WholeShards < len(s.Shards) {
			store.WholeThrough = time.Time{}
		}
		stores = append(stores, store)
	}
	return stores
}

func (st *Store) add(shard *pb.ArchivedShard) {
	st.Bytes, st.LackingBytes = st.Bytes+shard.Bytes, st.LackingBytes+shard.LackingBytes
	st.EvictedBytes += shard.EvictedBytes
	st.ListedSeconds = max(st.ListedSeconds, shard.ListedAgo.GetSeconds())
	if shard.WholeThrough == nil {
		return
	}
	if through := shard.WholeThrough.AsTime(); st.WholeShards == 0 || through.Before(st.WholeThrough) {
		st.WholeThrough = through
	}
	st.WholeShards, st.BehindSeconds = st.WholeShards+1, max(st.BehindSeconds, shard.Behind.GetSeconds())
}

// FailsAsACopy reports whether the store is in trouble, and is its region's only copy of some volume.
func (st *Store) FailsAsACopy() bool { return st.needed && st.Trouble != "" }

func (st *Store) behind() time.Duration { return time.Duration(st.BehindSeconds) * time.Second }

func (st *Store) describe(shards int) string {
	if !st.listed {
		return fmt.Sprintf("%s's nodes have not learned what its store has since they started.", Title(st.site))
	}
	has := fmt.Sprintf("%s's store has %s", Title(st.site), words.Bytes(st.Bytes))
	if st.EvictedBytes > 0 {
		has += fmt.Sprintf(" (its nodes have evicted %s)", words.Bytes(st.EvictedBytes))
	}
	if st.WholeThrough.IsZero() {
		return fmt.Sprintf("%s, and is known to be whole for %d of %d shards. It lacks %s of volumes.", has, st.WholeShards, shards, words.Bytes(st.LackingBytes))
	}
	whole := fmt.Sprintf("%s, and is whole through %s UTC, %s ago.", has, st.WholeThrough.Format(time.DateTime), words.Duration(st.behind()))
	if age := time.Duration(st.ListedSeconds) * time.Second; age > st.behind()+listingIsOld {
		whole += fmt.Sprintf(" Its older volumes were last seen there %s ago.", words.Duration(age))
	}
	return whole
}

// Keeping says, a line each, what is archived, how old the last backup is, and how long the disks and the witness will last.
func (s *Survey) Keeping() (lines []string) {
	for _, store := range s.Stores {
		lines = append(lines, store.describe(len(s.Shards)))
	}
	for _, site := range s.Sites() {
		if len(s.Stores) > 0 && site.ID.IsRegion() && !site.answers() {
			lines = append(lines, fmt.Sprintf("No node of %s answers, so nothing is known of its store.", site.title()))
		}
	}
	if s.BackupAgeSeconds == nil {
		lines = append(lines, "No node that answers has heard of a backup since it started.")
	} else {
		lines = append(lines, fmt.Sprintf("The last backup began %s ago.", words.Duration(time.Duration(*s.BackupAgeSeconds)*time.Second)))
	}
	for _, ofWitness := range []bool{false, true} {
		var first *Node
		for i, n := range s.Nodes {
			fills := n.FullInSeconds > 0 && ofWitness == (n.BudgetBytes > 0)
			if fills && (first == nil || n.FullInSeconds < first.FullInSeconds) {
				first = &s.Nodes[i]
			}
		}
		if first != nil {
			lines = append(lines, fmt.Sprintf("At its recent rate, %s is full in %s.", first.Name, words.Duration(time.Duration(first.FullInSeconds)*time.Second)))
		}
	}
	return lines
}

func (s *Survey) backupAge() (seconds *int64) {
	for _, n := range s.Nodes {
		if age := n.status.GetBackupAge(); age != nil && (seconds == nil || age.Seconds < *seconds) {
			seconds = &age.Seconds
		}
	}
	return seconds
}

func (e examination) storesBehind() (found []Trouble) {
	if e.ShardsWithLostVolumes() > 0 {
		return nil // The nodes cannot catch up by themselves.
	}
	for _, store := range e.Stores {
		happened := Answer{Title(store.site) + "'s store is behind", store.describe(len(e.Shards))}
		if store.Trouble != "" {
			happened = Answer{Title(store.site) + " cannot archive", store.Trouble + "."}
		} else if store.behind() < storeIsLate {
			continue
		}
		found = append(found, Trouble{
			Level: Warning, Happened: happened, Alert: "HomewardArchiveBehind",
			Do: Answer{"Mend the store, or the way to it", "No new bet waits for it, and the nodes will catch up by themselves."},
		})
	}
	return found
}
