package node

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/shard"
)

func TestACopyMustHaveWhatWasCommittedSecondsAgo(t *testing.T) {
	var c recentCommits
	for second, want := range []uint64{10, 10, 10, 10, 11, 12} {
		if c = c.after(&shard.Status{Role: shard.Owning, Committed: 10 + uint64(second)}, true); c.oldest() != want {
			t.Errorf("after %d s a copy needs entry %d, and not %d", second, c.oldest(), want)
		}
	}
	c = c.after(&shard.Status{Role: shard.Following, Committed: 20}, false)
	if got := c.after(&shard.Status{Role: shard.Owning, Committed: 90}, false).oldest(); got != 90 {
		t.Errorf("a new owner is content with entry %d", got)
	}
}
