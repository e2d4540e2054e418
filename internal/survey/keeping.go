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
	WholeShards   int       `json:"whole_shards"`
	Bytes         int64     `json:"bytes"`
	LackingBytes  int64     `json:"lacking_bytes"`
	Trouble       string    `json:"trouble,omitempty"`

	site topology.Site
}

// storeIsLate is when HomewardArchiveBehind holds.
const storeIsLate = 10 * time.Minute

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
				if other := best[shard.Shard]; other == nil || shard.WholeThrough.AsTime().After(other.WholeThrough.AsTime()) {
					best[shard.Shard] = shard
				}
			}
		}
		for _, shard := range best {
			store.add(shard)
		}
		if store.WholeShards < len(s.Shards) {
			store.WholeThrough = time.Time{}
		}
		stores = append(stores, store)
	}
	return stores
}

func (st *Store) add(shard *pb.ArchivedShard) {
	st.Bytes, st.LackingBytes = st.Bytes+shard.Bytes, st.LackingBytes+shard.LackingBytes
	if shard.WholeThrough == nil {
		return
	}
	if through := shard.WholeThrough.AsTime(); st.WholeShards == 0 || through.Before(st.WholeThrough) {
		st.WholeThrough = through
	}
	st.WholeShards, st.BehindSeconds = st.WholeShards+1, max(st.BehindSeconds, shard.Behind.GetSeconds())
}

func (st *Store) behind() time.Duration { return time.Duration(st.BehindSeconds) * time.Second }

func (st *Store) describe(shards int) string {
	has := fmt.Sprintf("%s's store has %s", Title(st.site), words.Bytes(st.Bytes))
	if st.WholeThrough.IsZero() {
		return fmt.Sprintf("%s, and is known to be whole for %d of %d shards. It lacks %s of volumes.", has, st.WholeShards, shards, words.Bytes(st.LackingBytes))
	}
	return fmt.Sprintf("%s, and is whole through %s UTC, %s ago.", has, st.WholeThrough.Format(time.DateTime), words.Duration(st.behind()))
}

// Keeping says, a line each, what is archived, how old the last backup is, and how long the disks and the witness will last.
func (s *Survey) Keeping() (lines []string) {
	for _, store := range s.Stores {
		lines = append(lines, store.describe(len(s.Shards)))
	}
	if s.BackupAgeSeconds == nil {
		lines = append(lines, "No node that answers has served a backup since it started.")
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
	for _, store := range e.Stores {
		happened := Answer{Title(store.site) + "'s store is behind", store.describe(len(e.Shards))}
		if store.Trouble != "" {
			happened = Answer{Title(store.site) + " cannot archive", store.Trouble + "."}
		} else if store.behind() < storeIsLate {
			continue
		}
		found = append(found, Trouble{
			Level: Warning, Happened: happened, Alert: "HomewardArchiveBehind",
			Do: Answer{"Mend the store, or the way to it", "No bet waits for it, and the nodes will catch up by themselves."},
		})
	}
	return found
}
