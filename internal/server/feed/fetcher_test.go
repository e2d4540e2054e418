package feed

import (
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/transport/peer"
)

func TestExcerptsOfManyShardsFitOneFrame(t *testing.T) {
	first := shardlog.Point{Index: 1, Epoch: 1}
	full := Excerpt{Entries: []shardlog.Entry{{Point: first, Data: make([]byte, 32<<10)}}, Horizon: first}
	excerpts := fitFrame(slices.Repeat([]Excerpt{full}, 2048))
	if size := len(appendExcerpts(nil, excerpts)); size >= peer.MaxPayload {
		t.Errorf("the answer takes %d bytes, which would stop the node", size)
	}
	if len(excerpts[0].Entries) != 1 || excerpts[2047].Horizon != first {
		t.Error("the reader would get no further, or not know to ask again")
	}
}
