package drill

import (
	"context"
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
)

// target is the cluster that a drill works on: a *rig.Rig, or a *foreign one.
type target interface {
	Cluster() client.Cluster
	WithSpares() client.Cluster
	Fault(action, target string) error
	Confine(cores int) error
	Usage() (rig.Usage, error)
	Exits() ([]rig.Exit, error)
	Close() error
}

// sampleEvery bounds the CPU time that is lost with a node which dies.
const sampleEvery = 2 * time.Second

// foreign is a cluster that somebody else runs. The drill can do nothing to its
// machines, and knows of its processes only what their metrics say.
type foreign struct {
	cluster  client.Cluster
	stop     context.CancelFunc
	sampling sync.WaitGroup

	mu    sync.Mutex
	usage rig.Usage
}

func newForeign(ctx context.Context, cluster client.Cluster) *foreign {
	f := &foreign{cluster: cluster}
	ctx, f.stop = context.WithCancel(ctx)
	for _, n := range cluster.Nodes {
		f.sampling.Go(func() { f.sample(ctx, n.URL) })
	}
	return f
}

// sample adds one node's CPU time to the usage, through any restarts.
func (f *foreign) sample(ctx context.Context, url string) {
	web, last := f.cluster.HTTPClient(), 0.0
	for ; ctx.Err() == nil; _ = pause.For(ctx, sampleEvery) {
		page, err := get(ctx, web, url+"/metrics", sampleEvery)
		cpu, missing := valueOf(page, "process_cpu_seconds_total")
		if err != nil || missing != nil {
			continue // It is down, which is for the watcher to judge.
		}
		if restarted := cpu < last; restarted {
			last = 0
		}
		rss, _ := valueOf(page, "process_resident_memory_bytes")
		f.mu.Lock()
		f.usage.CPUSeconds += cpu - last
		f.usage.MaxRSSBytes = max(f.usage.MaxRSSBytes, int64(rss))
		f.mu.Unlock()
		last = cpu
	}
}

func (f *foreign) Usage() (rig.Usage, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.usage.WithCaller(), nil
}

func (f *foreign) Close() error {
	f.stop()
	f.sampling.Wait()
	return nil
}

func (f *foreign) Cluster() client.Cluster    { return f.cluster }
func (f *foreign) WithSpares() client.Cluster { return f.cluster }

// Fault leaves the action to the operator, who has said when it will come.
func (*foreign) Fault(_, _ string) error { return nil }

// Confine is only ever asked for all the cores, which the nodes have.
func (*foreign) Confine(int) error { return nil }

// Exits knows of none. A node that stays down fails the drill all the same, since the cluster is then never redundant.
func (*foreign) Exits() ([]rig.Exit, error) { return nil, nil }
