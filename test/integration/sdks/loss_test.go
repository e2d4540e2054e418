package sdks

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

var (
	measure = flag.Bool("measure", false, "play RegionLoss at full size, and hold it to its limits on time")
	lossBy  = flag.String("loss", "kill", "the `fault` by which RegionLoss loses North: kill, pause or cut")
)

const (
	marketsPerHome = 20
	bystanderP99   = 250 * time.Millisecond
	longestLag     = 500 * time.Millisecond
)

// loss is the shape of a run.
type loss struct {
	cluster       rig.Options
	rate          int           // Bets a second.
	before, after time.Duration // The fault.
}

func lossToPlay() loss {
	if !*measure {
		return loss{rate: 200, before: time.Second, after: 3 * time.Second}
	}
	dev := rig.Defaults()
	cluster := rig.Options{Nodes: dev.Nodes, Shards: dev.Shards, Lease: dev.Lease, RTT: dev.RTT, WitnessRTT: dev.WitnessRTT}
	return loss{cluster: cluster, rate: 2000, before: 10 * time.Second, after: 10 * time.Second}
}

// bet is one bettor's story.
type bet struct {
	key      string
	due      time.Time
	took     time.Duration // From when it was due until it had a record, by way of a resolve if need be.
	resolved bool
	record   string
}

// The client is in the region that is lost, so every bet and the feed must find their way to the other.
func regionLoss(t *testing.T, s sdk) {
	run := lossToPlay()
	c := harness.Start(t, run.cluster)
	d := s.start(t, c.Cluster, "north")
	var answers []string
	for i := range marketsPerHome {
		for _, home := range []string{"north", "south"} {
			d.want(create(fmt.Sprint(home, ".m", i)), "created")
			answers = append(answers, fmt.Sprint("record ", home, ".m", i, "// ACCEPTED 1 0"))
		}
	}
	c.AwaitEveryCopy()
	follower := d.openFeed("follow", "")
	follower.await(len(answers))

	start, played := time.Now(), make(chan []*bet, 1)
	go func() { played <- betAtRate(d, start, run.rate, run.before+run.after) }()
	time.Sleep(run.before)
	lostAt := time.Now()
	c.Fault(*lossBy, "north")
	bets := <-played

	for _, b := range bets {
		decided := strings.HasPrefix(b.record, "record "+b.key+" ACCEPTED ")
		if aborted := b.resolved && strings.HasPrefix(b.record, "record "+b.key+" ABORTED "); !decided && !aborted {
			t.Fatalf("%s got %q", b.key, b.record)
		}
		answers = append(answers, b.record)
	}
	wantEachOnceInOrder(t, "the feed that followed", follower.await(len(answers)), answers)
	again, _ := d.readFeed("", "end")
	wantEachOnceInOrder(t, "the feed that was read afterwards", again, answers)
	report(t, bets, lostAt)
	reportLag(t, bets, follower)
}

// reportLag says how long after its answer each record came in the feed.
func reportLag(t *testing.T, bets []*bet, follower *feed) {
	var lags []time.Duration
	for _, b := range bets {
		lags = append(lags, follower.gotAt[b.record].Sub(b.due.Add(b.took)))
	}
	t.Logf("the feed came after the answers by: p50 %v, longest %v", percentile(lags, 50), percentile(lags, 100))
	if *measure && percentile(lags, 100) > longestLag {
		t.Errorf("want no record in the feed more than %v after its answer", longestLag)
	}
}

// betAtRate sends each bet when it is due, whatever became of the others, and returns once all have an answer.
// A few markets get most of them.
func betAtRate(d *driver, start time.Time, rate int, duration time.Duration) (bets []*bet) {
	var bettors sync.WaitGroup
	random := rand.New(rand.NewPCG(1, 2))
	popularity := rand.NewZipf(random, 1.2, 1, marketsPerHome-1)
	for i := range int(duration.Seconds() * float64(rate)) {
		home := []string{"north", "south"}[random.IntN(2)]
		b := &bet{
			key: fmt.Sprint(home, ".m", popularity.Uint64(), "/a", random.IntN(1000), "/b", i),
			due: start.Add(time.Duration(i) * time.Second / time.Duration(rate)),
		}
		bets = append(bets, b)
		time.Sleep(time.Until(b.due))
		bettors.Go(func() {
			if b.record = d.ask(command("place", b.key, 100, bettorsPatience)); b.record == "doubt "+b.key {
				b.record, b.resolved = d.ask(resolve(b.key)), true
			}
			b.took = time.Since(b.due)
		})
	}
	bettors.Wait()
	return bets
}

func wantEachOnceInOrder(t *testing.T, what string, records, answers []string) {
	t.Helper()
	newest := map[string]int{}
	for _, record := range records {
		words := strings.Fields(record)
		market, _, _ := strings.Cut(words[1], "/")
		if newest[market]++; words[3] != fmt.Sprint(newest[market]) {
			t.Fatalf("%s has %q where position %d belongs", what, record, newest[market])
		}
	}
	if !slices.Equal(slices.Sorted(slices.Values(records)), slices.Sorted(slices.Values(answers))) {
		t.Fatalf("the %d records of %s are not the %d that the client was given", len(records), what, len(answers))
	}
}

// report covers the bets that were open at the loss, or due after it. South's markets are those that stay.
func report(t *testing.T, bets []*bet, lostAt time.Time) {
	for _, home := range []string{"south", "north"} {
		var all, firstSecond []time.Duration
		var doubted, aborted int
		for _, b := range bets {
			if !strings.HasPrefix(b.key, home) || b.due.Add(b.took).Before(lostAt) {
				continue
			}
			all = append(all, b.took)
			if b.due.Sub(lostAt) < time.Second {
				firstSecond = append(firstSecond, b.took)
			}
			if b.resolved {
				doubted++
			}
			if strings.Contains(b.record, " ABORTED ") {
				aborted++
			}
		}
		t.Logf("%s's markets: %d bets, %d in doubt, %d aborted; p99 %v, and %v in the first second; longest %v",
			home, len(all), doubted, aborted, percentile(all, 99), percentile(firstSecond, 99), percentile(all, 100))
		if worst := max(percentile(all, 99), percentile(firstSecond, 99)); *measure && home == "south" && (aborted > 0 || worst >= bystanderP99) {
			t.Errorf("on markets that stay, want no bet aborted and a p99 under %v", bystanderP99)
		}
	}
}

func percentile(times []time.Duration, percent int) time.Duration {
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return times[(len(times)*percent+99)/100-1].Round(time.Millisecond)
}
