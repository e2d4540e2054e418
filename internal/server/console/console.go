// Package console is the page on which an operator watches a cluster.
//
// Every node keeps a diary of its last few minutes. While somebody is looking, the
// node that serves the page asks the others for their status and their diaries, over
// the links between nodes, and makes one view of them. So the browser needs no host
// but that one, and a node that is dead delays nothing.
//
// The console only reads. Its facts and its diagnosis are package survey's, and so
// are the same as those of homeward status. Where it cannot see, it says so. Nothing is
// stored: a node that restarts has an empty diary.
//
//	diary.go     what one node remembers
//	gather.go    asking the others, and answering them
//	view.go      what the page is sent; with sites.go, charts.go and timeline.go
//	metrics.go   the same diagnosis, for the alerts
//	forks.go     the last word of a node that has met a second ledger
//	page/        the page, which is served as it is written
package console

import (
	"compress/flate"
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"sync"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/server/driver"
	"github.com/kestrel-odds/homeward/internal/survey"
)

// ViewPath is where the page asks for what it shows.
const ViewPath = "/console/view"

// freshFor is how long a view is shared, so that many viewers cost the cluster no more than two.
const freshFor = 500 * time.Millisecond

// Node is what the console needs of a *node.Node.
type Node interface {
	TakeEvents() []driver.Event
	TakeSample() []driver.Pick
	SendNote(to topology.NodeID, note []byte)
	Notes() <-chan []byte
}

// Options are all required. Any goroutine may call the functions.
type Options struct {
	Self   topology.NodeID
	Node   Node
	Status func() *pb.GetStatusResponse // As GetStatus gives it.
	Bets   func() Bets                  // Since the node started.
	Forks  *Forks                       // The console fills it, and Status should show it.
	Log    *slog.Logger
}

// Console is one node's.
type Console struct {
	Options
	asking sync.Map // The channel for the replies to each open question, by its id.
	packer *flate.Writer

	writing sync.Mutex
	diarist diarist

	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	judging    sync.Mutex
	surveyed   *survey.Survey // For scrapes.
	surveyedAt time.Time

	viewing  sync.Mutex // Guards the rest, and is held while the nodes are asked.
	diaries  map[topology.NodeID]*diary
	view     []byte
	viewedAt time.Time
}

// Open starts the node's diary, and answers the other nodes' consoles, until Close.
func Open(o Options) *Console {
	c := &Console{Options: o, diaries: make(map[topology.NodeID]*diary)}
	c.ctx, c.stop = context.WithCancel(context.Background())
	c.diarist.begin(time.Now())
	c.running.Go(c.run)
	return c
}

// Close waits for the console's goroutine to end.
func (c *Console) Close() {
	c.stop()
	c.running.Wait()
}

func (c *Console) run() {
	// Every node writes on the second, so that their figures cover the same time.
	untilNextSecond := func() time.Duration { return time.Second - time.Duration(time.Now().Nanosecond()) }
	timer := time.NewTimer(untilNextSecond())
	defer timer.Stop()
	for {
		select {
		case <-c.ctx.Done():
			return
		case raw := <-c.Node.Notes():
			c.receive(raw)
		case <-timer.C:
			c.endSecond()
			timer.Reset(untilNextSecond())
		}
	}
}

func (c *Console) endSecond() {
	c.writing.Lock()
	defer c.writing.Unlock()
	now, status := time.Now(), c.Status()
	c.diarist.writeEvents(now, c.Node.TakeEvents(), status.Peers)
	c.diarist.writeSecond(now, c.Bets(), c.Node.TakeSample(), status.Disk.GetLogBytes())
}

// report returns the node's status, and its diary after t. The events are brought
// up to date, because they tell a shard that is moving from one that has stopped.
func (c *Console) report(t time.Time) (*pb.GetStatusResponse, diary) {
	c.writing.Lock()
	defer c.writing.Unlock()
	status := c.Status()
	c.diarist.writeEvents(time.Now(), c.Node.TakeEvents(), status.Peers)
	return status, c.diarist.after(t)
}

// ServeView answers with the cluster as this node can see it. The caller checks the token.
func (c *Console) ServeView(w http.ResponseWriter, _ *http.Request) {
	view, err := c.currentView()
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	_, _ = w.Write(view) // If this fails, there is nobody left to tell.
}

func (c *Console) currentView() (_ []byte, err error) {
	c.viewing.Lock()
	defer c.viewing.Unlock()
	if time.Since(c.viewedAt) >= freshFor {
		statuses := c.gather()
		if c.view, err = json.Marshal(compose(time.Now(), statuses, c.diaries)); err != nil {
			return nil, err
		}
		c.viewedAt = time.Now()
	}
	return c.view, nil
}
