package sim

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/server/config"
)

func storyLimit(id string, kind schema.LimitKind, amount int64) schema.Request {
	req := storyCashier(schema.SetAccountLimit, storyAccount, id, amount)
	req.LimitTerms = schema.LimitTerms{LimitKind: kind, LimitPeriod: schema.Daily}
	return req
}

func storyCashier(op schema.Op, account, id string, amount int64) schema.Request {
	return schema.Request{Op: op, Key: schema.Key{Account: account, RequestID: id, Tagged: schema.KindCashier}, Amount: amount}
}

// answerAt returns a node's first answer, whether or not that is final.
func (s *story) answerAt(node string, req schema.Request) (answer *call.Answer) {
	s.c.client.call(s.nodes(node)[0], req, func(a *call.Answer) { answer = a })
	if s.wait(func() bool { return answer != nil }); s.c.violation != nil {
		s.Fatal(s.c.violation)
	}
	return answer
}

// With North dead, every majority needs the witness, whose clock is a day slow. The only time
// that most clocks have reached is then yesterday's, in which a rise would already have cooled off.
func TestAWrongClockDelaysWhatTurnsOnTimeAndNothingElse(t *testing.T) {
	s := &story{T: t, lease: config.DefaultLease}
	s.play("cluster 2+2+1 funded\ndeposit first of 500 at south-1")
	s.answerAt("south-1", storyLimit("stakes", schema.StakeLimit, 100))
	s.answerAt("south-1", storyLimit("deposits", schema.DepositLimit, 100))
	s.play("crash north")
	s.nodes("witness-1")[0].skewClock(-24 * time.Hour)
	s.play("run 5s")

	bet := schema.Request{Op: schema.Place, Key: storyKey("bet", "b"), Bet: evens}
	delayed := []schema.Request{storyLimit("rise", schema.StakeLimit, 200), storyCashier(schema.Deposit, storyAccount, "more", 10), bet}
	for _, req := range delayed {
		if a := s.answerAt("south-1", req); !a.Code.Undecided() {
			t.Errorf("%s is %s", req.RequestID, outcome(a))
		}
	}
	mustAccept := func(requests ...schema.Request) {
		for _, req := range requests {
			if a := s.answerAt("south-1", req); a.Code != call.OK || a.Record.Unpack().Outcome != schema.Accepted {
				t.Errorf("%s is %s", req.RequestID, outcome(a))
			}
		}
	}
	mustAccept(storyLimit("cut", schema.StakeLimit, 90), storyCashier(schema.Withdraw, storyAccount, "out", 10), storyCashier(schema.Deposit, "south.bo", "unlimited", 10))

	s.nodes("witness-1")[0].skewClock(0)
	s.play("run 3s")
	mustAccept(delayed...)
}

// See TestAnOwnerThatWasFrozenAcceptsNoBetSentAfterItsDeadline.
func TestAnOwnerThatWasFrozenShortensNoCoolingOff(t *testing.T) {
	const frozenFor = 20 * time.Second
	s := &story{T: t, lease: config.DefaultLease}
	s.play("cluster 2+2+1 funded")
	s.answerAt("south-1", storyLimit("limit", schema.StakeLimit, 100))
	s.play("crash north\nrun 2s\npause south-1\nfreeze south-1\ncut south-1 from all")
	owner := s.nodes("south-1")[0]
	s.c.runFor(frozenFor)
	owner.mendClock()
	owner.skewClock(-frozenFor)
	owner.resume()

	rise, soonest := storyLimit("rise", schema.StakeLimit, 200), s.c.wallAt(s.c.now+coolingOff)
	s.c.client.call(owner, rise, nil)
	s.play("run 20ms\nmend south-1\nrun 3s")
	owner.skewClock(0)
	s.play("run 3s")
	if a := s.answerAt("south-1", rise); a.Code != call.OK || a.Record.Unpack().Until < soonest {
		t.Errorf("the rise is %s, and applies from %d, and not from %d", outcome(a), a.Record.Unpack().Until, soonest)
	}
}
