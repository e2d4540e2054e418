package service

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/message"
)

// floodAndOne returns one token's slab of bets for a busy market, and then a slab of one other bet.
func floodAndOne(flood int) []*call.Slab {
	quiet := SlabOf(&call.Call{Request: bet("quiet")})
	busy := &call.Slab{Label: quiet.Label}
	busy.Busy = true
	for i := range flood {
		busy.Add(&call.Call{Request: bet(fmt.Sprint(i))})
	}
	return []*call.Slab{busy, quiet}
}

func TestABetPassesItsOwnTokensBusyMarket(t *testing.T) {
	r := newCallsRig(t)
	for _, slab := range floodAndOne(call.MaxSlab) {
		r.calls.submit(slab, 0, arrival{})
	}
	r.ask()
	if at := slices.Index(r.decided, "quiet"); at < 0 || at > 3*ledger.GroupSize {
		t.Errorf("it was decided after %d of the flood", at)
	}
}

func TestAForwardSaysWhichMarketsAreBusyOnceEveryNodeCanReadThat(t *testing.T) {
	for inForce, want := range map[protocol.Version]string{13: "[false 4]", 14: "[false 1 true 3]"} {
		r := newCallsRig(t)
		r.owner, r.inForce = south, func() protocol.Version { return inForce }
		for _, slab := range floodAndOne(3) {
			r.calls.submit(slab, 0, arrival{})
		}
		r.ask()
		in := wire.NewReader(message.AppendMessage(nil, &message.Message{Body: r.sent[0]}))
		var got []any
		for _, slab := range message.ReadMessage(&in, ClassOf).Body.(*message.Forward).Slabs {
			got = append(got, slab.Busy, slab.Len())
		}
		r.want(got, want)
	}
}
