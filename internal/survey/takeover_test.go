package survey

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

func TestShardsThatEachLagALittleMakeALongTakeover(t *testing.T) {
	s := Survey{Nodes: []Node{{Name: "north-1", Site: "north"}, {Name: "south-1", Site: "south"}}}
	s.Shards = append(s.Shards, Shard{Owner: "south-1", TakeoverMillis: 5700, CatchUpMillis: 5000})
	for range 24 {
		s.Shards = append(s.Shards, Shard{Owner: "north-1", TakeoverMillis: 1200, CatchUpMillis: 500})
	}
	if got, want := s.takeover(topology.North).Needs, 12_700*time.Millisecond; got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}
