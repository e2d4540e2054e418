package client

import (
	"errors"
	"testing"
)

func TestAReopenByPrefixDoesNotGuessThePrefixOfASuspensionFromBeforeTheUpgrade(t *testing.T) {
	old, own := &Suspension{Blanket: true}, &Suspension{Blanket: true, AskedBy: "desk", RequestId: blanketTagStart + "1"}
	check := func(inForce ...*Suspension) error {
		return checkOneMaker([]*Market{{Suspensions: inForce}}, func(*Suspension) bool { return true })
	}
	if err := check(old, own); !errors.Is(err, ErrConflict) {
		t.Errorf("beside one of its own, it got %v", err)
	}
	if err := errors.Join(check(old, old), check(own, own)); err != nil {
		t.Errorf("with only one sort, it got %v", err)
	}
}
