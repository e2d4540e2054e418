package survey

import (
	"testing"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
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

func TestALongLeaseIsNotTakenForARegionThatIsBehind(t *testing.T) {
	s := Survey{Nodes: []Node{{Name: "north-1", Site: "north"}, {Name: "south-1", Site: "south", status: new(pb.GetStatusResponse)}}}
	s.Shards = []Shard{{Owner: "north-1", TakeoverMillis: 3600}}
	if long := s.longTakeovers(); long != nil {
		t.Errorf("with nothing to fetch: %+v", long)
	}
	s.Shards[0].CatchUpMillis = 3000
	if s.longTakeovers() == nil {
		t.Error("a backlog of 3 s is not reported")
	}
}
