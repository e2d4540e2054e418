package feed

import (
	"context"
	"testing"
	"testing/synctest"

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
