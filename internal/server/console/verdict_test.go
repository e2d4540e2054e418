package console

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

func TestVerdicts(t *testing.T) {
	loseNorth := func(w *world) { w.kill("north"); w.owners["north/0"], w.standIn = "south-2", true }
	for _, c := range []struct {
		trouble func(*world)
		want    string
	}{
		{func(*world) {}, "well | All is well | Yes, and betting goes on | Nothing"},
		{loseNorth, "warning | North is lost | Yes, and betting goes on | Bring North back"},
		{
			func(w *world) { w.kill("north"); w.owners["north/0"], w.silence = "", time.Second },
			"warning | North is lost | Yes | Bring North back",
		},
		{
			func(w *world) { w.kill("north"); w.owners["north/0"] = "" },
			"alarm | North is lost | Yes, but 1 of 2 shards take no new ones | Bring North back now",
		},
		{func(w *world) { loseNorth(w); w.spent = 50 }, "alarm | North is lost | Yes, and betting goes on | Bring North back"},
		{func(w *world) { loseNorth(w); w.lostData = []string{"south-1"}; w.owners["south/0"] = "south-2" }, "alarm | North is lost | Not certain | Bring North back"},
		{func(w *world) { w.lostData = []string{"north-2"} }, "mending | north-2 is catching up | Yes, and betting goes on | Wait"},
		{func(w *world) { w.lostData = []string{"north-2", "south-2"} }, "alarm | north-2 and south-2 are catching up | Not certain | Wait"},
		{func(w *world) { w.full = "north-2" }, "alarm | The disk of north-2 is full | Yes, and betting goes on | Make room on north-2"},
		{func(w *world) { w.disputed = "north-1" }, "alarm | The clocks disagree | Yes, but some bets with a deadline wait | Check the time on every node"},
		{func(w *world) { loseNorth(w); w.disputed = "south-1" }, "alarm | North is lost | Yes, but some bets with a deadline wait | Check the time on every node"},
		{func(w *world) { w.slowDisk = "north-2" }, "warning | north-2 has a slow disk | Yes, and betting goes on | Look at the disk of north-2"},
		{func(w *world) { w.detour = true }, "warning | The link from North to South is thin | Yes, and betting goes on | Look for loss or a full link"},
		{func(w *world) { w.cut("north", "south"); w.detour = true }, "warning | The link from North to South is down | Yes, and betting goes on | Mend the link"},
		{
			func(w *world) { w.lostData, w.takeover = []string{"south-2"}, time.Minute },
			"warning | south-2 is catching up | Yes, and betting goes on | Stop nothing in North",
		},
		{func(w *world) { w.kill("witness") }, "warning | The witness is lost | Yes, and betting goes on | Bring the witness back"},
		{func(w *world) { w.kill("north-2") }, "warning | north-2 is silent | Yes, and betting goes on | Bring north-2 back"},
		{func(w *world) { w.cut("north", "south") }, "warning | The link from North to South is down | Yes, and betting goes on | Mend the link"},
		{func(w *world) { w.deafen("north", "south") }, "warning | The link from North to South is partly down | Yes, and betting goes on | Mend the link"},
		{
			func(w *world) { w.cut("south", "north"); w.cut("south", "witness") },
			"blind | south-1 is cut off | Cannot tell from here | Open the console at another site",
		},
		{func(w *world) { w.owners["north/0"] = "" }, "alarm | 1 shard stopped | Yes, but 1 of 2 shards take no new ones | See what they wait for"},
		{func(w *world) { w.owners["north/0"] = "south-1" }, "mending | Shards are going home | Yes, and betting goes on | Wait"},
		{func(w *world) { w.emptied = "north" }, "mending | North is being emptied | Yes, and betting goes on | Wait"},
		{
			func(w *world) { w.emptied, w.owners["north/0"] = "north", "south-1" },
			"mending | North is emptied | Yes, and betting goes on | Return North after the work",
		},
		{func(w *world) { w.draining = "north-2" }, "mending | north-2 is draining | Yes, and betting goes on | Wait"},
	} {
		w := newWorld()
		c.trouble(w)
		v := compose(time.Now(), w.seenFrom("south-1"), nil).Verdict
		if got := strings.Join([]string{string(v.Level), v.Happened.Short, v.Bets.Short, v.Do.Short}, " | "); got != c.want {
			t.Errorf("got  %s\nwant %s", got, c.want)
		}
	}
}

func TestATakeoverIsMentionedOnlyIfItIsLongAndCouldHappen(t *testing.T) {
	for _, c := range []struct {
		takeover  time.Duration
		southDead bool
		want      string
	}{
		{700 * time.Millisecond, false, ""},
		{4200 * time.Millisecond, false, " north failed now, south would need about 4s to take over."},
		{time.Minute, true, ""},
	} {
		w := newWorld()
		if w.takeover = c.takeover; c.southDead {
			w.kill("south")
		}
		if _, got, _ := strings.Cut(compose(time.Now(), w.seenFrom("north-1"), nil).Verdict.Happened.Detail, " If"); got != c.want {
			t.Errorf("%+v: got %q", c, got)
		}
	}
}

func TestAHandoverExcusesAWaitingShardOnlyForAMoment(t *testing.T) {
	w, now := newWorld(), time.Now()
	w.owners["north/0"] = ""
	for ago, want := range map[time.Duration]level{time.Second: mending, moveTime: alarm} {
		diaries := map[topology.NodeID]*diary{idOf("north-1"): {Events: []event{
			{At: now.Add(-ago), Kind: shard.EventHandedOver, Shard: topology.Shard(topology.North, 0), Detail: "to north-2"},
		}}}
		if v := compose(now, w.seenFrom("south-1"), diaries).Verdict; v.Level != want {
			t.Errorf("%v after the handover: got %+v, want %s", ago, v, want)
		}
	}
}

func TestANodeThatKeepsRestartingExcusesNothing(t *testing.T) {
	w, now, d := newWorld(), time.Now(), new(diary)
	w.owners["north/0"] = ""
	for i, want := range []level{mending, mending, alarm} {
		d.Events = append(d.Events, event{At: now.Add(-2 * time.Second * time.Duration(i)), Kind: eventSilent, Detail: "north-1"})
		if v := compose(now, w.seenFrom("south-1"), map[topology.NodeID]*diary{idOf("south-1"): d}).Verdict; v.Level != want {
			t.Errorf("after %d losses: got %+v, want %s", i+1, v, want)
		}
	}
}

func TestARegionThatIsHeardIsNotLost(t *testing.T) {
	w := newWorld()
	statuses := []*pb.GetStatusResponse{w.status("south-1"), w.status("south-2"), w.status("witness-1")}
	if v := compose(time.Now(), statuses, nil).Verdict; v.Happened.Short != "north-1 and north-2 did not answer in time" {
		t.Errorf("got %+v", v)
	}
}

func TestTheTimelineFoldsWhatHappensToManyShards(t *testing.T) {
	diaries := map[topology.NodeID]*diary{idOf("north-1"): {}, idOf("south-1"): {}, idOf("south-2"): {}}
	for n := range 24 {
		write := func(second int, node string, kind shard.EventKind, detail string) {
			at, d := time.Unix(int64(second), int64(n)*int64(100*time.Millisecond)), diaries[idOf(node)]
			d.Events = append(d.Events, event{At: at, Kind: kind, Shard: topology.Shard(topology.North, n), Detail: detail})
		}
		south := fmt.Sprint("south-", 1+n%2)
		write(10, south, shard.EventServing, "")
		write(11, south, shard.EventStandIn, "")
		write(60, south, shard.EventStandInOver, "")
		write(70, south, shard.EventHandedOver, "to north-1")
		write(71, "north-1", shard.EventServing, "")
		for _, second := range []int{80, 100} {
			write(second, "north-1", shard.EventStandIn, "")
			write(second+1, "north-1", shard.EventStandInOver, "")
		}
	}
	got := "\n"
	for _, l := range fold(merged(diaries)) {
		got += fmt.Sprintf("%d %s (%s)\n", l.At.Unix(), l.Text, l.Detail)
	}
	want := `
80 The witness stood in briefly for South (on 24 shards)
70 South handed 24 shards to North (now on north-1)
60 The witness ceased to stand in for North (on 24 shards)
11 The witness began to stand in for North (on 24 shards)
10 South took over 24 of North's shards (on south-1 and south-2)
`
	if got != want {
		t.Errorf("got%swant%s", got, want)
	}
}
