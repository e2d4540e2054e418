package main

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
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

// allRungs are the loads that every system is offered, in bets a second.
var allRungs = []float64{10_000, 20_000, 40_000, 60_000, 80_000, 100_000, 150_000, 200_000, 300_000, 500_000, 700_000, 1_000_000}

// parseRungs reads rates with commas between. It sorts them, because a climb ends at the loads that are too high.
func parseRungs(text string) (rungs []float64, err error) {
	for word := range strings.SplitSeq(text, ",") {
		rate, err := strconv.Atoi(word)
		if err != nil || rate <= 0 {
			return nil, fmt.Errorf("%q is not a number of bets a second", word)
		}
		rungs = append(rungs, float64(rate))
	}
	slices.Sort(rungs)
	return rungs, nil
}

// climb raises the load, on a fresh cluster each time, until a system has missed
// the limit twice running. Once could be a hiccup of the disk.
func climb(rung func(*trial, load.Workload) (*result, error)) func(*trial) error {
	return func(t *trial) error {
		misses := 0
		for i := 0; i < len(t.rungs) && misses < 2; i++ {
			w := load.Peak(time.Duration(t.either(30, 8)) * time.Second)
			w.Rate, w.HotRate, w.Seed = t.rungs[i], t.rungs[i]*hotShare, uint64(i)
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
