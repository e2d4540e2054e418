package shard

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// wallClocks returns this replica's wall clock, and those of the peers that have
// reported within maxAge.
func (s *Shard) wallClocks(maxAge time.Duration) lease.WallClocks {
	clocks := make(lease.WallClocks, 1, 1+len(s.peers))
	clocks[0] = lease.ReadWallClock(s.cfg.Self, sinceUnixEpoch(s.now.Wall), s.now.Mono, 0)
	for _, p := range s.peers {
		if p.reported && s.now.Mono.Since(p.reportedAt) < maxAge {
			clocks = append(clocks, p.clock)
		}
	}
	return clocks
}

func sinceUnixEpoch(t ledger.Micros) time.Duration { return time.Duration(t) * time.Microsecond }

// decisionTime returns the time to put on records, and whether it may be used to judge
// notAfter. If no majority agrees with this node's clock, it returns the median of the
// replicas' clocks, so that one wrong clock cannot stamp records with a wild time.
func (s *Shard) decisionTime() (now ledger.Micros, agreed bool) {
	if s.wallClocks(s.cfg.Lease).Agreed(s.members, s.cfg.Self) {
		return s.now.Wall, true
	}
	return ledger.Micros(s.wallClocks(time.Hour).Median(s.now.Mono).Microseconds()), false
}
