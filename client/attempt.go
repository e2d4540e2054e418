package client

import "errors"

// attempt is one sending of a flight to one node.
type attempt struct {
	flight *flight
	leg    region
	number uint32
}

// end takes an attempt's result, which is final unless its error is *undecided.
func (a attempt) end(r Result) {
	f := a.flight
	if u, ok := r.Err.(*undecided); ok {
		a.fail(u)
		return
	}
	f.client.budget.earn(a.earnings())
	if errors.Is(r.Err, ErrDenied) {
		f.deny(r.Err)
		return
	}
	if hedge := f.hedge.Load(); !f.finished.Load() {
		f.client.waste.count(hedge != 0, hedge == a.number)
	}
	r.Region = a.leg.String()
	if f.Observer != nil {
		f.Observer.Answered(r)
	}
	f.finish(r)
}

// earnings returns the retries that an answer to the attempt pays for. One that
// came after both regions had been tried shows that an outage is over, and pays
// double, so that the backlog goes out in a few round trips even if no new
// requests are coming to earn its way.
func (a attempt) earnings() int64 {
	if a.number > 2 {
		return 2
	}
	return 1
}

// fail frees the attempt's leg, and plans a retry that starts in the other region.
func (a attempt) fail(u *undecided) {
	f := a.flight
	f.step(func() error {
		if !a.vacate(u) {
			return nil
		}
		if f.client.options.NoResend {
			return f.awaitOtherLeg()
		}
		f.next, f.resend = a.leg.other(), true
		return f.setAlarm(f.client.timers.now() + instant(u.retryAfter) + f.backoff())
	})
}

// awaitOtherLeg ends a flight that may not be sent again, unless the other region
// still holds it. A refused hedge says nothing of the attempt that was let in.
func (f *flight) awaitOtherLeg() error {
	if f.legs == [2]uint32{} {
		return errRefused
	}
	f.deadline = min(f.deadline, f.lastSent+instant(attemptTimeout))
	return f.setAlarm(f.deadline)
}

var errRefused = errors.New("refused, and not sent again")

// strand gives up waiting for an attempt whose node has failed. Its answer still
// counts if it comes after all.
func (a attempt) strand(cause error) {
	f := a.flight
	f.step(func() error {
		if !a.vacate(cause) {
			return nil
		}
		if f.legs[a.leg.other()] != 0 {
			// The other region has its turn first. If a whole region has died,
			// this node's neighbours are about to be found silent too.
			return f.setAlarm(f.lastSent + f.hedgeAfter())
		}
		f.next = a.leg.other()
		return f.advance(f.client.timers.now())
	})
}

// vacate frees the attempt's leg, and reports whether the leg was still its own.
func (a attempt) vacate(cause error) bool {
	f := a.flight
	if f.legs[a.leg] != a.number {
		return false
	}
	f.legs[a.leg], f.cause = 0, cause
	return true
}
