package ledgertest

import (
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// BenchmarkIndex times an index alone: a miss and an insert for each key, with
// checkpoints when they are due. Set the size with -benchtime, such as 20000000x.
// It then restarts the index, and looks up the oldest keys.
func BenchmarkIndex(b *testing.B, boot Boot) {
	const perEntry, retries = 64, 10_000
	state, _ := ledger.Fold(0, nil)
	index, hashes := boot(), rand.NewPCG(1, 2)
	_, err := index.Restore()
	must(b, err)

	var links []ledger.Link
	var longest time.Duration
	work, entry, began, cpu := 0, uint64(1), time.Now(), cpuTime(b)
	var group [ledger.GroupSize]uint64
	for b.Loop() {
		if work%len(group) == 0 {
			for i := range group {
				group[i] = hashes.Uint64()
			}
			index.Warm(group[:])
		}
		hash := group[work%len(group)]
		links, err = index.Lookup(hash, links[:0])
		must(b, err)
		index.Add(hash, ledger.Link{Entry: entry, Previous: entry - 1})
		if work++; work%perEntry == 0 {
			if index.Due(work) {
				must(b, index.Checkpoint(entry, state))
				work = 0
			}
			longest, began = max(longest, time.Since(began)), time.Now()
			entry++
		}
	}
	b.ReportMetric(float64(cpuTime(b)-cpu)/float64(b.N), "cpu-ns/op")
	b.ReportMetric(longest.Seconds()*1000, "ms/slowest-entry")

	index = boot()
	began = time.Now()
	_, err = index.Restore()
	must(b, err)
	b.ReportMetric(time.Since(began).Seconds()*1000, "ms/restore")

	hashes.Seed(1, 2)
	began = time.Now()
	for range retries {
		links, err = index.Lookup(hashes.Uint64(), links[:0])
		must(b, err)
	}
	b.ReportMetric(float64(time.Since(began))/retries, "ns/oldest")
}

// cpuTime counts the whole process, and so an index's background work.
func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
