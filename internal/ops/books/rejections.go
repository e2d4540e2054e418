package books

import (
	"hash/maphash"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
)

// rejections finds the bets whose stakes were refunded, and whose markets have lost the record that refused them.
// A debit and its refund cancel out, so no sum shows these, and reconciling leaves their keys free.
type rejections struct {
	seed     maphash.Seed
	recorded map[uint64]bool    // By the hash of the key, since there is one for each funded bet that was ever refused.
	lost     map[uint64]Request // Refunded, with no such record so far.
}

func newRejections() *rejections {
	return &rejections{maphash.MakeSeed(), map[uint64]bool{}, map[uint64]Request{}}
}

func (j *rejections) takeRecords(page *client.FeedPage) {
	for _, r := range page.Records {
		if key := keyOf(r); r.Outcome != client.Accepted && key.MovesFunds() {
			hash := maphash.Comparable(j.seed, key)
			j.recorded[hash] = true
			delete(j.lost, hash)
		}
	}
}

// take leaves out the refunds that reconciling made, which NameUndone names.
func (j *rejections) take(page *client.FeedPage) {
	j.takeRecords(page)
	for _, e := range page.Entries {
		if e.Kind != pb.EntryKind_ENTRY_KIND_REFUND || e.Rebuilt {
			continue
		}
		key := transferOf(e)
		if hash := maphash.Comparable(j.seed, key); !j.recorded[hash] {
			j.lost[hash] = requestOf(key, e.Amount)
		}
	}
}
