package node

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

var (
	longestID     = strings.Repeat("x", schema.MaxIDLength)
	longestMarket = "north." + strings.Repeat("x", schema.MaxNameLength)
	longestStops  = schema.StopsOf(slices.Repeat([]schema.Stop{{
		Version: math.MaxInt64, Status: schema.Suspended, RequestID: longestID, AskedBy: longestID, Since: math.MaxInt64, Until: math.MaxInt64, Raised: math.MaxInt64,
	}}, schema.MaxStops))
)

func longestRules() schema.Rules {
	var removed []uint32
	for i := range uint32(schema.MaxRemoved) {
		removed = append(removed, math.MaxUint32/schema.MaxRemoved*(i+1))
	}
	return schema.Rules{Selections: math.MaxUint32, Removed: schema.SelectionsOf(removed...), MinStake: math.MaxInt64, MaxStake: math.MaxInt64, MaxLiability: math.MaxInt64}
}

// longestReading has a page of amendments, which are the longest records, and a list. No real answer has both.
func longestReading(records, markets int) *call.Answer {
	amendment := schema.Record{
		Key: schema.Key{Market: longestMarket, RequestID: longestID}, Position: math.MaxInt64, Outcome: schema.Accepted, Status: schema.Open, Version: math.MaxInt64,
		Amends: schema.RuleSelections | schema.RuleRemoved | schema.RuleMinStake | schema.RuleMaxStake | schema.RuleMaxLiability, Rules: longestRules(),
	}
	amendment.AskedBy = longestID
	return &call.Answer{Reading: &call.Reading{ServedBy: n1, View: schema.View{
		Stops: longestStops, Rules: longestRules(),
		Records: slices.Repeat([]schema.Record{amendment}, records),
		Markets: slices.Repeat([]schema.Listed{{ID: longestMarket, Status: schema.Suspended, Version: math.MaxInt64, Rules: longestRules(), Stops: longestStops}}, markets),
		Halts:   slices.Repeat([]schema.HaltInForce{{ID: schema.HaltID(longestID), AskedBy: longestID, Since: math.MaxInt64}}, ledger.MaxHalts),
	}}}
}

// inFullPacket adds an item to a frame and a packet that are each as full as they can be and still take it, and returns the frame that arrives.
func inFullPacket(t *testing.T, add func(*Outbox)) (arrived *Frame) {
	t.Helper()
	o := newOutbox()
	echo := append([]byte{itemEcho, 100}, make([]byte, 100)...)
	filler := slices.Repeat(echo, (fullPayload-64)/len(echo))
	o.addFrame(s1, peers.Envelope{Channel: Live}, filler)
	o.frames.withRoom(s1, Live).bytes = slices.Clone(filler)
	add(o)
	o.frames.drain(Live, 0, func(frame *payload) { o.addFrame(s1, peers.Envelope{Channel: Live}, frame.bytes) })
	o.packets.drain(Live, 0, func(packet *payload) {
		p, err := DecodePacket(Sender{Node: n1}, s1, slices.Clone(packet.bytes))
		if err != nil || len(p.Frames) != 2 || len(packet.bytes) > protocol.MaxPacket {
			t.Fatalf("a packet of %d bytes has %d frames (%v)", len(packet.bytes), len(p.Frames), err)
		}
		arrived = p.Frames[1]
	})
	return arrived
}

func TestTheLongestAnswerThatAGatewayAsksForArrivesWhole(t *testing.T) {
	f := inFullPacket(t, func(o *Outbox) { o.addAnswer(s1, 7, longestReading(schema.MaxPage, schema.SafeList)) })
	if a := f.Answers[0].Answer; a.Code != call.OK || len(a.Reading.Records) != schema.MaxPage || len(a.Reading.Markets) != schema.SafeList {
		t.Errorf("got %v: %s", a.Code, a.Detail)
	}
}

// A node of protocol 14 asks for lists of up to MaxList.
func TestAnAnswerOfAnySizeArrivesOrIsAnErrorForItsCaller(t *testing.T) {
	refused := 0
	for markets := 0; markets <= schema.MaxList; markets += 128 {
		f := inFullPacket(t, func(o *Outbox) { o.addAnswer(s1, 7, longestReading(0, markets)) })
		switch a := f.Answers[0]; {
		case a.Tag == 7 && a.Answer.Detail == answerTooLarge.Detail:
			refused++
		case a.Tag != 7 || len(a.Answer.Reading.Markets) != markets:
			t.Errorf("a list of %d markets arrives as %d", markets, len(a.Answer.Reading.Markets))
		}
	}
	if refused == 0 {
		t.Error("no answer was too large")
	}
}

func TestTheLongestForwardFitsAPacket(t *testing.T) {
	for _, req := range []schema.Request{
		{Op: schema.Amend, Key: schema.Key{Market: longestMarket, RequestID: longestID}, MarketVersion: math.MaxInt64, Amends: schema.RuleRemoved, Rules: schema.Rules{Removed: longestRules().Removed}},
		{Op: schema.SetStatus, Key: schema.Key{Market: schema.NotesMarket, RequestID: longestID}, Status: schema.Suspended, Note: strings.Repeat("x", schema.MaxNote)},
	} {
		var sorter call.Sorter
		for range message.MaxForward {
			sorter.Add(call.Label{}, &call.Call{Request: req})
		}
		f := inFullPacket(t, func(o *Outbox) {
			o.addMessage(&shard.Message{Shard: topology.Shard(topology.North, 0), To: s1, Body: &shard.Forward{Slabs: sorter.Take()}}, false)
		})
		if n := f.Messages[0].Body.(*shard.Forward).Len(); n != message.MaxForward {
			t.Errorf("%d of %v arrive", n, req.Op.Name())
		}
	}
}
