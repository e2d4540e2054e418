package replica_test

import (
	"github.com/kestrel-odds/homeward/internal/core/replica"
	"github.com/kestrel-odds/homeward/internal/core/service"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

func init() {
	replica.Join = func(r *replica.Replica) replica.Joined { return joined{shard.Join(r, service.New(r))} }
	replica.LabelOf = service.LabelOf
}

type joined struct{ *shard.Shard }

func (j joined) Unsealed() bool { return j.Pacing().Unsealed() }
