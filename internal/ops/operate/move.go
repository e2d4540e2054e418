package operate

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/survey"
)

// Move has a node own a shard, or with no node undoes that. It waits until that is so, and returns the shard's owner.
func (o Operator) Move(ctx context.Context, shard, node string) (owner string, _ error) {
	m := move{shard: shard, node: node}
	err := o.change(ctx, func(ctx context.Context, nodes service) error {
		_, err := nodes.MoveShard(ctx, connect.NewRequest(&pb.MoveShardRequest{Shard: shard, Node: node}))
		return err
	}, func(s *survey.Survey) string { return m.pending(s, time.Now()) })
	return m.owner, cmp.Or(err, m.inVain)
}

// move is the wait for a shard to have the owner that it should.
type move struct {
	shard, node string
	placedAt    time.Time
	owner       string
	inVain      error
}

func (m *move) pending(s *survey.Survey, now time.Time) string {
	i := slices.IndexFunc(s.Shards, func(shard survey.Shard) bool { return shard.Name == m.shard })
	home, _, _ := strings.Cut(m.shard, "/")
	if s.Emptied == home {
		m.inVain = fmt.Errorf("the move is recorded, and takes effect after homeward region return %s", home)
		return ""
	}
	if i < 0 || s.Shards[i].Preferred == "" || m.node != "" && s.Shards[i].Preferred != m.node {
		return propagating
	}
	shard := s.Shards[i]
	if !shard.PlacedBeside(shard.Preferred) {
		return fmt.Sprintf("copying %s to %s%s", m.shard, shard.Preferred, describeDelays(s))
	}
	if m.owner, m.placedAt = shard.Owner, cmp.Or(m.placedAt, now); shard.Owner == shard.Preferred {
		return ""
	}
	if now.Sub(m.placedAt) > ownershipPatience {
		m.inVain = fmt.Errorf("the move is recorded, but %s does not own %s yet, and will once it is well: see homeward status", shard.Preferred, m.shard)
		return ""
	}
	return fmt.Sprintf("handing %s over to %s%s", m.shard, shard.Preferred, describeDelays(s))
}
