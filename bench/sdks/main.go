// Sdks times each way of calling Homeward, from one process in North, against a cluster on this machine.
//
// A trial is WAY:CALL:LOAD, and perhaps :far or :loss. Each part may be a list with commas, for every combination.
//
//	WAY   go, java or ts, for an SDK; grpc or json, for a call of its own each time; stream, for bets on bare PlaceBets streams
//	CALL  bet, funded, read (a market, and no record), page (1,000), lookup or feed (from its beginning, again and again)
//	LOAD  30000 offers so many calls a second. 4000x keeps so many open, so 1x is singly. The feed has one reader.
//	far   puts the client 35 ms from every node. The cluster then has no TLS, or an SDK would learn the nodes' near addresses.
//	loss  kills North a third of the way through.
//
// Beside any load but 1x, the same client suspends a market ten times a second. Every answer is checked.
//
//	make -C sdk/java lint && (cd sdk/typescript && npm ci && npm run build && npm run lint)
//	go run -C bench ./sdks go,java,ts:bet,funded:1x,4000x java:bet:100000:loss
//
// Each way has a timer: a program that takes a cluster.json, and plays one trial for each line of its input. A line is
// "CALL RATE OPEN WARM_MS MEASURED_MS", with a rate of 0 for a closed loop. It answers with a [tally], as a line of JSON.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"slices"
	"strconv"
	"strings"
	"time"
)

var (
	program = flag.String("homeward", "../bin/homeward", "the `program` that runs the cluster")
	sdks    = flag.String("sdk", "../sdk", "the `folder` in which the Java and TypeScript SDKs have been built")
	nodes   = flag.Int("nodes", 3, "the nodes in each region")
	warmUp  = flag.Duration("warm", 2*time.Second, "how long a trial runs before it is measured; a rate climbs for half of that")
	length  = flag.Duration("for", 3*time.Second, "how long it is measured")
	asTimer = flag.String("timer", "", "be the timer of this `way`")
	profile = flag.String("profile", "", "write the CPU profile of the last trial in Go to this `file`")
)

func main() {
	log.SetFlags(0)
	flag.Parse()
	run := runTrials
	if *asTimer != "" {
		run = runTimer
	}
	if err := run(flag.Args()); err != nil {
		log.Fatal("sdks: ", err)
	}
}

type trial struct {
	name, way, call string
	rate, open      int
	far, loss       bool
}

func runTrials(args []string) error {
	var trials []trial
	for _, arg := range args {
		for _, name := range combinations(arg) {
			t, err := parseTrial(name)
			if err != nil {
				return err
			}
			trials = append(trials, t)
		}
	}
	if len(trials) == 0 {
		return errors.New("name some trials, such as go,java,ts:bet:4000x")
	}
	c, err := startCluster(trials)
	if err != nil {
		return err
	}
	defer c.stop()

	fmt.Printf("%-26s %10s %8s %8s %8s %8s %8s %6s %6s\n", "", "a second", "CPU µs", "p50 ms", "p99", "p99.9", "stop", "doubts", "failed")
	for i, t := range trials {
		got, err := c.play(t, i == len(trials)-1)
		if err != nil {
			return fmt.Errorf("%s: %w", t.name, err)
		}
		fmt.Printf("%-26s %10.0f %8.1f %8.1f %8.1f %8.1f %8.1f %6d %6d %.200s\n", t.name,
			float64(got.Done)/length.Seconds(), got.CPUSeconds*1e6/float64(got.Done),
			percentile(got.Waits, 50), percentile(got.Waits, 99), percentile(got.Waits, 99.9), percentile(got.Stops, 100),
			got.Doubts, got.Failed, got.LastError)
	}
	return nil
}

// combinations turns a,b:c into a:c and b:c.
func combinations(arg string) (names []string) {
	first, rest, more := strings.Cut(arg, ":")
	for choice := range strings.SplitSeq(first, ",") {
		if !more {
			names = append(names, choice)
			continue
		}
		for _, tail := range combinations(rest) {
			names = append(names, choice+":"+tail)
		}
	}
	return names
}

func parseTrial(name string) (trial, error) {
	bad := fmt.Errorf("%q is not a trial: see go doc ./sdks", name)
	parts := append(strings.Split(name, ":"), "")
	if len(parts) < 4 || len(parts) > 5 {
		return trial{}, bad
	}
	t := trial{name: name, way: parts[0], call: parts[1], far: parts[3] == "far", loss: parts[3] == "loss"}
	digits, closed := strings.CutSuffix(parts[2], "x")
	load, err := strconv.Atoi(digits)
	if closed {
		t.open = load
	} else {
		t.rate = load
	}
	calls := []string{"bet", "funded", "read", "page", "lookup", "feed"}
	if t.way == "stream" {
		calls = calls[:2]
	}
	knownWay := slices.Contains([]string{"go", "java", "ts", "grpc", "json", "stream"}, t.way)
	if err != nil || load < 1 || !knownWay || !slices.Contains(calls, t.call) || !slices.Contains([]string{"", "near", "far", "loss"}, parts[3]) {
		return trial{}, bad
	}
	return t, nil
}

// percentile turns microseconds into milliseconds.
func percentile(waits []int64, percent float64) float64 {
	if len(waits) == 0 {
		return 0
	}
	slices.Sort(waits)
	return float64(waits[int(float64(len(waits)-1)*percent/100+0.5)]) / 1000
}
