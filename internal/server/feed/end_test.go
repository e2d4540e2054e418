package feed

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// oneAtATime has the same log in every shard, and gives one entry of it for each want.
type oneAtATime memoryLog

func (l oneAtATime) Fetch(_ context.Context, wants []Want) (excerpts []Excerpt) {
	replica := shard.Status{Role: shard.Following, Horizon: l[len(l)-1].Point}
	for _, w := range wants {
		if w.End {
			excerpts = append(excerpts, Excerpt{Horizon: replica.Horizon})
		} else {
			excerpts = append(excerpts, Read(&replica, memoryLog(l), w.After, 1))
		}
	}
	return excerpts
}

func TestAStreamKeepsAnEarlierEndUnlessARecoveryCameBetween(t *testing.T) {
	era, lost := topology.Era(5).Start(), topology.Era(9).Start()
	log := logOf(1, era, era, era, era, era)
	last := log[len(log)-1].Point
	for name, c := range map[string]struct{ after, earlier, want shard.Point }{
		"none":              {want: last},
		"ahead":             {earlier: log[4].Point, want: log[4].Point},
		"passed":            {after: log[5].Point, earlier: log[4].Point, want: log[5].Point},
		"before a recovery": {earlier: log[1].Point, want: last},
		"given up":          {earlier: shard.Point{Index: 4, Epoch: lost}, want: last},
		"beyond the log's":  {earlier: shard.Point{Index: 99, Epoch: era}, want: last},
	} {
		synctest.Test(t, func(t *testing.T) {
			var told []string
			s := Stream{Source: oneAtATime(log), Cursor: Cursor{Points: []shard.Point{c.after, c.after}}, EarlierEnd: []shard.Point{c.earlier, c.earlier}}
			s.Send = func([]Batch, string) error {
				if end := s.TellEnd(); end != "" {
					told = append(told, end)
				}
				return nil
			}
			if err := s.Run(t.Context()); err != nil || s.Cursor.Points[1] != c.want || len(told) != 1 {
				t.Errorf("%s: it ended at %v with %v, and told of %d ends; want %v", name, s.Cursor.Points[1], err, len(told), c.want)
			}
		})
	}
}

// growing has one more entry in every shard at each fetch.
type growing struct{ oneAtATime }

func (l growing) Fetch(ctx context.Context, wants []Want) []Excerpt {
	return l.oneAtATime[:wants[0].After.Index+1].Fetch(ctx, wants)
}

func TestAReaderThatHasCaughtUpGetsFourPagesASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second-1)
		defer cancel()
		pages := 0
		cursor, _ := Resume("", "c1", 1)
		s := Stream{Source: growing{oneAtATime(logOf(slices.Repeat([]topology.Epoch{1}, 99)...))}, Cursor: cursor, Follow: true}
		s.Send = func([]Batch, string) error { pages++; return nil }
		if err := s.Run(ctx); err != context.DeadlineExceeded || pages != 20 {
			t.Errorf("it sent %d pages in 5 s, and ended with %v", pages, err)
		}
	})
}
