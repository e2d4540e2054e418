package service

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

func sweepOf(id string) schema.Request {
	sweep := as(schema.Resolve, id)
	sweep.Account = ana // Only a funded bet is swept.
	sweep.Heard = settle(sweep, schema.Accepted).Heard
	return sweep
}

// sweepTakes sends a sweep as its sweeper would, and returns how long it was refused. Bets are refused for as long as the crowd lasts.
func (r *fundsRig) sweepTakes(id string, crowd time.Duration) (took time.Duration) {
	sweep := sweepOf(id)
	for ; took < 10*sweepsYieldFor; took += sweepEvery {
		if took < crowd {
			r.service.tenure.NoteCrowd()
		}
		if r.call(sweep) == "aborted" {
			break
		}
		r.wait(sweepEvery)
	}
	return took
}

func TestASweepGivesWayToRetriesButNotToALastingOverload(t *testing.T) {
	r := newFundsRig(t)
	r.wait(resolveAfter)
	r.want("with no crowd", r.sweepTakes("a", 0), time.Duration(0))
	r.want("after one refusal", r.sweepTakes("b", sweepEvery), sweepsYieldFor)
	r.wait(resolveAfter)
	r.want("in a lasting overload", r.sweepTakes("c", time.Hour), sweepsYieldFor)
	r.want("the next of that run", r.sweepTakes("d", time.Hour), time.Duration(0))
}

func TestSweepsThatGiveWayHoldUpNoNewBets(t *testing.T) {
	r := newFundsRig(t)
	for i := range maxOverdue {
		r.call(southDebit(fmt.Sprint(i), 1))
	}
	r.wait(resolveAfter)
	r.southSays(call.Answer{Code: call.Unavailable})
	r.wait(sweepEvery)
	r.southSays(call.Answer{Code: retriesFirst.Code, Subcode: retriesFirst.Subcode})
	r.want("a debit", r.call(southDebit("more", 1)), "accepted")
}
