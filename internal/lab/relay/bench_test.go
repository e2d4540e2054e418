package relay

import (
	"io"
	"slices"
	"sync"
	"testing"
	"time"
)

const regionDelay = 17500 * time.Microsecond

// BenchmarkOvershoot reports how much later than its delay a byte arrives.
func BenchmarkOvershoot(b *testing.B) {
	link := newBench(b, regionDelay)
	caller, callee := link.connect()
	var over []time.Duration
	for b.Loop() {
		sent := time.Now()
		link.say(caller, "x")
		link.hear(callee, "x")
		over = append(over, time.Since(sent)-regionDelay)
	}
	slices.Sort(over)
	b.ReportMetric(float64(over[0].Microseconds()), "min-µs")
	b.ReportMetric(float64(over[len(over)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(over[len(over)*99/100].Microseconds()), "p99-µs")
}

func BenchmarkThroughput(b *testing.B) {
	caller, callee := newBench(b, regionDelay).connect()
	go io.Copy(io.Discard, callee)
	megabyte := make([]byte, 1<<20)
	b.SetBytes(int64(len(megabyte)))
	b.ReportAllocs()
	for b.Loop() {
		caller.Write(megabyte)
	}
}

// BenchmarkCalls makes small calls on many connections, as JSON clients do.
func BenchmarkCalls(b *testing.B) {
	const clients, size = 2000, 400
	link := newBench(b, 0)
	begin := make(chan struct{})
	var done sync.WaitGroup
	for range clients {
		caller, callee := link.connect()
		go func() {
			for call := make([]byte, size); ; callee.Write(call) {
				if _, err := io.ReadFull(callee, call); err != nil {
					return
				}
			}
		}()
		done.Go(func() {
			call := make([]byte, size)
			<-begin
			for range b.N / clients {
				caller.Write(call)
				io.ReadFull(caller, call)
			}
		})
	}
	b.ResetTimer()
	close(begin)
	done.Wait()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "calls/s")
}
