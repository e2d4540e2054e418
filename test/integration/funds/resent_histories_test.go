package funds

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/test/harness"
)

// diary trades at random, and keeps a true line for all that is accepted. The core's
// tests cut far more histories, at any entry. These go through the real command.
type diary struct {
	*bank
	dice              *rand.Rand
	markets, accounts []string
	serial            int

	lines   []string
	bets    []client.Bet
	payouts []client.Payout // Those that stand.
}

func (d *diary) try(request client.Request, line string, fields ...any) (accepted bool) {
	harness.Must(d.t, d.sdk.SendAll(d.t.Context(), slices.Values([]client.Request{request}), func(_ client.Request, r client.Result) error {
		accepted = r.Err == nil && fateOf(r) == "ACCEPTED"
		return r.Err
	}))
	if accepted && line != "" {
		line = fmt.Sprintf(line, fields...)
		d.lines = append(d.lines, line+strings.Repeat(",", 10-strings.Count(line, ",")))
	}
	return accepted
}

func (d *diary) id() string {
	d.serial++
	return fmt.Sprint("key_", d.serial)
}

func (d *diary) reverse(keep func(client.Payout) bool) {
	d.payouts = slices.DeleteFunc(d.payouts, func(p client.Payout) bool {
		r := client.Reversal{Market: p.Market, Account: p.Account, RequestID: d.id(), PayoutRequestID: p.RequestID}
		return !keep(p) && d.try(r, "reversal,%s,%s,%s,,,,%s", r.Market, r.Account, r.RequestID, r.PayoutRequestID)
	})
}

// trade does one thing. It bets only if that will survive in some log, since no file brings back a bet.
func (d *diary) trade(mayBet func(market, account string) bool) {
	market, account := d.markets[d.dice.IntN(len(d.markets))], d.accounts[d.dice.IntN(len(d.accounts))]
	id, amount := d.id(), 10+10*d.dice.Int64N(9)
	switch luck := d.dice.IntN(40); {
	case luck < 4:
		d.try(client.Deposit{Account: account, RequestID: id, Amount: amount}, "deposit,,%s,%s,%d", account, id, amount)
	case luck < 14:
		if stake := bet(market, account, id, amount); mayBet(market, account) && d.try(stake, "") {
			d.bets = append(d.bets, stake)
			d.awaitBalance(account, d.account(account).Balance) // The account has then heard of it.
		}
	case luck < 19:
		amount = max(1, d.account(account).Balance)
		d.try(client.Withdrawal{Account: account, RequestID: id, Amount: amount}, "withdrawal,,%s,%s,%d", account, id, amount)
	case luck < 26:
		p := client.Payout{Market: market, Account: account, RequestID: id, Amount: max(1, d.escrow(market)>>d.dice.IntN(2))}
		if d.try(p, "payout,%s,%s,%s,%d", market, account, id, p.Amount) {
			d.payouts = append(d.payouts, p)
		}
	case luck < 31:
		d.reverse(func(client.Payout) bool { return d.dice.IntN(2) == 0 })
	case luck < 34 && len(d.bets) > 0:
		of := d.bets[d.dice.IntN(len(d.bets))]
		r := client.Release{Market: of.Market, Account: of.Account, RequestID: id, BetRequestID: of.RequestID, Cause: client.Lapsed, Amount: 10}
		d.try(r, "release,%s,%s,%s,10,%s,lapsed", r.Market, r.Account, id, r.BetRequestID)
	case luck < 37: // Each is a cut, since a lost rise is left out by design.
		limit := daily(account, id, []client.LimitKind{client.DepositLimit, client.StakeLimit, client.LossLimit}[d.dice.IntN(3)], int64(900-d.serial))
		d.try(limit, "limit,,%s,%s,%d,,,,%s,day", account, id, limit.Amount, strings.ToLower(strings.TrimPrefix(limit.Kind.String(), "LIMIT_KIND_")))
	case luck == 37:
		until := time.Date(2090+d.dice.IntN(9), 1, 1, 0, 0, 0, 0, time.UTC)
		d.try(client.AccountChange{Account: account, RequestID: id, Status: client.AccountExcluded, Until: until}, "exclude,,%s,%s,,,,,,,%s", account, id, until.Format(time.DateOnly))
	case luck == 38:
		d.try(client.AccountChange{Account: account, RequestID: id, Status: client.AccountFrozen}, "freeze,,%s,%s", account, id)
	case luck == 39 && d.try(client.StatusChange{Market: market, RequestID: id, Status: client.Closed}, "void,%s,,%s", market, id):
		d.reverse(func(p client.Payout) bool { return p.Market != market })
		_, err := d.sdk.VoidMarket(d.t.Context(), market, nil)
		harness.Must(d.t, err)
	}
}

// standing describes every balance, debt, limit, stop and escrow.
func (d *diary) standing() (lines []string) {
	for _, name := range d.accounts {
		harness.Await(d.t, "nothing to be held", func() error { return harness.Expect(d.account(name).Held == 0, "%s has some", name) })
		a := d.account(name)
		lines = append(lines, fmt.Sprintf("%s has %d, owes %d, and is %v", name, a.Balance, a.Debt, a.Status))
		for _, l := range a.Limits {
			lines = append(lines, fmt.Sprint(name, " ", l.Kind, " ", l.Amount, " ", l.Pending))
		}
		for _, r := range a.Restrictions {
			lines = append(lines, fmt.Sprint(name, " ", r.Status, " ", r.RequestId, " ", r.Until.AsTime()))
		}
	}
	for _, name := range d.markets {
		m, err := d.sdk.ReadMarket(d.t.Context(), client.Read{Market: name})
		harness.Must(d.t, err)
		lines = append(lines, fmt.Sprintf("%s holds %d, has paid out %d, and is %v", name, m.Escrow, m.PaidOut, m.Status))
	}
	slices.Sort(lines)
	return lines
}

func TestATrueFileLeavesEveryBalanceDebtLimitAndStopAsItWas(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			d := &diary{bank: openForSalvage(t), dice: rand.New(rand.NewPCG(seed, 0))}
			loses := []string{d.nameIn("north/0"), d.nameIn("south/0")}
			d.markets = append(slices.Clone(loses), d.nameIn("north/1"), d.nameIn("south/1"))
			d.accounts = d.markets
			d.create(d.markets...)
			for _, account := range d.accounts {
				d.accept(client.Deposit{Account: account, RequestID: "first", Amount: 300})
			}
			for losses := 1 + seed%2; losses > 0; losses-- {
				for range 15 {
					d.trade(func(string, string) bool { return true })
				}
				d.beginLosing()
				for range 50 {
					d.trade(func(market, _ string) bool { return !slices.Contains(loses, market) })
				}
				was := d.standing()
				d.salvageWithoutNorth()

				d.dice.Shuffle(len(d.lines), func(i, j int) { d.lines[i], d.lines[j] = d.lines[j], d.lines[i] })
				file := "kind,market,account,request_id,amount,bet_request_id,cause,payout_request_id,limit,period,until\n" + strings.Join(d.lines, "\n") + "\n"
				d.command(succeeds, d.resend(file)+" --loss "+d.loss())
				if is := d.standing(); !slices.Equal(is, was) {
					t.Fatalf("before the loss:\n%s\nand after it:\n%s\nThe file was:\n%s", strings.Join(was, "\n"), strings.Join(is, "\n"), file)
				}
				if losses > 1 {
					d.rejoinNorth()
				}
			}
		})
	}
}
