package sim

import (
	"fmt"
	"strings"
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

// wakeFrozenOwner has the account's owner get a request as it wakes from a freeze across midnight, and returns the final record.
// See TestAnOwnerThatWasFrozenAcceptsNoBetSentAfterItsDeadline.
func (s *story) wakeFrozenOwner(req schema.Request) (rec *schema.Record, sentAt schema.Micros) {
	const frozenFor = 20 * time.Second
	s.play("crash north\nrun 2s\npause south-1\nfreeze south-1\ncut south-1 from all")
	owner := s.nodes("south-1")[0]
	s.c.runFor(frozenFor)
	owner.mendClock()
	owner.skewClock(-frozenFor)
	owner.resume()

	sentAt = s.c.wallAt(s.c.now)
	s.c.client.call(owner, req, nil)
	s.play("run 20ms\nmend south-1\nrun 1s")
	owner.skewClock(0)
	s.play("run 3s")
	a := s.answerAt("south-1", req)
	if a.Code != call.OK {
		s.Fatalf("%s is %s", req.RequestID, outcome(a))
	}
	return a.Record.Unpack(), sentAt
}

// limitedStory has an account with a daily limit on its stakes, a few seconds before midnight. The market is in its shard.
func limitedStory(t *testing.T, limit int64) (_ *story, bet schema.Request) {
	s := &story{T: t, lease: config.DefaultLease}
	s.play("cluster 2+2+1 funded")
	s.c.midnightAt = s.c.now + 15*time.Second
	for _, n := range s.c.nodes {
		n.clock.start = s.c.wallAt(0)
	}
	s.play("run 2s\ndeposit first of 500 at south-1")
	bet = schema.Request{Op: schema.Place, Key: schema.Key{Market: storyAccount, Account: storyAccount, RequestID: "b"}, Bet: evens}
	s.answerAt("south-1", schema.Request{Op: schema.Create, Key: marketKey(bet.Market), Rules: schema.Rules{Selections: 2}})
	s.answerAt("south-1", storyLimit("limit", schema.StakeLimit, limit))
	return s, bet
}

func TestAnOwnerThatWasFrozenShortensNoCoolingOff(t *testing.T) {
	s, _ := limitedStory(t, 100)
	rec, sentAt := s.wakeFrozenOwner(storyLimit("rise", schema.StakeLimit, 200))
	if soonest := sentAt + schema.Micros(coolingOff.Microseconds()); rec.Until < soonest {
		t.Errorf("the rise applies from %d, and not from %d", rec.Until, soonest)
	}
}

func TestAnOwnerThatWasFrozenRejectsNoBetByYesterdaysCount(t *testing.T) {
	s, bet := limitedStory(t, evens.Stake)
	s.answerAt("south-1", bet)
	bet.RequestID = "todays"
	if rec, _ := s.wakeFrozenOwner(bet); rec.Outcome != schema.Accepted {
		t.Errorf("got %+v", *rec)
	}
}

func TestAnOwnerThatWasFrozenCountsNoBetInYesterday(t *testing.T) {
	s, bet := limitedStory(t, evens.Stake)
	first, _ := s.wakeFrozenOwner(bet)
	bet.RequestID = "second"
	second := s.answerAt("south-1", bet).Record.Unpack()
	if first.Outcome == schema.Accepted && second.Outcome == schema.Accepted {
		t.Error("both of the day's bets are accepted, under a limit that has room for one")
	}
}

// Here the market is in another shard, so that a debit may be provisional. The owner of both wakes with a clock that is in the
// last seconds of yesterday, or before them. Its first bet of today is then sent either with or without one of yesterday's.
func TestAFrozenOwnerOfAnotherShardCountsEachBetInItsOwnDay(t *testing.T) {
	t.Parallel()
	for _, frozenBeforeMidnight := range []time.Duration{9 * time.Second, 3 * time.Second} {
		for _, spentYesterday := range []bool{false, true} {
			s, bet := limitedStory(t, evens.Stake)
			if bet.Market = storyMarket; spentYesterday {
				s.answerAt("south-1", bet)
			}
			s.c.runFor(s.c.midnightAt - s.c.now - 2*time.Second - frozenBeforeMidnight) // It is frozen 2 s from now.
			bet.RequestID = "first"
			retry := bet
			s.c.after(23500*ms, func() { s.c.client.call(s.nodes("south-1")[0], retry, nil) }) // The clock is right by then, and the sweep has yet to come.
			first, _ := s.wakeFrozenOwner(bet)
			bet.RequestID = "second"
			second := s.answerAt("south-1", bet).Record.Unpack()
			if first.Outcome == schema.Rejected || (first.Outcome == schema.Accepted) == (second.Outcome == schema.Accepted) {
				t.Errorf("frozen %v before midnight, with yesterday spent: %t. Today has room for one bet, and has\n%+v\n%+v", frozenBeforeMidnight, spentYesterday, *first, *second)
			}
		}
	}
}

// The limit has room for the bet, but the balance has not. The referee holds the debit's time against true time.
func TestAFrozenOwnerOfAnotherShardDatesNoRejectionEarly(t *testing.T) {
	t.Parallel()
	s, bet := limitedStory(t, 1000)
	bet.Market, bet.Bet.Stake = storyMarket, 900
	if rec, _ := s.wakeFrozenOwner(bet); rec.Outcome != schema.Rejected {
		t.Errorf("got %+v", *rec)
	}
}

// The market's owner is frozen too, and hears only the account's until it has the debit. Its old readings of the others still agree.
func TestAFrozenOwnerOfAnotherShardIsNotCoveredByAFrozenMarket(t *testing.T) {
	t.Parallel()
	const frozen, frozenFor = "north-1,south-1", 20 * time.Second
	s, bet := limitedStory(t, evens.Stake)
	bet.Market = storyMarket
	s.play("crash witness\nrun 1s\npause " + frozen + "\nfreeze " + frozen + "\ncut north-2,south-2 from " + frozen)
	s.c.runFor(frozenFor)
	for _, n := range s.nodes(frozen) {
		n.mendClock()
		n.skewClock(-frozenFor)
		n.resume()
	}
	s.c.client.call(s.nodes("south-1")[0], bet, nil)
	s.play("run 10ms\nmend south-2\ncut south-2 from north-1\nrun 150ms\nmend all\nrun 1s\nskew " + frozen + " by 0s")
	s.requireNotAccepted(bet)
}

// No check of the day may cost a bet whose owners were never frozen.
func TestLimitedBetsAreAcceptedThroughMidnight(t *testing.T) {
	t.Parallel()
	s, bet := limitedStory(t, 500)
	s.answerAt("south-1", storyCashier(schema.Deposit, storyAccount, "more", 1_000_000))
	bet.Market, bet.Bet.Stake = storyMarket, 1
	open := 0
	for s.c.runFor(s.c.midnightAt - s.c.now - 6*time.Second); s.c.now < s.c.midnightAt+time.Second; s.c.runFor(20 * ms) {
		open++
		bet.RequestID = fmt.Sprint("b", int64(s.c.now))
		s.c.client.call(s.nodes("north-1,south-1")[open%2], bet, func(a *call.Answer) {
			if open--; a.Record.Unpack().Outcome != schema.Accepted {
				t.Errorf("at %v from midnight, a bet is %s", s.c.now-s.c.midnightAt, outcome(a))
			}
		})
	}
	s.wait(func() bool { return open == 0 })
}

// The least is one round trip for each shard, less one if the account's entry crosses the link beside its bet. A limit or a deadline
// adds none, unless a bet enters at the owner of both its account and its market, and so has nothing else to wait for.
func TestAFundedBetTakesTheLeastRoundTrips(t *testing.T) {
	t.Parallel()
	const roundTrip = 35 * ms
	for _, layout := range []string{"2+2+1", "2+2+3 busy"} {
		s := &story{T: t, lease: config.DefaultLease}
		s.play("cluster " + layout + " funded\nrun 2s")
		for _, c := range []struct {
			home, at     string
			plain, timed time.Duration // In round trips.
		}{
			{"south", "north-1", 2, 2}, {"south", "north-2", 2, 2}, {"south", "south-1", 1, 1}, {"south", "south-2", 1, 1},
			{"north", "north-1", 1, 2}, {"north", "north-2", 1, 2}, {"north", "south-1", 1, 1}, {"north", "south-2", 1, 1},
		} {
			for _, kind := range []string{"plain", "timely", "plain-limited", "timely-limited"} {
				account := c.home + "." + kind + "-" + c.at
				s.answerAt(c.at, storyCashier(schema.Deposit, account, "d", 1_000_000))
				if strings.HasSuffix(kind, "limited") {
					limit := storyLimit("limit", schema.LossLimit, 1_000_000)
					limit.Account = account
					s.answerAt(c.at, limit)
				}
				trips := c.timed
				if kind == "plain" {
					trips = c.plain
				}
				wait := s.medianWait(kind, account, c.at)
				if t.Logf("%s, %s: %v", layout, account, wait); wait > trips*roundTrip+roundTrip*2/3 {
					t.Errorf("%s: a bet of %s waits %v, and should take %d round trips", layout, account, wait, trips)
				}
			}
		}
	}
}

// The accounts are in every shard, and their bets mix at the market's owner. So this is of the slowest bet, and not the median.
func TestNoFundedBetTakesAThirdRoundTrip(t *testing.T) {
	t.Parallel()
	const accounts, threeTrips = 24, 105 * ms
	for _, layout := range []string{"2+2+1", "2+2+1 busy", "2+2+3 busy"} {
		s := &story{T: t, lease: config.DefaultLease, shards: 3}
		s.play("cluster " + layout + " funded\nrun 2s")
		name := func(n int) string { return fmt.Sprint([]string{"north.a", "south.a"}[n%2], n%accounts) }
		for n := range accounts {
			limit := storyLimit("limit", schema.StakeLimit, 1_000_000)
			limit.Account = name(n)
			s.c.client.call(s.nodes("north-1")[0], limit, nil)
			s.c.client.call(s.nodes("north-1")[0], storyCashier(schema.Deposit, name(n), "d", 1_000_000), nil)
		}
		s.play("run 1s")
		for _, kind := range []string{"first", "plain", "timely"} { // The first show each replica that there are limits.
			open, slowest := 0, time.Duration(0)
			for n := range 4 * accounts {
				bet, start := storyRequest("bet", fmt.Sprint(kind, n)), s.c.now
				bet.Account = name(n / 4)
				open++
				s.c.client.call(s.nodes("north,south")[n%4], bet, func(a *call.Answer) {
					if open, slowest = open-1, max(slowest, s.c.now-start); a.Record.Unpack().Outcome != schema.Accepted {
						t.Errorf("%s: the bet %s is %s", layout, bet.RequestID, outcome(a))
					}
				})
				s.c.runFor(ms)
			}
			s.wait(func() bool { return open == 0 })
			if t.Logf("%s, %s: %v", layout, kind, slowest); kind != "first" && slowest >= threeTrips {
				t.Errorf("%s: a %s bet waits %v", layout, kind, slowest)
			}
		}
	}
}
