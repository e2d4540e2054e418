package store

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// traffic draws entries of 80 to 300 bytes over 48 shards. The data is random,
// as request ids are, so nothing is gained by compressing it.
type traffic struct {
	last  [48]uint64
	bytes int
}

var noise = func() []byte {
	b := make([]byte, 16<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}()

// draw makes n small entries, and one more of hotBytes unless that is zero.
func (tr *traffic) draw(n, hotBytes int) (ws []shardlog.Write) {
	add := func(id, size int) {
		tr.last[id]++
		tr.bytes += size
		e := shardlog.Entry{Point: shardlog.Point{Index: tr.last[id], Epoch: 1}, Data: noise[rand.IntN(len(noise)-size):][:size]}
		ws = append(ws, shardlog.Write{Shard: topology.ShardID(id), Entries: []shardlog.Entry{e}})
	}
	for range n {
		add(1+rand.IntN(len(tr.last)-1), 80+rand.IntN(221))
	}
	if hotBytes > 0 {
		add(0, hotBytes)
	}
	return ws
}

// usage returns the process's CPU time and the bytes that it has dirtied. The
// kernel counts a whole folio each time, so small overwrites are overstated.
func usage() (cpu time.Duration, written float64) {
	var u unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()), float64(u.Oublock) * 512
}

// BenchmarkWrite has several nodes share a disk. In an open loop, each writes
// 20 entries a millisecond. An operation is one millisecond: try -benchtime 20000x.
func BenchmarkWrite(b *testing.B) {
	for _, load := range []struct {
		name            string
		nodes, hotBytes int
	}{{"7x4MBps", 7, 0}, {"2x36MBps", 2, 32 << 10}} {
		b.Run(load.name, func(b *testing.B) {
			waits, loads := make([][]time.Duration, load.nodes), make([]traffic, load.nodes)
			cpuBefore, writtenBefore := usage()
			var wg sync.WaitGroup
			for i := range load.nodes {
				d := mustOpen(b, onDisk(b.TempDir()))
				wg.Go(func() { waits[i] = offer(b, d, &loads[i], load.hotBytes) })
			}
			wg.Wait()
			cpu, written := usage()
			all := slices.Sorted(slices.Values(slices.Concat(waits...)))
			for unit, share := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "p99.9-ms": 0.999} {
				b.ReportMetric(all[int(share*float64(len(all)))].Seconds()*1000, unit)
			}
			b.ReportMetric(float64((cpu-cpuBefore).Milliseconds())/float64(b.N*load.nodes), "cores/node")
			b.ReportMetric((written-writtenBefore)/float64(loads[0].bytes*load.nodes), "dirtied/data")
		})
	}
}

// offer returns how long each write took to be synced.
func offer(b *testing.B, d *Disk, tr *traffic, hotBytes int) (waits []time.Duration) {
	start := time.Now()
	for i := range b.N {
		time.Sleep(time.Until(start.Add(time.Duration(i) * time.Millisecond)))
		ws, sent := tr.draw(20, hotBytes), time.Now()
		d.Write(ws, func(error) { waits = append(waits, time.Since(sent)) })
	}
	if err := write(d); err != nil {
		b.Error(err)
	}
	return waits
}

// BenchmarkStored stores five million entries, about 1 GB, and then reads them.
func BenchmarkStored(b *testing.B) {
	const entries, group = 5_000_000, 1000
	dir, tr := onDisk(b.TempDir()), new(traffic)
	d := mustOpen(b, dir)
	for range entries / group {
		must(b, write(d, tr.draw(group, 0)...))
	}
	must(b, d.Close())
	size, start := evict(b, dir.path), time.Now()
	d = mustOpen(b, dir)
	opening := time.Since(start)

	catchUp := func(b *testing.B) {
		_, log := d.Replica(1)
		for b.Loop() {
			for lo := uint64(1); lo <= tr.last[1]; {
				got, err := log.Entries(lo, tr.last[1]+1, 256<<10)
				must(b, err)
				lo += uint64(len(got))
			}
		}
		b.ReportMetric(float64(b.N)*float64(tr.last[1])/b.Elapsed().Seconds(), "entries/s")
	}
	b.Run("cold catch-up", func(b *testing.B) {
		catchUp(b)
		b.ReportMetric(opening.Seconds(), "open-s")
		b.ReportMetric(float64(size-int64(tr.bytes))/entries, "overhead-B/entry")
	})
	b.Run("warm catch-up", catchUp)
	b.Run("one entry", func(b *testing.B) {
		const reads = 50_000
		for range b.N * reads {
			id := 1 + rand.IntN(len(tr.last)-1)
			index := 1 + rand.Uint64N(tr.last[id])
			_, err := replicaLog{d, d.shelf.View(topology.ShardID(id))}.Entries(index, index+1, 0)
			must(b, err)
		}
		b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*reads), "µs/read")
	})
}

// evict drops a directory's files from the kernel's cache, and returns their size.
func evict(b *testing.B, dir string) (size int64) {
	must(b, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err != nil || info.IsDir() {
			return err
		}
		f, err := os.Open(path)
		if err != nil {
			return err
		}
		size += info.Size()
		return errors.Join(unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED), f.Close())
	}))
	return size
}
