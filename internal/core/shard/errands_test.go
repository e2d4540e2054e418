package shard

import "testing"

func TestAnErrandIsAnsweredOnceAndALateAnswerMatchesNoOther(t *testing.T) {
	r := newOwnerRig(t)
	var heard []string
	ask := func(name string) uint64 {
		r.service.ask(bet(name), func(a *Answer) { heard = append(heard, name+" "+a.Detail) })
		return r.effects.Calls[len(r.effects.Calls)-1].Tag
	}
	first := ask("first")
	r.Answered(r.now, first, &Answer{Detail: "a"})
	second := ask("second")
	r.Answered(r.now, first, &Answer{Detail: "b"})
	r.Answered(r.now, second, &Answer{Detail: "c"})
	r.want("answers", heard, "[first a second c]")
	r.want("slots", len(r.service.asked.slots), 1)
}
