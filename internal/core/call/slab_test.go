package call

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// betCall returns the n'th of a series of calls, whose requests differ in length.
func betCall(n int) Call {
	key := schema.Key{Market: "north.final", Account: "ana", RequestID: fmt.Sprint("b", n*n)}
	bet := schema.Bet{Selection: 1, Side: schema.Back, Price: 200, Stake: int64(1 + n)}
	return Call{Request: schema.Request{Op: schema.Place, Key: key, Bet: bet}, Ticket: Ticket{Tag: uint64(n)}}
}

func callsOf(s *Slab) (calls []Call) {
	for ref := range s.All() {
		var c Call
		ref.Read(&c)
		calls = append(calls, c)
	}
	return calls
}

type nobody struct{}

func (nobody) Answer(uint64, *Answer) {}

func TestASlabGivesBackItsCallsInOrder(t *testing.T) {
	s := &Slab{Label: Label{Token: 7, Doubted: true}}
	var want []Call
	for n := range 20 {
		c := betCall(n)
		c.Caller, c.Token, c.Doubted = nobody{}, 7, true
		c.Progress = Progress{Deadline: 5, OtherTerms: n%2 == 0, AskedOwner: n%3 == 0, Credited: n%5 == 0}
		s.Add(&c)
		want = append(want, c)
	}
	if got := callsOf(s); !slices.Equal(got, want) || s.Len() != len(want) {
		t.Errorf("got  %+v\nwant %+v", got, want)
	}
	for i := range want {
		if got := s.At(i).Ticket(); got != want[i].Ticket {
			t.Errorf("call %d has the ticket %+v", i, got)
		}
	}
}

// Scratch space is used again and again. A ticket left in it would send an answer to the wrong caller.
func TestACallThatWaitsElsewhereIsReadWithNoTicket(t *testing.T) {
	var s Slab
	sent := betCall(1)
	s.AddRequest(&sent.Request)
	scratch := Call{Ticket: Ticket{Caller: nobody{}, Tag: 9}, Progress: Progress{Deadline: 5, Credited: true}, Token: 7, Doubted: true}
	scratch.Request = schema.Request{Op: schema.Read, Limit: 5, Local: true, Bearer: 3}
	if s.At(0).Read(&scratch); scratch != (Call{Request: sent.Request}) {
		t.Errorf("got %+v", scratch)
	}
}

func TestRequestsArePassedOnAsBytes(t *testing.T) {
	var first, second Slab
	data, starts := []byte("header"), []uint32(nil)
	for n := range 20 {
		c := betCall(n)
		first.AddRequest(&c.Request)
		data, starts = schema.AppendRequest(data, &c.Request), append(starts, uint32(len(data)))
	}
	for ref := range first.All() {
		second.addEncoded(ref.Encoded())
	}
	for name, s := range map[string]*Slab{"copied": &second, "laid over a packet": Over(Label{}, data, starts)} {
		if !bytes.Equal(s.Encoded(), data[len("header"):]) || !slices.Equal(callsOf(s), callsOf(&first)) {
			t.Errorf("%s, they are %+v", name, callsOf(s))
		}
	}
}

// Several slabs lie over one packet, and share its list of starts.
func TestAddingToASlabOverAPacketLeavesThePacketAlone(t *testing.T) {
	first, second := betCall(1), betCall(2)
	data := schema.AppendRequest(nil, &first.Request)
	end := len(data)
	data, starts := schema.AppendRequest(data, &second.Request), []uint32{0, uint32(end)}
	next, other := Over(Label{}, data, starts[1:]), betCall(3)
	Over(Label{}, data[:end], starts[:1]).AddRequest(&other.Request)
	if got := callsOf(next); len(got) != 1 || got[0].Request != second.Request {
		t.Errorf("the next slab has %+v", got)
	}
}

func TestARefAndItsStringsOutlastTheGrowthOfTheirSlab(t *testing.T) {
	var s Slab
	var early, late Call
	want := betCall(0)
	s.Add(&want)
	ref := s.At(0)
	ref.Read(&early)
	for n := 1; n < MaxSlab; n++ {
		s.Add(new(betCall(n)))
	}
	ref.Read(&late)
	if early != want || late != want || !bytes.Equal(ref.Encoded(), schema.AppendRequest(nil, &want.Request)) {
		t.Errorf("before, it read %+v, and after, %+v", early, late)
	}
}
