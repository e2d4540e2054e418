package service

import (
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/replica"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// An errand is a call that one shard makes to another, or to itself. The replica puts it in Effects.Calls, and
// its node routes and relays it as it would a client's. So shards need no kind of message of their own, and an
// errand has a call's guarantee: exactly one answer, within seconds, which may be undecided.
//
// Nothing about an errand is durable. Whoever must get an answer keeps the reason in the log, and asks again.

// ask sends an errand, and calls then with its answer in a later turn. The replica may have
// gained or lost the shard by then. then must not keep the pointer.
func (sv *Service) ask(req schema.Request, then func(*call.Answer)) {
	*sv.asked.send(sv.out, &req, 0) = then
}

// Answered takes the answer to one of Effects.Calls.
func (sv *Service) Answered(tag uint64, a *call.Answer) {
	if a.Subcode == call.SetAside { // The answer is still to come.
		sv.calls.payments.onSetAside(&sv.calls, tag)
		return
	}
	if then := sv.asked.find(tag); then != nil {
		do := *then
		sv.asked.finish(tag)
		do(a)
		return
	}
	sv.calls.payments.onAnswer(&sv.calls, tag, a)
}

// errands holds a T for each errand that is still to be answered.
//
// A tag names the errand's slot, so an answer needs no search. Slots are used again as soon as they are
// free, and not in turn: a shard that has stopped then costs only the memory of its own errands.
type errands[T any] struct {
	// kind is in every tag, so that a replica can have several tables.
	kind  uint8
	slots []errandSlot[T]
	free  []uint32
	sent  uint32
}

type errandSlot[T any] struct {
	tag  uint64 // Zero if the slot is free.
	item T
}

const (
	// slotBits are the low bits of a tag. Above them are a count, which keeps a late answer from matching the slot's next errand, and the kind.
	slotBits = 24
	// idleSlots is the most that an empty table keeps.
	idleSlots = 8 << 10
)

// The kinds of table. None is zero, so no tag is.
const (
	askedErrands = iota + 1
	paymentErrands
)

func slotOf(tag uint64) uint32 { return uint32(tag % (1 << slotBits)) }

func (e *errands[T]) open() int { return len(e.slots) - len(e.free) }

// send adds an errand to the effects, and returns its T to be filled in.
func (e *errands[T]) send(out *replica.Effects, req *schema.Request, token uint16) *T {
	if len(e.free) == 0 {
		e.free = append(e.free, uint32(len(e.slots)))
		e.slots = append(e.slots, errandSlot[T]{})
	}
	index := e.free[len(e.free)-1]
	e.free = e.free[:len(e.free)-1]
	e.sent++
	slot := &e.slots[index]
	slot.tag = (uint64(e.kind)<<32|uint64(e.sent))<<slotBits | uint64(index)
	out.Calls = append(out.Calls, call.Call{Request: *req, Ticket: call.Ticket{Tag: slot.tag}, Token: token})
	return &slot.item
}

// find returns an open errand's T, or nil. After another send, the pointer may be to a copy.
func (e *errands[T]) find(tag uint64) *T {
	if index := slotOf(tag); tag != 0 && int(index) < len(e.slots) && e.slots[index].tag == tag {
		return &e.slots[index].item
	}
	return nil
}

// finish forgets an open errand.
func (e *errands[T]) finish(tag uint64) {
	e.slots[slotOf(tag)] = errandSlot[T]{}
	e.free = append(e.free, slotOf(tag))
	if e.open() == 0 && len(e.slots) > idleSlots {
		e.slots, e.free = nil, nil
	}
}

// giveUp forgets the open errands for which over returns true. Their answers will match nothing.
func (e *errands[T]) giveUp(over func(*T) bool) {
	for i := 0; i < len(e.slots); i++ {
		if slot := &e.slots[i]; slot.tag != 0 && over(&slot.item) {
			e.finish(slot.tag)
		}
	}
}
