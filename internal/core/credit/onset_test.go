package credit

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// smallNode is what each of eight nodes answers, if all their writes are for one hot market.
const smallNode = 20_000

func TestNoWriteThatIsTakenAtTheStartOfASurgeIsLate(t *testing.T) {
	if knownissue.StillFails(t, "a-surge-begins-with-a-long-queue", "a write waited") {
		return
	}
	m := newModel(smallNode, 45*ms)
	if surge := m.run(2*time.Second, &sender{rate: 10 * smallNode, keepsToGrant: true}); surge.longest > inTime {
		t.Errorf("a write waited %v", surge.longest)
	}
}

func TestASurgeByOneTokenLeavesAnothersWritesInTimeOnASmallNode(t *testing.T) {
	if knownissue.StillFails(t, "a-surge-begins-with-a-long-queue", "were in time") {
		return
	}
	requireAQuarterInTimeBesideASurge(t, 0)
}

func TestASurgeByOneTokenLeavesAnothersWritesInTimeWhereTokensTakeTurns(t *testing.T) {
	requireAQuarterInTimeBesideASurge(t, 2)
}

func requireAQuarterInTimeBesideASurge(t *testing.T, turnsEvery int) {
	m := newModel(smallNode, 45*ms)
	m.turnsEvery = turnsEvery
	m.run(2*time.Second, &sender{rate: smallNode / 4})
	usual := &sender{rate: smallNode / 4, keepsToGrant: true}
	m.run(6*time.Second, &sender{rate: 3 * smallNode, token: 1}, usual)
	m.run(time.Second, new(sender))
	if usual.timely < usual.offered*99/100 {
		t.Errorf("%d of %d were in time", usual.timely, usual.offered)
	}
}

// besideACostlySurge returns the percentage in time of a token that sends half of the capacity, while another's surge costs a fifth of that.
func besideACostlySurge(turnsEvery int) int {
	m := newModel(smallNode, 45*ms)
	m.turnsEvery = turnsEvery
	m.run(2*time.Second, &sender{rate: smallNode / 2})
	m.capacity = smallNode * 4 / 5
	usual := &sender{rate: smallNode / 2, keepsToGrant: true}
	m.run(6*time.Second, &sender{rate: 3 * smallNode, token: 1}, usual)
	m.run(2*time.Second, new(sender))
	return 100 * usual.timely / usual.offered
}

func TestTurnsAloneWouldTakeALargeTokensShare(t *testing.T) {
	if always, byHalves := besideACostlySurge(1), besideACostlySurge(2); always > 30 || byHalves < 70 {
		t.Errorf("%d%% were in time with turns alone, and %d%% if every second write goes by age", always, byHalves)
	}
}

func TestACostlySurgeLeavesALargeTokensWritesInTime(t *testing.T) {
	if knownissue.StillFails(t, "an-overload-costs-capacity", "were in time") {
		return
	}
	if timely := besideACostlySurge(2); timely < 99 {
		t.Errorf("%d%% were in time", timely)
	}
}
