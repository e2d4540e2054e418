package main

import (
	"fmt"
	"slices"
	"strings"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// resettle pays the wrong winners, half of whom withdraw it. The correction is killed again and again while North dies.
func resettle(c *Case) {
	const accounts, linesEach, market = 20, 200, "north.disputed"
	const total = accounts * linesEach
	name := func(side string, line int) string { return fmt.Sprint(sites[line%2], ".", side, "-", line%accounts) }
	for _, side := range []string{"wrong", "right"} {
		file := "account,request_id,amount\n"
		for line := range total {
			file += fmt.Sprintf("%s,%s-%d,1\n", name(side, line), side, line)
		}
		c.write(side+".csv", file)
		for n := range accounts {
			c.insist("south-1", c.admin, "AccountService/Deposit", fmt.Sprintf(`{"account":%q,"requestId":"card","amount":1}`, name(side, n)), nil)
		}
	}
	stop := c.wallet()
	c.do("market create " + market)
	c.do(fmt.Sprint("account deposit south.loser ", total, " --request-id card"))
	c.insist("south-1", c.admin, "BetService/PlaceBet", strings.Replace(betJSON(market, "lost", total), "ana", "south.loser", 1), nil)
	c.do(fmt.Sprint("market payout ", market, " --file wrong.csv --total ", total))
	for n := range accounts / 2 {
		c.do(fmt.Sprint("account withdraw ", name("wrong", n), " ", 1+linesEach, " --request-id bank"))
	}
	// expectPaid takes what each wrong winner and each right one should have from the market.
	expectPaid := func(rule string, wrong, right int64) {
		for n := range accounts {
			a, b := c.account(name("wrong", n)), c.account(name("right", n))
			withdrawn := int64(count(n < accounts/2) * (1 + linesEach))
			c.expect(rule, a.Balance-a.Debt == 1+wrong-withdrawn && b.Balance == 1+right, "a wrong winner is {%v}, and a right one {%v}", a, b)
		}
	}
	command := func(wrong int) string {
		return fmt.Sprint("market resettle ", market, " --file right.csv --total ", total, " --wrong ", wrong)
	}
	out, ok := c.try(command(total - count(!c.Planted)))
	c.expect("a-wrong-sum-reverses-nothing", !ok, "%s", out)
	expectPaid("a-wrong-sum-reverses-nothing", linesEach, 0)

	c.whole()
	together(func() { c.faults("kill north") }, func() {
		for limit, finished := 50*time.Millisecond, false; !finished && limit < mendLimit; limit += limit / 4 {
			out, err := c.cli(limit, strings.Fields(command(total))...)
			c.say("within %v: %v: %s", limit, err, lastLines(out, 1))
			finished = err == nil
		}
	})
	c.faults("start north")
	c.do(command(total))
	if c.Planted {
		c.do("account deposit " + name("right", 0) + " 1 --request-id planted")
	}
	expectPaid("a-result-is-corrected-once", 0, linesEach)
	stop()
	c.readInOtherWays(name("wrong", 0), market, total)
}

// readInOtherWays takes an account whose first payout on a market has been reversed, and the stake that paid for that.
// A plan with planted leaves out what each call asks for.
func (c *Case) readInOtherWays(account, market string, staked int64) {
	unlessPlanted := func(fields string) string { return strings.Repeat(fields, count(!c.Planted)) }
	read := func(fields string) []*pb.Entry {
		out := new(pb.ReadAccountResponse)
		c.insist("north-1", c.admin, "AccountService/ReadAccount", fmt.Sprintf(`{"account":%q,"limit":1000%s}`, account, unlessPlanted(fields)), out)
		return out.Entries
	}
	all := read("")
	since, before := all[len(all)/4].DecidedAt.AsTime(), all[len(all)-1].DecidedAt.AsTime()
	between := slices.DeleteFunc(slices.Clone(all), func(e *pb.Entry) bool {
		return e.DecidedAt.AsTime().Before(since) || !e.DecidedAt.AsTime().Before(before)
	})
	got := read(fmt.Sprintf(`,"since":%q,"before":%q`, since.Format(time.RFC3339Nano), before.Format(time.RFC3339Nano)))
	c.expect("statements-read-any-way", sameMessages(got, between), "from %v to %v it has %d entries, and %d were read", since, before, len(between), len(got))
	slices.Reverse(all)
	c.expect("statements-read-any-way", sameMessages(read(`,"newestFirst":true`), all), "newest first, it is not the same")

	for key, want := range map[string]int64{
		`"account":"south.loser","requestId":"lost"`:                                           staked,
		fmt.Sprintf(`"account":%q,"requestId":"wrong-0","kind":"RECORD_KIND_PAYOUT"`, account): 0,
	} {
		out := new(pb.GetBetResponse)
		code := c.insist("north-1", c.admin, "BetService/GetBet", fmt.Sprintf(`{"market":%q,%s%s}`, market, key, unlessPlanted(`,"withRemaining":true`)), out)
		c.expect("what-is-left-is-told", code == success && out.Remaining == want, "%s got %s {%v}", key, code, out)
	}

	unknown := strings.Replace(betJSON(c.markets[0], c.newID(), 5), "{", "{"+unlessPlanted(`"maxOdds":3,`), 1)
	code := c.insist("north-1", c.admin, "BetService/PlaceBet", unknown, nil)
	c.expect("unknown-fields-are-refused", code == "invalid_argument", "%s got %s", unknown, code)
}
