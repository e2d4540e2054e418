package node

import (
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// recentCommits is how far an owner had committed in each of the last few seconds, oldest first.
//
// A follower counts as healthy within some number of entries, which on a quiet shard may be hours of bets.
// It is a copy only if it also has all that was committed by the oldest of these moments.
type recentCommits [4]uint64

// after takes in a replica's latest status. A new owner starts from the present.
func (c recentCommits) after(st *shard.Status, secondEnded bool) recentCommits {
	switch {
	case st == nil || st.Role != shard.Owning:
		return recentCommits{}
	case c.oldest() == 0:
		for i := range c {
			c[i] = st.Committed
		}
	case secondEnded:
		copy(c[:], c[1:])
		c[len(c)-1] = st.Committed
	}
	return c
}

func (c recentCommits) oldest() uint64 { return c[0] }
