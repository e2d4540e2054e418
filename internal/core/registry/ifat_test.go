package registry

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// A program that keeps making tokens must neither keep an operator's change out, nor let a stale one in.
func TestOnlyAChangeOfANodeOrRegionOutdatesAnAttempt(t *testing.T) {
	r := new(Registry)
	for position, kind := range []Kind{Noted, Noted, RegionReturned, Noted, Noted} {
		r = r.After(Entry{Stamp: Stamp{Position: uint64(position + 1)}, Changes: []Change{{Kind: kind, Region: topology.North}}})
	}
	for seen, want := range []bool{false, false, false, true, true, true, false} {
		if err := r.CheckIfAt(Change{IfAt: new(uint64(seen))}); (err == nil) != want {
			t.Errorf("an attempt that saw position %d got %v", seen, err)
		}
	}
}
