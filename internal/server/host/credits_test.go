package host

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/storage/index"
)

func TestAFloodIsRefusedBeforeAnyTurnAndKeepsOutNothingElse(t *testing.T) {
	const flood, largestMessage = 20_000, 10_000
	north := newDiskCluster(t, 1, index.Tuning{}).nodes[0]
	north.accept(creationOf("north.derby"))
	north.accept(creationOf("north.oaks"))

	answers, calls := answerBook{}, make([]call.Call, flood)
	for i := range calls {
		calls[i] = call.Call{Request: betOn("north.derby", i), Ticket: call.Ticket{Caller: answers, Tag: uint64(i)}}
	}
	north.Submit(calls)
	if held := north.Credits().Held; held < largestMessage || held == flood || held+len(answers) != flood {
		t.Fatalf("%d hold a credit, and %d were refused", held, len(answers))
	}
	if last := answers[flood-1]; last.Code != call.Overloaded || last.RetryAfter == 0 {
		t.Errorf("the last got %+v", last)
	}

	resolve := schema.Request{Op: schema.Resolve, Key: betOn("north.derby", "in-doubt").Key}
	for i, a := range north.ask(betOn("north.oaks", 1), resolve, suspensionOf("north.derby", "goal")) {
		if a.Code != call.OK {
			t.Errorf("request %d got %+v", i, a)
		}
	}
	north.accept(betOn("north.oaks", 2))
	if u := north.Credits(); len(answers) != flood || u.Held+u.Parked != 0 {
		t.Errorf("%d were answered, and the node is left with %+v", len(answers), u)
	}
}
