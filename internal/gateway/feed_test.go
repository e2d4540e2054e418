package gateway

import (
	"context"
	"slices"

	"github.com/kestrel-odds/homeward/internal/feed"
	"github.com/kestrel-odds/homeward/internal/shard"
)

// idleLogs has one entry in every shard's log, which holds no records.
type idleLogs struct{}

func (idleLogs) Fetch(_ context.Context, wants []feed.Want) []feed.Excerpt {
	only := shard.Point{Index: 1, Epoch: 1}
	excerpts := slices.Repeat([]feed.Excerpt{{Horizon: only}}, len(wants))
	for i, w := range wants {
		if w.After != only {
			excerpts[i].Entries = []shard.Entry{{Point: only}}
		}
	}
	return excerpts
}
