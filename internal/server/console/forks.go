package console

import (
	"sync"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// A node that meets a second ledger stops for good, so it tells its peers first. Otherwise it would pass for any dead node.

// lastBreath is longer than a node is still heard after it has told them.
const lastBreath = 5 * time.Second

// Forks is the peers that have told this node so, since it started. The zero value has none.
type Forks struct {
	toldAt sync.Map // A time, by the name of the peer.
}

// AddTo marks those peers in a status. It forgets one that runs again, since an operator must have let it.
func (f *Forks) AddTo(status *pb.GetStatusResponse) {
	for _, p := range status.Peers {
		at, told := f.toldAt.Load(p.Node)
		if told && p.Heard && time.Since(at.(time.Time)) > lastBreath {
			f.toldAt.CompareAndDelete(p.Node, at)
		} else {
			p.MetSecondLedger = told
		}
	}
}

// AnnounceFork returns once the peers have taken note, or have had the time to.
func (c *Console) AnnounceFork() {
	news := func(topology.NodeID) note { return note{After: time.Now(), Brief: true, Forked: true} }
	c.ask(c.Status(), scrapePatience, news, func(*note) {})
}
