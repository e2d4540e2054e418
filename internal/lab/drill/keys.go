package drill

import (
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// keyCount counts distinct keys by outcome. A key has one record, so a bit for each position of
// each market is enough to know it again. The zero value is empty.
type keyCount struct {
	seen      map[string][]uint64
	byOutcome map[history.Outcome]int64
}

// maxPosition keeps a wrong answer, which is the audit's to report, from using up the memory.
const maxPosition = 1 << 32

func (c *keyCount) add(r *history.Record) {
	if c.seen == nil {
		c.seen = map[string][]uint64{}
		c.byOutcome = map[history.Outcome]int64{}
	}
	if r.Position >= maxPosition {
		return
	}
	word := int(r.Position / 64)
	bit := uint64(1) << (r.Position % 64)
	seen := c.seen[r.Market]
	if word >= len(seen) {
		seen = append(seen, make([]uint64, word+1-len(seen))...)
		c.seen[r.Market] = seen
	}
	if seen[word]&bit == 0 {
		seen[word] |= bit
		c.byOutcome[r.Outcome]++
	}
}
