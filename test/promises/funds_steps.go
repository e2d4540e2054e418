package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// customer is an account of which the operator has records outside Homeward. Its bets are safe, and all else may be lost.
type customer struct {
	bet      Ask
	receipts []Ask // what was accepted
	balance  int64
	status   pb.AccountStatus
	inDoubt  bool // its withdrawal was lost
}

const customerRole = "recorded"

func hasReceipts(account string) bool { return strings.Contains(account, "."+customerRole+"-") }

func (s *fundsStory) eachCustomer(do func(*customer)) { inParallel(64, s.customers, do) }

// record sends a request, and keeps its receipt if it is accepted.
func (s *fundsStory) record(c *customer, ask Ask, change int64) bool {
	ok := s.load.settle(ask, place).accepted()
	if ok {
		c.receipts, c.balance = append(c.receipts, ask), c.balance+change
	}
	return ok
}

// enrol gives each new customer some money, and a bet on a market that nobody else uses.
func (s *fundsStory) enrol() {
	f := s.load
	s.customers = nil
	for range s.Receipts {
		s.customers = append(s.customers, &customer{status: accountOpen, bet: f.back(fmt.Sprint(sites[rand.IntN(2)], ".own-", f.newID()), f.newAccount(customerRole), 4*coin)})
	}
	s.eachCustomer(func(c *customer) {
		f.create(&pb.Market{Id: c.bet.Market, Selections: 2})
		s.record(c, f.move(deposit, c.bet.Account, 7*coin), 7*coin)
		s.record(c, c.bet, -4*coin)
	})
}

// cashOut has a part of the customers deposit, win, and withdraw all but a coin. Some then exclude themselves, or are frozen.
func (s *fundsStory) cashOut(part, parts int) {
	f, n := s.load, len(s.customers)
	inParallel(64, s.customers[part*n/parts:(part+1)*n/parts], func(c *customer) {
		account := c.bet.Account
		s.record(c, f.move(deposit, account, 2*coin), 2*coin)
		s.record(c, f.release(c.bet, coin), coin)
		s.record(c, f.payout(c.bet.Market, account, 3*coin), 3*coin)
		if most := c.balance - coin; most > 0 {
			s.record(c, f.move(withdrawal, account, most), -most)
		}
		if status := anyOf([]pb.AccountStatus{accountOpen, excluded, frozen}); status != accountOpen {
			version := f.readAccount(account, pb.Consistency_CONSISTENCY_OWNER).GetVersion()
			if s.record(c, f.setStatus(account, status, version), 0) {
				c.status = status
			}
		}
	})
}

// followTheSteps does what docs/after-a-loss.md asks after a loss, while every customer tries to stake or withdraw more than is theirs.
func (s *fundsStory) followTheSteps() {
	if len(s.customers) == 0 {
		s.resend("--nothing")
		return
	}
	f := s.load
	stop := repeatedly(32, 10*time.Millisecond, func() {
		c := anyOf(s.customers)
		t := f.settle(anyOf([]Ask{f.back(c.bet.Market, c.bet.Account, c.balance+1), f.move(withdrawal, c.bet.Account, c.balance+1)}), place)
		s.expect("withdrawn-money-is-not-staked", !t.accepted(), "with %d of its own: {%v%v}", c.balance, t.Record, t.Entry)
	})
	s.eachCustomer(func(c *customer) {
		i := slices.IndexFunc(c.receipts, func(a Ask) bool { return a.EntryKind == withdrawal })
		c.inDoubt = i >= 0 && f.settle(c.receipts[i], lookup).Code == "not_found"
	})
	sent := f.now()
	s.resend(s.writeReceipts())
	stop()

	s.eachCustomer(func(c *customer) {
		a := s.standingOf(c)
		s.expect("the-steps-restore-accounts", a.Balance+a.Held == c.balance && a.Debt == 0 && a.Status == c.status, "%s had %d and was %v, and is now {%v}", c.bet.Account, c.balance, c.status, a)
		s.confirmReceipts(c, sent)
	})
	if slices.ContainsFunc(s.customers, func(c *customer) bool { return c.inDoubt }) {
		s.verdict.Met = append(s.verdict.Met, "lost-withdrawal")
	}
}

// notYet matches what a command says of a call that was left undecided, or of shards that are reconciling.
var notYet = regexp.MustCompile(`is in doubt|unavailable|resource_exhausted|deadline.exceeded|could not be asked|have yet to reconcile`)

// resend repeats the command only if it says that it cannot tell yet. Any other refusal counts, and so does a crash.
func (s *fundsStory) resend(what string) {
	var out string
	status := new(pb.GetStatusResponse)
	within(mendLimit, func() bool { // An emptied node has yet to hear of the generation.
		return s.load.ask(s.load.cluster.anyIn(1), "ClusterService/GetStatus", new(pb.GetStatusRequest), status) == success && status.GetGeneration().GetId() != ""
	})
	within(mendLimit, func() (ok bool) {
		out, ok = s.try("books resend " + what + " --loss " + status.GetGeneration().GetId())
		if s.load.books.Resent = ok; ok {
			s.load.books.Holds[len(s.load.books.Holds)-1][1] = time.Now()
		}
		return ok || !notYet.MatchString(lastLines(out, 2)) // Earlier lines name the nodes that it left.
	})
	if !s.expect("the-steps-restore-accounts", s.load.books.Resent, "%s", lastLines(out, 6)) {
		s.abandon(errors.New("funds are on hold"))
	}
	if !s.expect("the-steps-restore-accounts", s.serves(mendLimit), "some shard takes no bet after books resend: %s", lastLines(out, 6)) {
		s.abandon(errors.New("the loss's halt has not ended"))
	}
}

// confirmReceipts notes what the command has sent for a customer, which names no versions, and requires that each was accepted.
func (s *fundsStory) confirmReceipts(c *customer, sent Tick) {
	f := s.load
	for _, ask := range c.receipts {
		hadVersion := ask.AccountVersion != 0
		ask.AccountVersion = 0
		byTheCommand := &Try{Ask: ask, How: place, Node: "books resend", Sent: sent, At: f.now(), Code: "unavailable"}
		f.keep(func() { f.books.Tries = append(f.books.Tries, byTheCommand) })
		t := f.insistOn(ask)
		s.expect("the-steps-restore-accounts", t.accepted() || hadVersion && t.Code == "already_exists", "{%v} got %s {%v%v}", ask, t.Code, t.Record, t.Entry)
	}
}

// writeReceipts lists them all in no order, whether they were lost or not, and returns the command's arguments.
func (s *fundsStory) writeReceipts() string {
	var lines []string
	for _, c := range s.customers {
		for _, a := range c.receipts {
			kind, amount, cause := "", fmt.Sprint(a.Amount), ""
			switch {
			case a.AccountStatus == excluded:
				kind, amount = "exclude", ""
			case a.AccountStatus == frozen:
				kind, amount = "freeze", ""
			case a.EntryKind == deposit:
				kind = "deposit"
			case a.EntryKind == withdrawal:
				kind = "withdrawal"
			case a.Kind == kindPayout:
				kind = "payout"
			case a.Kind == kindRelease:
				kind, cause = "release", strings.TrimPrefix(a.Cause.String(), "RELEASE_CAUSE_")
			default:
				continue
			}
			lines = append(lines, strings.Join([]string{kind, a.Market, a.Account, a.RequestId, amount, a.BetRequestId, cause}, ",")+"\n")
		}
	}
	rand.Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
	path := filepath.Join(s.work, "receipts.csv")
	must(os.WriteFile(path, []byte("kind,market,account,request_id,amount,bet_request_id,cause\n"+strings.Join(lines, "")), 0o644))
	return fmt.Sprintf("%s --lines %d", path, len(lines))
}

func (s *fundsStory) standingOf(c *customer) *pb.ReadAccountResponse {
	out := new(pb.ReadAccountResponse)
	s.load.readSurely(rand.IntN(2), "AccountService/ReadAccount", &pb.ReadAccountRequest{Account: c.bet.Account}, out)
	return out
}
