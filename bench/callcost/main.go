// Callcost measures the CPU that a node spends on one bet, when a stock client sends each as a call of its own.
//
// It starts `homeward dev` with one node in each site and TLS, and sends straight to north-1's port, at a
// fixed rate with Poisson arrivals. It prints all of that node's CPU for each bet, and checks every answer.
// The client "stream" sends the same bets in batches, which shows how much of that is not the call's.
//
//	go run -C bench ./callcost -homeward ../bin/homeward grpc:8:40000 json:8:20000 grpc:512:20000 stream:1:20000
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/pause"
)

const (
	markets  = 10_000
	accounts = 3_000_000
	// maxOpen bounds the calls in flight. Beyond it the load runs late, which shows in the waits.
	maxOpen = 8000
)

var (
	program = flag.String("homeward", "bin/homeward", "the `program` to measure")
	cores   = flag.String("cores", "", "the cluster's `cores`, as taskset takes them (default any)")
	warmUp  = flag.Duration("warm", 2*time.Second, "how long the rate climbs")
	length  = flag.Duration("for", 5*time.Second, "how long to measure")
	profile = flag.String("profile", "", "write the node's CPU profile to this `file`")
)

func main() {
	log.SetFlags(0)
	flag.Parse()
	if err := run(flag.Args()); err != nil {
		log.Fatal("callcost: ", err)
	}
}

func run(trials []string) error {
	if len(trials) == 0 {
		return errors.New("name some trials, each as CLIENT:CONNECTIONS:RATE")
	}
	n, err := startNode()
	if err != nil {
		return err
	}
	defer n.stop()
	for _, name := range trials {
		var kind string
		var connections, rate int
		_, err := fmt.Sscan(strings.ReplaceAll(name, ":", " "), &kind, &connections, &rate)
		if err != nil || dialers[kind] == nil || min(connections, rate) < 1 {
			return fmt.Errorf("%q is not CLIENT:CONNECTIONS:RATE, with the client grpc, json, json-http1 or stream", name)
		}
		if err := measure(n, name, dialers[kind], connections, rate); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

func measure(n *node, name string, dial dialer, connections, rate int) error {
	ctx, hangUp := context.WithCancel(context.Background())
	defer hangUp()
	alarm, err := pause.NewAlarm()
	if err != nil {
		return err
	}
	defer alarm.Close()
	t := &trial{alarm: alarm, work: make(chan job), waits: hdrhistogram.New(1, time.Minute.Microseconds(), 3)}
	t.markets = rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 1, markets-1)
	for range connections {
		place, err := dial(ctx, n)
		if err != nil {
			return err
		}
		t.connections = append(t.connections, place)
	}

	const steps = 20
	for step := range steps {
		t.send(max(rate*(step+1)/steps, 1), *warmUp/steps, false)
	}
	before, err := n.cpu()
	if err != nil {
		return err
	}
	if *profile != "" {
		t.workers.Go(func() { t.count(job{}, n.saveProfile(*profile, *length)) })
	}
	sent := t.send(rate, *length, true)
	after, err := n.cpu()
	close(t.work)
	t.workers.Wait()

	ms := func(percentile float64) float64 { return float64(t.waits.ValueAtPercentile(percentile)) / 1000 }
	fmt.Printf("%-22s %6.1f µs a bet   p50 %5.1f ms   p99.9 %6.1f ms   %d failed\n", name, (after-before)*1e6/float64(sent), ms(50), ms(99.9), t.failures)
	if t.failure != nil {
		fmt.Println("  the last with:", t.failure)
	}
	return err
}

// trial is an open-loop load. A wait counts from when its bet was due.
type trial struct {
	connections []placer
	markets     *rand.Zipf
	alarm       *pause.Alarm
	work        chan job
	workers     sync.WaitGroup
	hired       int

	mu       sync.Mutex
	waits    *hdrhistogram.Histogram
	failures int
	failure  error
}

type job struct {
	due      time.Time
	market   uint64
	measured bool
}

func (t *trial) send(rate int, length time.Duration, measured bool) (sent int) {
	const tick = 200 * time.Microsecond
	due := time.Now()
	for end := due.Add(length); due.Before(end); sent++ {
		if time.Until(due) > 0 {
			t.alarm.SleepUntil(due.Add(tick))
		}
		t.assign(job{due, t.markets.Uint64(), measured})
		due = due.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(rate)))
	}
	return sent
}

// assign reuses goroutines, whose stacks have grown already.
func (t *trial) assign(j job) {
	select {
	case t.work <- j:
		return
	default:
	}
	if t.hired < maxOpen {
		t.hired++
		t.workers.Go(func() {
			for j := range t.work {
				t.count(j, t.place(j))
			}
		})
	}
	t.work <- j
}

func marketName(i uint64) string { return "north.m" + strconv.FormatUint(i, 10) }

func (t *trial) place(j job) error {
	bet := &pb.PlaceBetRequest{
		Market: marketName(j.market), Account: "a" + strconv.Itoa(rand.IntN(accounts)), RequestId: strconv.FormatUint(rand.Uint64(), 10),
		Bet: &pb.Bet{Selection: 1, Side: pb.Side_SIDE_BACK, Price: 250, Stake: 1 + rand.Int64N(5000)},
	}
	accepted, err := t.connections[rand.IntN(len(t.connections))](bet)
	if err == nil && accepted != bet.RequestId {
		return fmt.Errorf("the answer to %s is not its acceptance", bet.RequestId)
	}
	return err
}

func (t *trial) count(j job, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err != nil {
		t.failures++
		t.failure = err
	} else if j.measured {
		_ = t.waits.RecordValue(time.Since(j.due).Microseconds()) // No call lasts for a minute.
	}
}
