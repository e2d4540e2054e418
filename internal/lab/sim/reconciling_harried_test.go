package sim

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/storage/files"
	"github.com/kestrel-odds/homeward/internal/survey"
)

var (
	harriedSeeds = flag.Uint64("harried", 24, "how many seeds TestReconcilingUnderAimedFaultsEndsOrRaisesItsAlarm plays")
	harriedTrace = flag.Bool("harried-trace", false, "print each step of those seeds")
)

// alarmWithin is how long owners get to reconcile or to say that they cannot: twice what the alarm waits for.
const alarmWithin = 20 * time.Second

// Reconciling takes a fraction of a second, so a storm's faults seldom meet it. Here every fault strikes an owner that is reconciling.
func TestReconcilingUnderAimedFaultsEndsOrRaisesItsAlarm(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays whole seeds")
	}
	var mu sync.Mutex
	met := map[string]int{}
	t.Cleanup(func() {
		t.Log(met)
		for _, what := range []string{"rot", "hang", "kill", "repair"} {
			if met["seed"] == int(*harriedSeeds) && met[what] == 0 {
				t.Errorf("no seed had a %s while a shard was reconciling", what)
			}
		}
	})
	for seed := range *harriedSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := newHarrier(seed)
			if h.play(); h.violation != nil {
				t.Errorf("seed %d, of %v: %v", seed, h.shape, h.violation)
			}
			mu.Lock()
			defer mu.Unlock()
			for what := range h.met {
				met[what]++
			}
		})
	}
}

// harrier loses a region with halves of transfers, and then aims its faults at the shards that reconcile.
type harrier struct {
	*storm
	met map[string]bool
	// rotting is the one machine whose disk may rot. With one copy in a region, that may have an entry's only copy.
	rotting *machine
}

func newHarrier(seed uint64) *harrier {
	d := newDice(seed)
	s := drawShape(d)
	for s.plot != disaster || s.standInAfter <= 0 {
		s = drawShape(d)
	}
	s.funds, s.storeSeed = true, seed+1
	var trace io.Writer
	if *harriedTrace {
		trace = os.Stdout
	}
	return &harrier{storm: &storm{cluster: newCluster(s, d, trace)}, met: map[string]bool{"seed": true}}
}

func (h *harrier) play() {
	w := newWorkload(h.cluster)
	h.requireRest()
	w.run()
	h.runFor(time.Second + h.upTo(2*time.Second)) // Volumes are evicted meanwhile.
	home := pick(h.dice, topology.North, topology.South)
	lost := h.site(home)
	h.withhold(home)
	for _, n := range lost {
		h.kill(n)
		n.wipe()
		h.until(forever, n.start)
	}
	h.runFor(3*h.lease + h.upTo(time.Second))
	if err := h.operator.salvageAmong(h.allBut(lost)); err != nil {
		h.fail("salvage can be run again", "%v", err)
	}
	if h.violation != nil {
		return
	}
	h.shots = 1 + h.IntN(6)
	h.watchOwners()
	h.letOwnersStand()
	if h.oneIn(2) {
		for _, n := range lost {
			n.start()
		}
	}
	h.requireEndOrAlarm()

	w.left = 0
	h.calm()
	h.operator.obey()
	h.requireRest()
	h.audit(w.markets)
	// Only a backup cures that: see journal/bugs/rotted-in-every-copy.md. Every promise about money still holds.
	if v := h.violation; v != nil && h.onlyCopyRotted() && (v.Check == statusCures || v.Check == progressAtRest) {
		h.violation, h.met["needs a backup"] = nil, true
	}
	if h.reached[RecordRebuilt]+h.reached[EntryRebuilt] > 0 {
		h.met["repair"] = true
	}
}

// letOwnersStand is the last step of homeward salvage.
func (h *harrier) letOwnersStand() {
	h.runFor(200 * ms)
	h.operator.permit(h.plan.Unfilled(), h.where((*machine).up))
}

func (h *harrier) onlyCopyRotted() bool { return h.copies == 1 && h.met["rot"] }

func (h *harrier) reconcilingOwners() (owners []*replica) {
	for _, ref := range h.referees {
		owners = append(owners, ref.leaders()...)
	}
	return slices.DeleteFunc(owners, func(r *replica) bool { return !r.core().Status().Reconciling })
}

func (h *harrier) watchOwners() {
	if owners := h.reconcilingOwners(); len(owners) > 0 {
		h.shots--
		pick(h.dice, h.rotAHalf, h.rotAHalf, h.hangStores, h.killOwner)(pick(h.dice, owners...).machine)
	}
	if h.shots > 0 {
		h.soon(h.between(ms, 200*ms), h.watchOwners)
	}
}

// rotAHalf spoils a record of the last moments before the loss, which reconciling is likely to read.
func (h *harrier) rotAHalf(n *machine) {
	if h.rotting != nil && h.rotting != n {
		return
	}
	h.rotting = n
	account := []byte(pick(h.dice, h.customers.rushed...).Account)
	for _, dir := range []string{volumesDir, logDir} {
		for _, path := range slices.Backward(n.disk.fs.Files(dir)) {
			if at := bytes.LastIndex(readablePart(n.disk.fs, path), account); at >= 0 && len(account) > 0 {
				h.met["rot"] = true
				n.rot(path, func(int64) int64 { return int64(at) }, h.oneIn(2))
				break
			}
		}
	}
}

// readablePart returns a file up to its first bad sector.
func readablePart(disk files.FS, path string) []byte {
	file, err := disk.Open(path)
	invariant.Must(err)
	defer file.Close()
	size, err := file.Size()
	invariant.Must(err)
	content, _ := io.ReadAll(io.NewSectionReader(file, 0, size))
	return content
}

func (h *harrier) hangStores(*machine) {
	h.logf("both stores hang")
	h.met["hang"] = true
	for _, site := range []topology.Site{topology.North, topology.South} {
		h.stores.of[site].Hangs = 1
		h.until(forever, h.stores.of[site].Calm)
	}
}

func (h *harrier) killOwner(n *machine) {
	h.met["kill"] = true
	h.restart(n)
}

// requireEndOrAlarm leaves the stores hanging. The operator does as the status says for a shard that has stopped, and the time then starts again.
// A shard that stays stopped has an alarm of its own.
func (h *harrier) requireEndOrAlarm() {
	inVain := func(r *replica) bool { return r.core().Status().ReconcilingInVain }
	hasNoOwner := func(s survey.Shard) bool { return s.Owner == "" }
	unreconciled := func(ref *referee) bool {
		return !slices.ContainsFunc(ref.leaders(), func(r *replica) bool {
			st := r.core().Status()
			return st.Applied >= ref.opening.Index && !st.Reconciling
		})
	}
	for steps, deadline := 0, h.now+alarmWithin; h.violation == nil; {
		h.runFor(obeyEvery)
		seen := h.operator.survey(h.where((*machine).up))
		switch diagnosis := seen.Diagnose(false); {
		case !slices.ContainsFunc(h.referees, unreconciled):
			return
		case slices.ContainsFunc(h.reconcilingOwners(), inVain):
			h.met["alarm"] = true
			return
		case len(seen.Waiting()) > 0 && h.onlyCopyRotted() && slices.Contains([]survey.Action{survey.Salvage, survey.Restore}, diagnosis.LastResort().Action):
			h.met["stopped by rot"] = true
			return
		case steps < mostLooks && h.operator.takeStep(seen, diagnosis.LastResort()):
			if steps, deadline = steps+1, h.now+alarmWithin; diagnosis.LastResort().Action == survey.Salvage {
				h.letOwnersStand()
			}
		case h.now > deadline && h.met["hang"] && slices.ContainsFunc(seen.Waiting(), hasNoOwner): // An index is being made again from evicted volumes.
			h.met["stopped by the stores"] = true
			return
		case h.now > deadline:
			h.fail("reconciling ends, or raises its alarm", "the status says: %v %v (%+v)", diagnosis.Happened, diagnosis.Do, seen.Waiting())
		}
	}
}
