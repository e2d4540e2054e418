package service

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

func TestTheWordsOfProtocol13StandForSubcodes(t *testing.T) {
	for words, want := range map[string]call.Subcode{
		"south-1 cannot read the part of the archive that this request needs":   call.LacksStore,
		"bets that were kept waiting may be sent again before they are aborted": call.RetriesFirst,
		"south-1 is mending the part of its disk that this request needs":       call.Mending,
		"the account's shard has not answered in time":                          0,
	} {
		if got := (&call.Answer{Code: call.Unavailable, Detail: words}).Why(); got != want {
			t.Errorf("%q stands for %d, want %d", words, got, want)
		}
	}
}

func TestASubcodeIsSentOnlyOnceEveryNodeCanReadIt(t *testing.T) {
	for inForce, want := range map[protocol.Version]call.Subcode{subcodesSince - 1: 0, subcodesSince: call.LacksStore} {
		r := newReplicaRig(t, south)
		calls := &r.service.calls
		calls.inForce = func() protocol.Version { return inForce }
		calls.refuseMending(&queued{from: north}, shardlog.ErrNoStore)
		sent := bytesOf(calls.refusals[0].Refusal)
		firstNumber := wire.NewReader(sent)
		r.want("protocol 13 can read it", firstNumber.Uint() <= uint64(call.Overloaded), want == 0)

		got, _ := readBody[*Refusal](sent)
		answer := retryAnswer(*got)
		r.want("the subcode that is sent", answer.Subcode, want)
		r.want("what a sweeper makes of it", answer.Why(), call.LacksStore)
	}
}

func TestAnOwnersRefusalKeepsItsSubcode(t *testing.T) {
	r := newFundsRig(t)
	r.wait(resolveAfter)
	r.service.tenure.NoteCrowd()
	r.offer(sweepOf("a"))
	r.TakeCalls(r.now)
	r.want("answers", len(r.effects.Replies), 1)
	r.want("the subcode", r.effects.Replies[0].Answer.Subcode, call.RetriesFirst)
}
