package shard

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/wire"
)

func TestTheWordsOfProtocol13StandForSubcodes(t *testing.T) {
	for words, want := range map[string]Subcode{
		"south-1 cannot read the part of the archive that this request needs":   LacksStore,
		"bets that were kept waiting may be sent again before they are aborted": RetriesFirst,
		"south-1 is mending the part of its disk that this request needs":       Mending,
		"the account's shard has not answered in time":                          0,
	} {
		if got := (&Answer{Code: Unavailable, Detail: words}).subcode(); got != want {
			t.Errorf("%q stands for %d, want %d", words, got, want)
		}
	}
}

func TestASubcodeIsSentOnlyOnceEveryNodeCanReadIt(t *testing.T) {
	for inForce, want := range map[protocol.Version]Subcode{subcodesSince - 1: 0, subcodesSince: LacksStore} {
		r := newReplicaRig(t, south)
		calls := &r.service.calls
		calls.inForce = func() protocol.Version { return inForce }
		calls.refuseMending(&queued{from: north}, ErrNoStore)
		sent := wire.NewReader(calls.refusals[0].append(nil))
		firstNumber := sent
		r.want("protocol 13 can read it", firstNumber.Uint() <= uint64(Overloaded), want == 0)

		var got Refusal
		got.read(&sent)
		answer := got.answer()
		r.want("the subcode that is sent", answer.Subcode, want)
		r.want("what a sweeper makes of it", answer.subcode(), LacksStore)
	}
}
