package audit

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	homewardv1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// Halt is a halt that the cluster acknowledged, by the clock of the first history.
type Halt struct {
	ID           string
	Acknowledged time.Time
}

// haltLog is where the halts and resumes fall among each market's records. Only the feed shows that.
type haltLog struct {
	byShard  map[string][]*homewardv1.HaltRecord
	byMarket map[string]*marketHalts
}

// marketHalts is a market's part of a haltLog.
type marketHalts struct {
	shard string
	// precede[i] is the position of the market's first record after its shard's i-th halt or
	// resume. It is shorter than the shard's list if no record follows the rest.
	precede []uint64
}

// readHaltsOnce returns a function that reads the whole feed, at its first call.
func (c *cluster) readHaltsOnce(ctx context.Context) func() (*haltLog, error) {
	return sync.OnceValues(func() (*haltLog, error) {
		reader, err := client.New(c.access, client.Options{Patience: c.patience})
		if err != nil {
			return nil, err
		}
		defer reader.Close()
		log := &haltLog{byShard: map[string][]*homewardv1.HaltRecord{}, byMarket: map[string]*marketHalts{}}
		for page, err := range reader.ReadFeed(ctx, client.Feed{AllKinds: true}) {
			if err != nil {
				return nil, fmt.Errorf("read the feed, for its halts: %w", err)
			}
			log.add(page)
		}
		return log, nil
	})
}

func (l *haltLog) add(page *client.FeedPage) {
	halts := page.Halts
	takeHaltsBefore := func(record int) {
		for ; len(halts) > 0 && int(halts[0].AfterRecords) <= record; halts = halts[1:] {
			l.byShard[halts[0].Shard] = append(l.byShard[halts[0].Shard], halts[0])
		}
	}
	for i, rec := range page.Records {
		takeHaltsBefore(i)
		m := l.byMarket[rec.Market]
		if m == nil {
			m = &marketHalts{shard: page.Shards[i]}
			l.byMarket[rec.Market] = m
		}
		for len(m.precede) < len(l.byShard[m.shard]) {
			m.precede = append(m.precede, rec.Position)
		}
	}
	takeHaltsBefore(len(page.Records))
}

// mayHaveMetHalts reports whether the market's version is other than its changes would make it. If it is
// not, and the audit was told of no halt, the feed need not be read.
func (b *book) mayHaveMetHalts() bool {
	var changes uint64
	for i := range b.records {
		if rec := &b.records[i]; rec.IsChange() && rec.Outcome == history.Accepted {
			changes++
		}
	}
	return len(b.acknowledged) > 0 || slices.ContainsFunc(b.final, func(v history.View) bool { return v.Version != changes })
}

// meet gives the market its shard's halts, and checks that none which was acknowledged is missing.
func (b *book) meet(log *haltLog) {
	own := log.byMarket[b.Name]
	if own == nil {
		return // It has no records.
	}
	b.halts, b.precede = log.byShard[own.shard], own.precede
	for _, halt := range b.acknowledged {
		b.check(Kept, b.indexOf(halt) >= 0, func() string {
			return fmt.Sprintf("halt %s was acknowledged, and is not in shard %s", halt.ID, own.shard)
		})
	}
}

func (b *book) indexOf(halt Halt) int {
	return slices.IndexFunc(b.halts, func(h *homewardv1.HaltRecord) bool { return h.Halt == halt.ID && !h.Resume })
}

// passHalts moves the market's newest state past the halts and resumes that come before its next record.
func (b *book) passHalts() state {
	position := uint64(len(b.states) - 1)
	now := &b.states[position]
	for now.met < len(b.halts) && (position == uint64(len(b.records)) || now.met < len(b.precede) && b.precede[now.met] <= position+1) {
		if b.passed == nil {
			b.passed = map[uint64][]state{}
		}
		b.passed[position] = append(b.passed[position], *now)
		*now = now.afterHalt(b.halts[now.met])
	}
	return *now
}

func (s state) afterHalt(h *homewardv1.HaltRecord) state {
	s.met++
	s.leaps += h.Leap
	if h.Resume {
		s.halts--
	} else {
		s.halts++
	}
	if s.status == history.Open || s.status == history.Suspended {
		s.version += 1 + h.Leap
	}
	return s
}

// checkHalts checks that the i-th record, if it was first asked for after a halt was acknowledged, comes
// after that halt. checkLedger has then seen to it that no bet is accepted until the resume.
func (b *book) checkHalts(i int, firstSent time.Duration) {
	for _, halt := range b.acknowledged {
		if firstSent-b.skew > halt.Acknowledged.Sub(b.sent.start) {
			b.check(Suspension, b.states[i].met > b.indexOf(halt), func() string {
				return fmt.Sprintf("%s was first sent after halt %s was acknowledged, and comes before it", describe(&b.records[i]), halt.ID)
			})
		}
	}
}
