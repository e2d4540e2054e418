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
			excerpts = append(excerpts, Read(&replica, memoryLog(l), w, 1))
		}
	}
	return excerpts
}

func TestAStreamKeepsAnEarlierEndUnlessASalvageCameBetween(t *testing.T) {
	log := logOf(1, 2, 2, 2, 2, 2)
	last := PlaceOf(log[len(log)-1])
	end := func(g topology.Generation, index uint64) Cursor {
		return Cursor{Generation: g, Places: slices.Repeat([]Place{{Index: index, Epoch: 2}}, 2)}
	}
	for name, c := range map[string]struct {
		after, want Place
		earlier     Cursor
	}{
		"none":             {want: last},
		"ahead":            {earlier: end(lineage[0], 5), want: PlaceOf(log[4])},
		"passed":           {after: PlaceOf(log[5]), earlier: end(lineage[0], 5), want: PlaceOf(log[5])},
		"before a salvage": {earlier: end(lineage[0]+1, 5), want: last},
		"beyond the log's": {earlier: end(lineage[0], 99), want: last},
	} {
		synctest.Test(t, func(t *testing.T) {
			var told []string
			s := streamAfter("", oneAtATime(log), nil)
			s.Cursor.Places, s.EarlierEnd = []Place{c.after, c.after}, c.earlier
			s.Send = func([]Entry, string) error {
				if end := s.TellEnd(); end != "" {
					told = append(told, end)
				}
				return nil
			}
			if err := s.Run(t.Context()); err != nil || s.Cursor.Places[1] != c.want || len(told) != 1 {
				t.Errorf("%s: it ended at %v with %v, and told of %d ends; want %v", name, s.Cursor.Places[1], err, len(told), c.want)
			}
		})
	}
}

// growing has one more entry in every shard at each fetch.
type growing struct{ oneAtATime }

func (l growing) Fetch(ctx context.Context, wants []Want) []Excerpt {
	return l.oneAtATime[:wants[0].After.Index+1].Fetch(ctx, wants)
}

func TestAStreamThatLingersAQuarterOfASecondSendsFourPagesASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second-1)
		defer cancel()
		pages := 0
		source := growing{oneAtATime(logOf(slices.Repeat([]topology.Epoch{1}, 99)...))}
		s := streamAfter("", source, func([]Entry, string) error { pages++; return nil })
		s.Follow, s.Linger = true, 250*time.Millisecond
		if err := s.Run(ctx); err != context.DeadlineExceeded || pages != 20 {
			t.Errorf("it sent %d pages in 5 s, and ended with %v", pages, err)
		}
	})
}
