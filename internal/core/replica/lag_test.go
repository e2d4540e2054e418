package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// lagRig appends an entry every 10 ms.
type lagRig struct {
	regionLag
	now          lease.Instant
	last, synced uint64
}

// run has the region sync percent of the entries meanwhile. It reports whether bets were ever refused.
func (r *lagRig) run(d time.Duration, percent uint64) (refused bool) {
	from, start := r.synced, r.last
	for end := r.now.Add(d); r.now < end; r.now = r.now.Add(10 * time.Millisecond) {
		r.last++
		r.appended(r.last, 100, r.now)
		r.synced = min(r.last, from+(r.last-start)*percent/100)
		r.observe(r.synced, regionState{heard: true, prompt: true}, 120*time.Millisecond, r.now)
		refused = refused || r.tooFarBehind(r.now)
	}
	return refused
}

func TestALivingRegionMayFallOnlySoFarBehind(t *testing.T) {
	var r lagRig
	if r.run(time.Second, 100) || r.standIn {
		t.Fatal("a region that keeps up is doubted")
	}
	if r.run(2*maxLag-time.Second, 50) || !r.standIn {
		t.Fatal("the witness does not stand in for a region that is a little behind")
	}
	if !r.run(2*time.Second, 50) {
		t.Fatal("it falls behind without limit")
	}
	if r.run(time.Second, 1000); r.run(time.Second, 100) {
		t.Fatal("bets are still refused")
	}
}

func TestBetsDoNotWaitForARegionThatIsOrWasDown(t *testing.T) {
	var r lagRig
	if r.run(time.Second, 100) || r.run(time.Minute, 0) || r.run(30*time.Second, 200) {
		t.Fatal("bets were refused")
	}
	if r.unsynced.Len() > maxLagStamps {
		t.Fatalf("it keeps %d stamps", r.unsynced.Len())
	}
	if r.run(time.Minute, 200); !r.run(3*maxLag, 50) {
		t.Fatal("once it had caught up, it fell behind without limit")
	}
}

// Such a region acknowledges old entries all the time, and the newest may be only a moment old.
func TestBetsDoNotWaitForARegionThatLacksOldEntries(t *testing.T) {
	const history = 1_000_000
	t.Run("under a new owner", func(t *testing.T) {
		r := lagRig{last: history, synced: 1000}
		if r.run(time.Minute, 500) {
			t.Fatal("bets were refused")
		}
	})
	t.Run("after losing its disk while the shard was idle", func(t *testing.T) {
		r := lagRig{last: history, synced: history}
		r.run(time.Second, 100)
		if r.synced = 0; r.run(time.Minute, 500) {
			t.Fatal("bets were refused")
		}
	})
}

func TestANewOwnerStillWaitsForARegionThatWasALittleBehind(t *testing.T) {
	r := lagRig{last: 1_000_000, synced: 1_000_000 - 200}
	if !r.run(3*maxLag, 50) {
		t.Fatal("it falls behind without limit")
	}
}

// trickle has a prompt South acknowledge one entry in every 100 ms, and the other replicas all. Each time, it calls load.
func (r *replicaRig) trickle(d time.Duration, load func()) {
	for range d / (100 * time.Millisecond) {
		load()
		r.acks(north2, witness)
		next := min(r.progress(south).match+1, r.log.last)
		r.hear(south, &message.Ack{Index: next})
		r.hear(south2, &message.Ack{Index: next})
		r.run(100 * time.Millisecond)
	}
}

// newLaggedRig returns an owner that has just begun to refuse resolves. South will need 20 s for what it lacks.
func newLaggedRig(t *testing.T) *replicaRig {
	r := newOwnerRig(t)
	r.trickle(time.Second, func() {})
	for i := 0; r.tenure.whyRefusingResolves() == ""; i++ {
		if i == 100 {
			t.Fatal("South never fell far behind")
		}
		r.trickle(100*time.Millisecond, func() {
			for j := range 8 {
				r.place(fmt.Sprint(i, ".", j))
			}
		})
	}
	return r
}

// resolve reports whether the owner takes a resolve that must write.
func (r *replicaRig) resolve(id string) bool {
	taken := r.takes(as(schema.Resolve, id))
	r.Seal(r.now)
	r.sync()
	return taken
}

func TestAKeyIsResolvedWhileALaggingRegionWorksOffItsBacklog(t *testing.T) {
	r := newLaggedRig(t)
	for key := range 5 {
		taken := false
		r.trickle(2*time.Second, func() { taken = taken || r.resolve(fmt.Sprint("in-doubt-", key)) })
		r.want(fmt.Sprint("key ", key, " is resolved within 2 s"), taken, true)
		r.want("bets are refused meanwhile", r.tenure.whyRefusing() != "", true)
	}
}

func TestAFloodOfResolvesDoesNotKeepALaggingRegionBehind(t *testing.T) {
	r := newLaggedRig(t)
	lacks := func() uint64 { return r.log.last - r.progress(south).match }
	before, sent := lacks(), 0
	r.trickle(15*time.Second, func() {
		for range 20 {
			sent++
			r.resolve(fmt.Sprint("flood-", sent))
		}
	})
	if lacks() > before*4/5 {
		t.Errorf("South lacked %d entries, and now lacks %d", before, lacks())
	}
}

func TestARegionIsNotLateWithAnEntryThatItsOwnerHasKept(t *testing.T) {
	r := newOwnerRig(t)
	f := r.tenure.followers
	standsInAfter := func(d time.Duration) bool {
		r.pass(d)
		r.reports(nil, r.others()...)
		r.Flush(r.now)
		return f.lag.standIn
	}
	f.proposeVouch(r.group.self)
	r.want("standing in, as the entry is written", standsInAfter(r.cfg.StandInAfter), false)
	r.want("standing in, later", standsInAfter(r.cfg.StandInAfter), true)
}
