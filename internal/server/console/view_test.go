package console

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/survey"
	"github.com/kestrel-odds/homeward/internal/survey/surveytest"
)

func TestOnlyTheConsoleCanBeBlind(t *testing.T) {
	w := surveytest.New()
	w.Cut("south", "north")
	w.Cut("south", "witness")
	if v := compose(time.Now(), w.SeenFrom("south-1"), nil).Verdict; v.Level != blind || v.Happened.Short != "south-1 is cut off" {
		t.Errorf("got %+v", v)
	}
}

func TestARegionsLossExcusesItsShardsOnlyForAMoment(t *testing.T) {
	w := surveytest.New()
	w.Kill("north")
	w.Owners["north/0"] = ""
	for silence, want := range map[time.Duration]survey.Level{time.Second: survey.Warning, moveTime: survey.Alarm} {
		w.Silence = silence
		if v := compose(time.Now(), w.SeenFrom("south-1"), nil).Verdict; v.Level != want {
			t.Errorf("after %v: got %+v, want %s", silence, v, want)
		}
	}
}

func TestAHandoverExcusesAWaitingShardOnlyForAMoment(t *testing.T) {
	w, now := surveytest.New(), time.Now()
	w.Owners["north/0"] = ""
	for ago, want := range map[time.Duration]survey.Level{time.Second: survey.Mending, moveTime: survey.Alarm} {
		diaries := map[topology.NodeID]*diary{idOf("north-1"): {Events: []event{
			{At: now.Add(-ago), Kind: shard.EventHandedOver, Shard: topology.Shard(topology.North, 0), Detail: "to north-2"},
		}}}
		if v := compose(now, w.SeenFrom("south-1"), diaries).Verdict; v.Level != want {
			t.Errorf("%v after the handover: got %+v, want %s", ago, v, want)
		}
	}
}

func TestANodeThatKeepsRestartingExcusesNothing(t *testing.T) {
	w, now, d := surveytest.New(), time.Now(), new(diary)
	w.Owners["north/0"] = ""
	for i, want := range []survey.Level{survey.Mending, survey.Mending, survey.Alarm} {
		d.Events = append(d.Events, event{At: now.Add(-2 * time.Second * time.Duration(i)), Kind: eventSilent, Detail: "north-1"})
		if v := compose(now, w.SeenFrom("south-1"), map[topology.NodeID]*diary{idOf("south-1"): d}).Verdict; v.Level != want {
			t.Errorf("after %d losses: got %+v, want %s", i+1, v, want)
		}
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

func TestThePageGetsNoEpochAsANumber(t *testing.T) {
	const epoch = 1<<53 + 1
	statuses := surveytest.New().SeenFrom("south-1")
	for _, status := range statuses {
		for _, r := range status.Replicas {
			r.Epoch = epoch
			r.Grant = &pb.Grant{Epoch: epoch}
		}
	}
	v := compose(time.Now(), statuses, nil)
	for _, part := range []any{v.Shards, v.Grants} {
		if encoded, _ := json.Marshal(part); !strings.Contains(string(encoded), fmt.Sprintf(`"epoch":"%d"`, epoch)) {
			t.Errorf("JavaScript would round an epoch of %s", encoded)
		}
	}
}

// South hears North, which does not hear it, and so gives no status.
func TestANodeThatIsHeardAndDoesNotAnswerIsNoSignThatBetsGoOn(t *testing.T) {
	for owner, want := range map[string]survey.Level{"": survey.Alarm, "north-1": blind} {
		w := surveytest.New()
		w.Silence, w.Owners["north/0"] = 0, owner
		statuses := []*pb.GetStatusResponse{w.Status("south-1"), w.Status("south-2")}
		if v := compose(time.Now(), statuses, nil).Verdict; v.Level != want {
			t.Errorf("with the owner %q, it is %s: %v", owner, v.Level, v.Bets)
		}
	}
}
