package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime/pprof"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/kestrel-odds/homeward/client"
)

// tally is a timer's answer.
type tally struct {
	// Done counts the calls, or the records of the feed, that came right while the trial was measured.
	Done int `json:"done"`
	// Waits and Stops are in microseconds from when a call was due, for those that were due while it was measured.
	Waits      []int64 `json:"waits"`
	Stops      []int64 `json:"stops"`
	CPUSeconds float64 `json:"cpuSeconds"` // The whole process's.
	Doubts     int     `json:"doubts"`
	Failed     int     `json:"failed"`
	LastError  string  `json:"lastError"`
}

// way is one way of calling from Go.
type way interface {
	// send takes a Bet, a Read, a Lookup or a StatusChange.
	send(request client.Request, done func(client.Result))
	// readFeed reads to the end, or until page returns false.
	readFeed(page func(records int) bool) error
}

func runTimer(args []string) error {
	cluster, err := client.LoadCluster(args[0])
	if err != nil {
		return err
	}
	w, err := openWay(*asTimer, cluster)
	if err != nil {
		return err
	}
	if err := suspend(w); err != nil {
		return err
	}
	fmt.Println("{}")
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		r := &run{way: w}
		var warmMs, measuredMs int64
		if _, err := fmt.Sscan(lines.Text(), &r.call, &r.rate, &r.open, &warmMs, &measuredMs); err != nil {
			return err
		}
		r.began = time.Now()
		r.from, r.until = time.Duration(warmMs)*time.Millisecond, time.Duration(warmMs+measuredMs)*time.Millisecond
		if err := errors.Join(r.play(), json.NewEncoder(os.Stdout).Encode(r.tally)); err != nil {
			return err
		}
	}
	return nil
}

// run is one trial, in a timer. Its times count from when it began.
type run struct {
	trial
	way         way
	began       time.Time
	from, until time.Duration
	unfinished  sync.WaitGroup

	mu    sync.Mutex
	tally tally
}

func (r *run) now() time.Duration { return time.Since(r.began) }

func (r *run) play() error {
	switch {
	case r.call == "feed":
		r.unfinished.Go(r.readFeed)
	case r.rate > 0:
		r.unfinished.Go(r.offer)
	default:
		r.unfinished.Go(r.keepOpen)
	}
	if r.open != 1 {
		r.unfinished.Go(r.suspendOften)
	}
	time.Sleep(r.from - r.now())
	if *profile != "" {
		file, err := os.Create(*profile)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
	}
	before := cpuSeconds()
	time.Sleep(r.until - r.now())
	r.tally.CPUSeconds = cpuSeconds() - before
	pprof.StopCPUProfile()
	r.unfinished.Wait()
	return nil
}

func cpuSeconds() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for a bad argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

func (r *run) offer() {
	for due := time.Duration(0); due < r.until; {
		if early := due - r.now(); early > 0 {
			time.Sleep(max(early, time.Millisecond))
		}
		r.start(due, func() {})
		climb := min(0.05+2*due.Seconds()/r.from.Seconds(), 1)
		due += time.Duration(float64(time.Second) / (climb * float64(r.rate)))
	}
}

func (r *run) keepOpen() {
	slots := make(chan struct{}, r.open)
	free := func() { <-slots }
	for slots <- struct{}{}; r.now() < r.until; slots <- struct{}{} {
		r.start(r.now(), free)
	}
}

func (r *run) start(due time.Duration, then func()) {
	request := draw(r.call)
	r.unfinished.Add(1)
	r.way.send(request, func(result client.Result) {
		r.note(&r.tally.Waits, due, 1, check(request, result))
		then()
		r.unfinished.Done()
	})
}

func (r *run) readFeed() {
	for r.now() < r.until {
		askedAt := r.now()
		err := r.way.readFeed(func(records int) bool {
			r.note(&r.tally.Waits, askedAt, records, nil)
			askedAt = r.now()
			return askedAt < r.until
		})
		if err != nil {
			r.note(nil, 0, 0, err)
		}
	}
}

func (r *run) suspendOften() {
	for due := time.Duration(0); due < r.until; due += 100 * time.Millisecond {
		time.Sleep(due - r.now())
		r.unfinished.Go(func() { r.note(&r.tally.Stops, due, 0, suspend(r.way)) })
	}
}

func suspend(w way) error {
	ended := make(chan error, 1)
	w.send(client.StatusChange{Market: stopMarket, RequestID: client.NewRequestID(), Status: client.Suspended}, func(r client.Result) { ended <- r.Err })
	return <-ended
}

func (r *run) note(waits *[]int64, due time.Duration, count int, err error) {
	now := r.now()
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil {
		if _, inDoubt := errors.AsType[*client.InDoubtError](err); inDoubt {
			r.tally.Doubts++
		} else {
			r.tally.Failed++
		}
		r.tally.LastError = err.Error()
		return
	}
	if due >= r.from {
		*waits = append(*waits, (now - due).Microseconds())
	}
	if now >= r.from && now < r.until {
		r.tally.Done += count
	}
}

func draw(call string) client.Request {
	u := rand.Float64()
	switch call {
	case "read":
		return client.Read{Market: marketName(int(fullMarkets * u * u * u))}
	case "page":
		return client.Read{Market: marketName(int(fullMarkets * u * u * u)), Limit: betsInFull}
	case "lookup":
		return client.Lookup{Market: marketName(int(fullMarkets * u * u * u)), Account: "a", RequestID: "b" + strconv.Itoa(rand.IntN(betsInFull))}
	}
	account := "a" + strconv.Itoa(rand.IntN(plainAccounts))
	if call == "funded" {
		account = fundedName(rand.IntN(fundedAccounts))
	}
	return client.Bet{
		Market: marketName(int(markets * u * u * u)), Account: account, RequestID: client.NewRequestID(),
		Selection: 1, Side: client.Back, Price: 250, Stake: 1 + rand.Int64N(5000),
	}
}

func check(request client.Request, result client.Result) error {
	record, right := result.Receipt.Record, false
	switch q := request.(type) {
	case client.Read:
		right = len(result.Reading.GetRecords()) == int(q.Limit) && result.Reading.GetPosition() > betsInFull
	case client.Lookup:
		right = record.GetRequestId() == q.RequestID
	case client.Bet:
		right = record.GetRequestId() == q.RequestID && record.GetLiability() == q.Stake
	}
	if result.Err == nil && !right {
		return fmt.Errorf("a wrong answer to %+v: %v", request, record)
	}
	return result.Err
}

// sdkWay is the Go SDK.
type sdkWay struct{ *client.Client }

func (w sdkWay) send(request client.Request, done func(client.Result)) {
	if err := w.Send(client.Call{Request: request, Done: done}); err != nil {
		done(client.Result{Err: err})
	}
}

func (w sdkWay) readFeed(page func(int) bool) error {
	for p, err := range w.ReadFeed(context.Background(), client.Feed{}) {
		if err != nil || !page(len(p.Records)) {
			return err
		}
	}
	return nil
}
