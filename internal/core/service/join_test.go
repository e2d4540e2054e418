package service_test

import (
	"github.com/kestrel-odds/homeward/internal/core/replica"
	"github.com/kestrel-odds/homeward/internal/core/service"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

func init() {
	service.Join = func(r *replica.Replica, sv *service.Service) service.Joined { return shard.Join(r, sv) }
}
