package service

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/call"
)

func TestAnErrandIsAnsweredOnceAndALateAnswerMatchesNoOther(t *testing.T) {
	r := newOwnerRig(t)
	var heard []string
	ask := func(name string) uint64 {
		r.service.ask(bet(name), func(a *call.Answer) { heard = append(heard, name+" "+a.Detail) })
		return r.effects.Calls[len(r.effects.Calls)-1].Tag
	}
	first := ask("first")
	r.Answered(r.now, first, &call.Answer{Detail: "a"})
	second := ask("second")
	r.Answered(r.now, first, &call.Answer{Detail: "b"})
	r.Answered(r.now, second, &call.Answer{Detail: "c"})
	r.want("answers", heard, "[first a second c]")
	r.want("slots", len(r.service.asked.slots), 1)
}
