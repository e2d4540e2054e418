package registry

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

var (
	south1, witness1 = topology.Node(topology.South, 1), topology.Node(topology.Witness, 1)

	week = Safeguards{CoolingOff: 7 * 24 * time.Hour}
	lax  = Safeguards{CoolingOff: time.Second, PlainAccounts: PlainAlways}
)

func withSafeguards(s Safeguards) *Registry {
	r := Founding("c", []topology.NodeID{north1, south1, witness1})
	r.Protocol, r.Safeguards = SafeguardsSince, s
	return r
}

// settle has the running nodes, which have these files, record all that they would.
func settle(t *testing.T, r *Registry, files map[topology.NodeID]Safeguards) *Registry {
	t.Helper()
	for range 10 {
		before := r
		for id, file := range files {
			if c, due := r.SafeguardsDue(id, file); due {
				if err := r.Check(c, Shape{}); err != nil || c.OutdatesAttempts() {
					t.Fatalf("%+v: %v", c, err)
				}
				r = amend(t, r, r, c)
			}
		}
		if r == before {
			return r
		}
	}
	t.Fatal("the nodes never stop changing the registry")
	return nil
}

func TestSafeguardsChangeOnlyWhenEveryNodeAsksForTheSame(t *testing.T) {
	type files = map[topology.NodeID]Safeguards
	var none Safeguards
	strict := week.Or(defaultSafeguards)
	for name, c := range map[string]struct {
		before Safeguards
		files  files
		want   Safeguards
	}{
		"one region's slip":        {strict, files{north1: week, south1: lax}, strict},
		"the other region is dead": {strict, files{south1: lax}, strict},
		"two different slips":      {strict, files{north1: defaultSafeguards, south1: lax}, strict},
		"files that say nothing":   {lax, files{north1: none, south1: none}, lax},
		"all ask":                  {strict, files{north1: lax, south1: lax, witness1: week}, lax},
		"all ask for one setting":  {lax, files{north1: week, south1: week}, week.Or(lax)},
		"one setting is disputed":  {defaultSafeguards, files{north1: week, south1: week.Or(lax)}, strict},
		"an upgrade":               {none, files{north1: lax, south1: lax}, lax},
		"one with no settings":     {none, files{north1: none, south1: none}, defaultSafeguards},
		"one whose files differ":   {none, files{north1: week, south1: lax}, strict},
	} {
		r := settle(t, withSafeguards(c.before), c.files)
		for id, file := range c.files {
			if got := r.SafeguardsFor(file); got != c.want {
				t.Errorf("%s: %v goes by %v, and should go by %v", name, id, got, c.want)
			}
		}
		if got := r.Successor(Token{}).Safeguards; got != c.want {
			t.Errorf("%s: a salvage would leave %v", name, got)
		}
	}
}

func TestASlipThatWasTakenBackAgreesToNothing(t *testing.T) {
	r := settle(t, withSafeguards(defaultSafeguards), map[topology.NodeID]Safeguards{south1: lax})
	r = settle(t, r, map[topology.NodeID]Safeguards{south1: {}})
	if r = settle(t, r, map[topology.NodeID]Safeguards{north1: lax}); r.Safeguards != defaultSafeguards {
		t.Errorf("got %v", r.Safeguards)
	}
	if r.Check(Change{Kind: SafeguardsSet, Safeguards: lax}, Shape{}) == nil {
		t.Error("a node with a stale registry could set them")
	}
}

func TestANodeGoesByItsFileUntilProtocol15(t *testing.T) {
	r := withSafeguards(Safeguards{})
	r.Protocol--
	if _, due := r.SafeguardsDue(north1, lax); due || r.SafeguardsFor(lax) != lax {
		t.Errorf("a change is due: %t, and it goes by %v", due, r.SafeguardsFor(lax))
	}
}

func TestEachGenerationLogsOnceACoolingOffThatARestoreWouldNotAssume(t *testing.T) {
	for first, changes := range map[Safeguards]uint64{defaultSafeguards: 0, lax: 1, week.Or(defaultSafeguards): 1} {
		r := withSafeguards(first)
		for range 2 {
			settled := settle(t, r, map[topology.NodeID]Safeguards{north1: first, south1: {}})
			if got := settled.Position - r.Position; got != changes || settled.Safeguards != first {
				t.Errorf("%v became %v, in %d changes", first, settled.Safeguards, got)
			}
			r = settled.Successor(Token{})
		}
	}
}
