package sim

import (
	"strconv"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// An owner that is short of CPU may take its turns in time, and yet fall behind with the searches for its accounts'
// totals. Work costs no time here, so those searches are just held up. A market needs none unless its totals have outgrown their room.
func TestAnOwnerThatIsSlowToSearchItsIndexIsNoWorseThanADeadOne(t *testing.T) {
	t.Parallel()
	for name, kind := range map[string]struct {
		maxLiability int64
		totalsBytes  int
	}{
		"no cap": {},
		"capped": {maxLiability: 1e15},
		"capped, with room for far fewer totals than it has accounts": {1e15, 200},
	} {
		t.Run(name, func(t *testing.T) {
			shape := Layout{2, 1}.shape()
			shape.indexTuning.CheckpointWork = 64
			shape.indexTuning.TotalsBytes = kind.totalsBytes
			c := newCluster(shape, newDice(1), nil)
			trial := &trial{cluster: c, load: newSteadyLoad(c)}
			market := c.referees[0].marketNamed("hot")
			create := schema.Request{Op: schema.Create, Key: schema.Key{Market: market}, Rules: schema.Rules{Selections: 2, MaxLiability: kind.maxLiability}}
			c.client.insist(create, func(*call.Answer) {})
			trial.requireRest()

			betInTurn(trial.load, market, 100, 3*time.Second)
			holdUpSearches(c.node(topology.Node(topology.North, 1)).process, time.Second)
			began := c.now
			betInTurn(trial.load, market, 100, grace+2*time.Second)
			if c.violation != nil {
				t.Fatal(c.violation)
			}
			p99 := trial.p99(began + grace)
			if kind.totalsBytes != 0 {
				if known := knownissue.Open(t, "shards-tour-disks-that-all-crawl"); p99 >= waitLimit {
					known.Miss(p99 < 3*time.Second, "p99 was %v", p99)
				}
			} else if p99 >= waitLimit {
				t.Errorf("p99 was %v", p99)
			}
		})
	}
}

// betInTurn has so many accounts bet on a market of the first shard, one after another.
func betInTurn(l *steadyLoad, market string, accounts int, d time.Duration) {
	for end := l.now + d; l.now < end && l.violation == nil; l.runFor(time.Second / steadyBets) {
		n := len(l.bets)
		key := schema.Key{Market: market, Account: "a" + strconv.Itoa(n%accounts), RequestID: "r" + strconv.Itoa(n)}
		b := &steadyBet{Request: schema.Request{Op: schema.Place, Key: key, Bet: evens}, dueAt: l.now, backoff: minBackoff}
		l.bets = append(l.bets, b)
		l.client.undecided++
		l.advance(b)
	}
}

// holdUpSearches has each of a node's searches for a key or a total begin late.
func holdUpSearches(p *process, by time.Duration) {
	var due []*node.Job
	p.host.Observe = func(e *node.Effects) {
		p.sawTurn(e)
		for _, job := range e.Jobs {
			if job.Lane == node.Lane(shard.ReadKey) {
				p.after(by, func() { due = append(due, job) })
			} else {
				due = append(due, job)
			}
		}
		e.Jobs = due
		due = nil
	}
}
