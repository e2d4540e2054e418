package gateway

import (
	"errors"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

type heardCodes chan call.Code

func (c heardCodes) Answer(_ uint64, a *call.Answer) { c <- a.Code }

func TestARequestWaitsForItsProtocol(t *testing.T) {
	b, answers := &fakeBackend{t: t, decide: func(*schema.Request) *call.Answer { return &call.Answer{} }}, make(heardCodes, 1)
	want := func(when string, kind schema.Kind, code call.Code) {
		t.Helper()
		key := schema.Key{Market: "north.final", Account: "ana", RequestID: "r", Tagged: kind}
		kindGuard{b}.Submit([]call.Call{{Request: schema.Request{Op: schema.Resolve, Key: key}, Ticket: call.Ticket{Caller: answers}}})
		if got := <-answers; got != code {
			t.Errorf("%s: got code %d, want %d", when, got, code)
		}
	}
	want("an old kind", schema.KindPayout, call.OK)
	want("a new one", schema.KindReversal, call.OtherKind)
	b.Confirm.Store(new(func() error { return errors.New("no owner") }))
	want("if the registry cannot be read", schema.KindReversal, call.Unavailable)
	b.Confirm.Store(new(func() error {
		return b.Amend(t.Context(), registry.Change{Kind: registry.ProtocolRaised, By: "north-1", Protocol: 14})
	}))
	want("if this node had yet to hear", schema.KindReversal, call.Unavailable)
	want("once it is in force", schema.KindReversal, call.OK)
}
