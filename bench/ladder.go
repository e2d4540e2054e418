package main

import (
	"time"

	"github.com/kestrel-odds/homeward/bench/peers"
	"github.com/kestrel-odds/homeward/internal/lab/load"
)

const (
	// latencyLimit is the most that p99.9 may be, in milliseconds.
	latencyLimit = 400
	// hotShare is the hot market's part of the peak, and of every rung.
	hotShare = 25_000.0 / 60_000
)

// rungs are the loads that every system is offered, in bets a second.
var rungs = []float64{10_000, 20_000, 40_000, 60_000, 80_000, 100_000, 150_000, 200_000, 300_000, 500_000, 700_000, 1_000_000}

// climb raises the load, on a fresh cluster each time, until a system has missed
// the limit twice running. Once could be a hiccup of the disk.
func climb(rung func(*trial, load.Workload) (*result, error)) func(*trial) error {
	return func(t *trial) error {
		misses := 0
		for i := 0; i < len(rungs) && misses < 2; i++ {
			w := load.Peak(time.Duration(t.either(30, 8)) * time.Second)
			w.Rate, w.HotRate, w.Seed = rungs[i], rungs[i]*hotShare, uint64(i)
			r, err := rung(t, w)
			if err != nil {
				return err
			}
			if misses++; r.holds() {
				misses = 0
			}
		}
		return nil
	}
}

func (r *result) holds() bool {
	return r.Failure == "" && r.Unanswered == 0 && r.All != nil && r.All.P999 < latencyLimit
}

// homewardRung has one copy in each region, as the peers do.
func homewardRung(t *trial, w load.Workload) (*result, error) {
	return t.drillAt(w.Rate*t.scale, "peak --copies 1 --rate %.0f --hot-rate %.0f --duration %s --seed %d", w.Rate, w.HotRate, w.Duration, w.Seed)
}

func postgresRung(t *trial, w load.Workload) (*result, error) {
	return t.peer(peers.Postgres, w.Scaled(t.scale))
}

func etcdRung(t *trial, w load.Workload) (*result, error) {
	return t.peer(peers.Etcd, w.Scaled(t.scale))
}
