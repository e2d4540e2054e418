// Grpcload is `homeward load` as one grpc-go call for each bet. It lives here so that
// the homeward binary does not depend on grpc-go. `homeward audit` reads its history.
//
//	go run -C bench ./grpcload -cluster cluster.json -part 1 -parts 4 -start 1900000000
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/load"
)

func main() {
	log.SetFlags(0)
	if err := run(context.Background()); err != nil {
		log.Fatal("grpcload: ", err)
	}
}

func run(ctx context.Context) (err error) {
	o := load.Options{Dial: dial, Progress: func(p load.Progress) { show(p.Elapsed.String(), p) }}
	w := load.Peak(time.Minute)
	cluster := flag.String("cluster", "cluster.json", "the cluster `file`")
	saved := flag.String("history", "load.history", "write the history to this `file`")
	scale := flag.Float64("scale", 1, "multiply the peak's rates, accounts and markets by this")
	start := flag.Int64("start", 0, "start the clock this many `seconds` after 1970 (default when ready)")
	part := flag.Int("part", 1, "send only this part of the traffic, counting from 1")
	flag.IntVar(&o.Parts, "parts", 1, "how many machines share the traffic")
	flag.BoolVar(&o.SkipCreate, "skip-create", false, "assume that the markets exist")
	flag.DurationVar(&w.Duration, "duration", w.Duration, "how long to send for")
	flag.StringVar(&w.Prefix, "prefix", "", "start every market's name with this")
	flag.Uint64Var(&w.Seed, "seed", rand.Uint64(), "fix the traffic, all but its request ids")
	flag.Parse()

	o.Part = *part - 1
	o.Source = w.Scaled(*scale)
	if o.Cluster, err = client.LoadCluster(*cluster); err != nil {
		return err
	}
	l, err := load.Prepare(ctx, o)
	if err != nil {
		return err
	}
	defer l.Close()
	time.Sleep(time.Until(time.Unix(*start, 0)))
	fmt.Printf("%7s %10s %9s %9s %9s %10s\n", "time", "bets", "p50 ms", "p99 ms", "p99.9 ms", "in flight")
	h := history.New()
	total, err := l.Run(ctx, h)
	if err != nil {
		return err
	}
	show("all", total)
	return h.Save(*saved)
}

func show(label string, p load.Progress) {
	ms := func(d time.Duration) float64 { return d.Seconds() * 1000 }
	fmt.Printf("%7s %10d %9.1f %9.1f %9.1f %10d\n", label, p.Bets, ms(p.P50), ms(p.P99), ms(p.P999), p.InFlight)
}
