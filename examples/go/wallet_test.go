package main

import (
	"testing"

	"github.com/kestrel-odds/homeward/client"
)

// docs/integrating.md says to draw the request id when the slip is shown, "so that both clicks
// are one bet". Each click then takes the four steps with the same key, and Homeward answers
// both with the one record. The wallet must take its liability once.
func TestADoubleClickIsChargedOnce(t *testing.T) {
	const stake = 1000
	key := client.Key{Market: "north.final", Account: "ana", RequestID: "slip-1"}
	reserve := func(w *wallet) { w.reserve(key, stake) }
	settle := func(w *wallet) { w.settle(key, "accepted", stake) }
	for name, steps := range map[string][]func(*wallet){
		"after the first has been answered": {reserve, settle, reserve, settle},
		"while the first is on its way":     {reserve, reserve, settle, settle},
	} {
		t.Run(name, func(t *testing.T) {
			w := &wallet{available: funds, holds: map[client.Key]int64{}}
			for _, step := range steps {
				step(w)
			}
			if w.available != funds-stake || w.staked != stake || len(w.holds) != 0 {
				t.Errorf("the ledger has one bet of %d, and of %d the wallet has available=%d staked=%d holds=%v", stake, funds, w.available, w.staked, w.holds)
			}
		})
	}
}
