package credit

import (
	"testing"
	"time"
)

func TestATokenKeepsItsUsualPartOfANodeInAnothersSurge(t *testing.T) {
	m := newModel(50_000, 45*ms)
	usual := &sender{rate: 40_000, hot: true, keepsToGrant: true}
	flood := &sender{rate: 300_000, token: 1, keepsToGrant: true}
	m.run(5*time.Second, usual)
	m.run(10*time.Second, flood, usual)
	if usual.refused > usual.offered/100 || usual.longest > inTime || flood.timely < 50_000 {
		t.Errorf("the usual token has %+v, and the flood %+v", *usual, *flood)
	}
}

func TestTheUsualTokensOwnSurgeLeavesRoomForANewOne(t *testing.T) {
	m := newModel(50_000, 45*ms)
	m.run(5*time.Second, &sender{rate: 20_000})
	newcomer := &sender{rate: 15_000, token: 1, keepsToGrant: true}
	m.run(10*time.Second, &sender{rate: 300_000, keepsToGrant: true}, newcomer)
	if newcomer.refused > newcomer.offered/100 || newcomer.longest > inTime {
		t.Errorf("the newcomer has %+v", *newcomer)
	}
}

func TestAHabitIsForgotten(t *testing.T) {
	m := newModel(50_000, 45*ms)
	m.run(2*time.Second, &sender{rate: 1000})
	if m.run(4*habitPeriod, new(sender)); len(m.habits.byToken) > 0 {
		t.Errorf("the habits are %+v", m.habits)
	}
}
