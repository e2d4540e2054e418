package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-odds/homeward/bench/peers"
	"github.com/kestrel-odds/homeward/internal/lab/load"
)

// experiment is some runs, and the figures that are drawn from them.
type experiment struct {
	name, title string
	run         func(*trial) error
	figures     []figure // A ladder has none: the ladders share a table.
}

var experiments = []experiment{
	{"peak", "The peak", once("peak --not-after 5s --duration %ds", 300, 30), peakFigures},
	{"json", "The peak as one JSON call for each bet", once("peak --protocol json --duration %ds", 60, 15), p999Within(150)},
	{"reads", "The peak beside 100,000 reads a second", once("peak --reads 100000 --duration %ds", 60, 15), readFigures},
	{"region-loss", "A region killed at peak, with a storm of retries", regionLoss, regionLossFigures},
	{"node-loss", "The hot market's owner killed at peak", fault("node-loss"), faultFigures},
	{"node-wipe", "The hot market's owner wiped at peak", fault("node-wipe"), faultFigures},
	{"witness-loss", "The witness killed at peak", fault("witness-loss"), faultFigures},
	{"halt", "Every market halted at peak", halt, haltFigures},
	{"big-day", "The big day", bigDay, bigDayFigures},
	{"handover", "What the loss of a region asks of the witness", handover, handoverFigures},
	{"rebuild", "A wiped region rebuilt at peak", rebuild, rebuildFigures},
	{"rolling-restart", "Every node restarted in turn, at peak", once("rolling-restart --duration %ds", 60, 55), p999Within(latencyLimit)},
	{"resize", "A node added to each region and removed again, at peak", once("resize --duration %ds", 60, 30), p999Within(latencyLimit)},
	{"region-empty", "A region emptied, stopped and brought back, at peak", once("region-empty --duration %ds", 45, 35), p999Within(latencyLimit)},
	{"throughput", "500,000 bets a second, with one copy in each region",
		once("peak --copies 1 --rate 500000 --hot-rate 25000 --duration %ds", 120, 20), throughputFigures},
	{"one-market", "1,000,000 bets a second on one market", once("one-market --rate 1000000 --duration %ds", 10, 10), p999Within(250)},
	{"one-capped-market", "600,000 bets a second on one capped market", once("one-market --rate 600000 --capped --duration %ds", 10, 10), p999Within(250)},
	{"overload", "Three times what it can take", overload, overloadFigures},
	{"stored", "The peak on top of a long history", stored, storedFigures},
	{"cold-history", "The peak on ten times the history, with a cold page cache", coldHistory, coldHistoryFigures},
	{"funded", "The peak from funded accounts", once("peak --funded --not-after 5s --duration %ds", 120, 20), fundedFigures},
	{"wallet", "Funded bets beside a wallet on PostgreSQL", wallet, walletFigures},
	{name: "ladder", title: "Homeward", run: climb(homewardRung)},
	{name: "postgres", title: "PostgreSQL", run: climb(postgresRung)},
	{name: "etcd", title: "etcd", run: climb(etcdRung)},
}

func choose(only string) (chosen []experiment, err error) {
	switch only {
	case "":
		return experiments, nil
	case "none":
		return nil, nil
	}
	var names []string
	for _, e := range experiments {
		names = append(names, e.name)
	}
	for name := range strings.SplitSeq(only, ",") {
		i := slices.Index(names, name)
		if i < 0 {
			return nil, fmt.Errorf("there is no experiment %q: choose from %s", name, strings.Join(names, ", "))
		}
		chosen = append(chosen, experiments[i])
	}
	return chosen, nil
}

// once is a single drill, of so many seconds in a full run and in a quick one.
func once(args string, full, quick int) func(*trial) error {
	return func(t *trial) error {
		_, err := t.drill(args, t.either(full, quick))
		return err
	}
}

// outage leaves 10 s after the fault, and at least as long after the return.
func (t *trial) outage() string {
	return fmt.Sprintf("--duration %ds --fault-at %ds --outage %ds", t.either(45, 26), t.either(12, 4), t.either(15, 11))
}

func fault(scenario string) func(*trial) error {
	return func(t *trial) error {
		_, err := t.drill("%s %s", scenario, t.outage())
		return err
	}
}

func regionLoss(t *trial) (err error) {
	for i := 0; i < t.either(10, 2) && t.ctx.Err() == nil; i++ {
		_, failure := t.drill("region-loss --not-after 5s --region %s %s", []string{"north", "south"}[i%2], t.outage())
		err = errors.Join(err, failure)
	}
	return err
}

func handover(t *trial) error {
	for _, markets := range []int{2_000, 200_000} {
		if _, err := t.drill("region-loss --markets %d %s", markets, t.outage()); err != nil {
			return err
		}
	}
	return nil
}

// rebuild keeps the load up for long enough that a region which catches up at
// the least rate allowed takes its shards back under it.
func rebuild(t *trial) error {
	_, err := t.drill("region-wipe --history %d --duration %ds --fault-at 5s --outage 11s", t.history(20_000_000), t.either(120, 40))
	return err
}

// overload gives the nodes so few cores that a load on the same machine can offer three times their capacity.
// The drill measures that first.
func overload(t *trial) error {
	surge := t.either(30, 6)
	_, err := t.drill("overload --times 3 --cores 4 --markets 20000 --fault-at 2s --outage %ds --duration %ds", surge, surge+5)
	return err
}

func halt(t *trial) error {
	_, calm := t.drill("suspend-all %s", t.outage())
	_, loss := t.drill("suspend-all-loss %s", t.outage())
	return errors.Join(calm, loss)
}

// bigDay has no quick form, because a shorter day has shorter bursts, which are easier.
func bigDay(t *trial) error {
	_, err := t.drill("big-day")
	return err
}

// stored kills a node late in both runs. Latency is taken from the calm before that.
func stored(t *trial) error {
	steady := t.either(60, 15)
	for _, history := range []int{0, t.history(100_000_000)} {
		_, err := t.drill("node-loss --copies 1 --history %d --fault-at %ds --outage 3s --duration %ds", history, steady, steady+10)
		if err != nil {
			return err
		}
	}
	return nil
}

// wallet gives the same bets to funded accounts, and then to plain ones behind a wallet.
func wallet(t *trial) error {
	const seed = 1
	w := load.Peak(time.Duration(t.either(60, 20)) * time.Second).Scaled(t.scale)
	w.Seed = seed
	_, funded := t.drill("peak --funded --not-after 5s --duration %s --seed %d", w.Duration, seed)
	_, plain := t.peer(func() (peers.System, error) { return peers.Wallet(t.binary, w) }, w)
	return errors.Join(funded, plain)
}

// coldHistory needs about 50 GB of disk at full size.
func coldHistory(t *trial) error {
	for _, bets := range []int{30_000_000, 300_000_000} {
		if _, err := t.drill("cold-history --copies 1 --history %d --duration %ds", t.history(bets), t.either(60, 15)); err != nil {
			return err
		}
	}
	return nil
}
