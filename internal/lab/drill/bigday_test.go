package drill

import (
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/load"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

func newBigDay(t *testing.T, length time.Duration, scale float64) (Scenario, *load.BigDay) {
	t.Helper()
	s, err := Builtin(bigDayName, Plan{Scale: scale, Region: "north", Duration: length})
	if err != nil {
		t.Fatal(err)
	}
	return s, s.Source.(*load.BigDay)
}

func TestTheBigDayLosesEachRegionWhileItHasTheHotMarket(t *testing.T) {
	for length := 10 * time.Second; length < 10*time.Minute; length += 7 * time.Second {
		s, day := newBigDay(t, length, 0.001)
		steps := s.Faults(Layout{})
		kill, back, wipe, rebuilt := steps[0], steps[1], steps[2], steps[3]
		if day.InBurst(kill.At, back.At) || !day.InBurst(wipe.At, wipe.At+1) || wipe.At <= back.At || rebuilt.At >= length || kill.Target == wipe.Target {
			t.Errorf("in %v: %+v", length, steps)
		}
		for _, loss := range []Step{kill, wipe} {
			if hot := day.HotMarkets()[loss.At/day.Round()]; !strings.HasPrefix(hot, loss.Target) {
				t.Errorf("in %v, %s is hot at %+v", length, hot, loss)
			}
		}
	}
}

func TestTheBigDaysVerdictNamesEachLimit(t *testing.T) {
	const second = time.Second
	for _, c := range []struct {
		name      string
		op        history.Op
		due, took time.Duration
		wipeLate  time.Duration
		want      string // How the one miss begins, if there is one.
	}{
		{name: "calm", due: 2 * second, took: 140 * ms},
		{name: "slow in the calm", due: 2 * second, took: 160 * ms, want: "150 ms: with no burst"},
		{name: "a burst", due: 22 * second, took: 240 * ms},
		{name: "slow in a burst", due: 22 * second, took: 260 * ms, want: "250 ms: with a burst"},
		{name: "a rebuild", due: 95 * second, took: 240 * ms},
		{name: "slow after the rebuild", due: 105 * second, took: 240 * ms, want: "150 ms"},
		{name: "a loss", due: 32_400 * ms, took: 390 * ms},
		{name: "slow in a loss", due: 33 * second, took: 410 * ms, want: "400 ms: around the loss of north"},
		{name: "a loss in a burst", due: 83 * second, took: 990 * ms},
		{name: "slow in a loss in a burst", due: 83 * second, took: 1010 * ms, want: "1 s: around the loss"},
		{name: "a loss that missed its burst", wipeLate: 3 * second, want: "1 s: north was not lost in a burst"},
		{name: "a close", op: history.Close, due: 25 * second, took: 390 * ms},
		{name: "a slow close", op: history.Close, due: 25 * second, took: 410 * ms, want: "400 ms: the close"},
	} {
		s := newStory()
		_, s.day = newBigDay(t, 0, 0.001)
		s.act(32_500*ms, "kill")
		s.act(42_500*ms, "start")
		s.act(82_500*ms+c.wipeLate, "wipe")
		s.act(92_500*ms, "start")
		s.reigns["north/0"] = append(s.reigns["north/0"], reign{2, "south-1", 33 * second}, reign{3, "north-1", 86 * second})
		for due := time.Duration(0); due < 2*time.Minute; due += second {
			s.bet("south.derby", 1, due, 40*ms)
		}
		s.bet("north.final", 1, c.due, c.took, func(e *history.Entry) {
			if c.op == history.Close {
				e.Op, e.Record.DecidedAt = c.op, e.Record.DecidedAt+c.took.Microseconds()
			}
		})
		s.rebuilds = []span{{92_500 * ms, 97_500 * ms}}
		r := &Report{Strict: true}
		measure(s.evidence).fill(r)
		missed := strings.Join(r.Missed, "\n")
		if wantsMiss := c.want != ""; len(r.Missed) > 1 || !strings.HasPrefix(missed, c.want) || (r.Err() != nil) != wantsMiss {
			t.Errorf("%s: missed %q, want %q", c.name, missed, c.want)
		}
		if r.Strict = false; r.Err() != nil {
			t.Errorf("%s: without --strict: %v", c.name, r.Err())
		}
	}
}

func TestASmallBigDayOnRealProcesses(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs eleven nodes for 20 s")
	}
	scenario, _ := newBigDay(t, 16*time.Second, 0.005)
	cluster := rig.Defaults()
	cluster.Binary, cluster.Dir, cluster.Port = harness.Binary(t), t.TempDir(), 0
	cluster.Nodes, cluster.Witnesses, cluster.Shards = 0, 0, 2
	r, err := Run(t.Context(), Options{Rig: cluster, Scenario: scenario, Out: t.Output()})
	if err != nil {
		t.Fatal(err)
	}
	r.Print(t.Output())
	if r.Err() != nil || r.Unanswered > 0 || len(r.Audit.Audited) != 2 {
		t.Error("want every request answered and audited in both regions, and no failure")
	}
	if r.Accepted == 0 || r.Reads == nil || r.Retries == nil || r.Day.Created == 0 || len(r.Day.HotCloses) != 4 {
		t.Error("a part of the day's traffic is missing")
	}
	if len(r.Faults) != 2 || r.Vote == nil || r.Redundancy == nil {
		t.Fatal("want two losses, and the second made good")
	}
	if took := r.Day.Rebuilds; len(took) != 1 || max(took[0]-*r.Redundancy, *r.Redundancy-took[0]) > 0.1 {
		t.Errorf("a rebuild's looser limit held for %v s, and the rebuild took %v", took, *r.Redundancy)
	}
}

func TestALimitIsSpeltWithNoStrayDigits(t *testing.T) {
	for limit, want := range map[time.Duration]string{400 * time.Millisecond: "400 ms", 1840 * time.Millisecond: "1.84 s", 10 * time.Second: "10 s"} {
		if got := spell(limit); got != want {
			t.Errorf("%v is spelt %q, want %q", limit, got, want)
		}
	}
}

func TestOneBurstHasNoOtherAndNoFault(t *testing.T) {
	const at, lasts, length = 7 * time.Second, 5 * time.Second, 100 * time.Second
	s, err := Builtin(oneBurstName, Plan{Scale: 0.001, Region: "north", Duration: length, FaultAt: at, Outage: lasts})
	if err != nil {
		t.Fatal(err)
	}
	day := s.Source.(*load.BigDay)
	for second := time.Duration(0); second < length; second += time.Second {
		if want := second >= at && second < at+lasts; day.InBurst(second, second+time.Second) != want {
			t.Errorf("is %v in a burst? Want %t", second, want)
		}
	}
	if s.Faults != nil {
		t.Error("it has faults")
	}
}
