package host

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/storage/index"
)

func TestAFloodWaitsOrIsRefusedBeforeAnyTurnAndKeepsOutNothingElse(t *testing.T) {
	const flood, largestMessage = 60_000, 10_000
	north := newDiskCluster(t, 1, index.Tuning{}).nodes[0]
	north.accept(creationOf("north.derby"))
	north.accept(creationOf("north.oaks"))

	answers, calls := answerBook{}, make([]call.Call, largestMessage)
	for first := 0; first < flood; first += len(calls) {
		for i := range calls {
			calls[i] = call.Call{Request: betOn("north.derby", first+i), Ticket: call.Ticket{Caller: answers, Tag: uint64(first + i)}}
		}
		if north.Submit(calls) == nil {
			t.Fatal("the flood's reader may go on without a turn")
		}
	}
	if waiting := north.Line().Waiting; waiting < largestMessage || waiting == flood || waiting+len(answers) != flood {
		t.Fatalf("%d wait in the line, and %d were refused", waiting, len(answers))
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
	if north.Line().Waiting == 0 {
		t.Error("they were answered only after the flood")
	}
	for i := 2; len(answers) < flood && i < 100; i++ {
		north.accept(betOn("north.oaks", i))
	}
	if u := north.Line(); len(answers) != flood || u.Waiting+u.Sent != 0 {
		t.Errorf("%d were answered, and the node is left with %+v", len(answers), u)
	}
}

func TestOnlyTheTokenThatIsRefusedWaitsForATurn(t *testing.T) {
	north := newDiskCluster(t, 1, index.Tuning{}).nodes[0]
	answers := answerBook{}
	submit := func(token uint16) (mustWait bool) {
		return north.Submit([]call.Call{{Request: betOn("north.derby", 1), Token: token, Ticket: call.Ticket{Caller: answers}}}) != nil
	}
	for len(answers) == 0 {
		submit(1)
	}
	north.inbox.readers.turn()
	refusals := 1
	for ; !submit(1); refusals++ {
	}
	if mustWait := submit(2); refusals != refusalsPerTurn || mustWait {
		t.Errorf("a token must wait after %d refusals; another token too: %v", refusals, mustWait)
	}
}
