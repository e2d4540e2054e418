package sim

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// storyAccount is the one funded account of a story. Its shard is not the market's, and its home is south-1.
const storyAccount = "south.ana"

// moneyRequests are the commands of the form VERB ID [of AMOUNT] [for ACCOUNT] at NODE [&]. The amount
// of "stake", which is a funded bet, is its liability, and that of "readmit" is the account's version.
var moneyRequests = map[string]ledger.Request{
	"stake":        {Op: ledger.Place},
	"abort":        {Op: ledger.Resolve},
	"deposit":      {Op: ledger.Deposit, Key: ledger.Key{Kind: ledger.Cashier}},
	"withdraw":     {Op: ledger.Withdraw, Key: ledger.Key{Kind: ledger.Cashier}},
	"exclude":      {Op: ledger.SetStatus, Key: ledger.Key{Kind: ledger.Cashier}, Status: ledger.Frozen},
	"readmit":      {Op: ledger.SetStatus, Key: ledger.Key{Kind: ledger.Cashier}, Status: ledger.Open},
	"payout":       {Op: ledger.PayOut, Key: ledger.Key{Kind: ledger.Payout}},
	"abort-payout": {Op: ledger.Resolve, Key: ledger.Key{Kind: ledger.Payout}},
	"get-payout":   {Op: ledger.Get, Key: ledger.Key{Kind: ledger.Payout}},
}

// doMoney reports whether it knows the command.
func (s *story) doMoney(verb string, args []string) bool {
	if req, ok := moneyRequests[verb]; ok {
		s.askMoney(verb, req, args)
		return true
	}
	switch verb {
	case "statement": // at NODE. It is an owner read.
		s.sayStatement(s.nodes(args[1])[0])
	case "stakes": // COUNT of AMOUNT at NODES. They are sent at once, each through all of those nodes.
		s.stakes(int(s.number(args[0])), s.number(args[2]), s.nodes(args[4]))
	case "payouts": // COUNT of AMOUNT at NODE. They are sent at once, and nobody waits for them.
		for range s.number(args[0]) {
			s.serial++
			payout := ledger.Request{Op: ledger.PayOut, Key: storyKey("payout", "many-"+strconv.Itoa(s.serial)), Amount: s.number(args[2])}
			s.c.client.call(s.nodes(args[4])[0], payout, nil)
		}
	case "flood": // COUNT at NODE
		s.flood(s.number(args[0]), s.nodes(args[2])[0])
	case "deposits": // COUNT of AMOUNT for ACCOUNT at NODE
		said := s.said
		for range s.number(args[0]) {
			s.serial++
			s.askMoney("deposit", moneyRequests["deposit"], append([]string{"many-" + strconv.Itoa(s.serial)}, args[1:]...))
		}
		s.said = append(said, s.said[len(s.said)-1])
	case "once": // KIND ID is written. It returns before the record is on any disk.
		s.wait(func() bool { return s.c.logged(storyKey(args[0], args[1])) != nil })
	case "written": // KIND ID
		s.say("%s %s is written: %v", args[0], args[1], s.c.logged(storyKey(args[0], args[1])) != nil)
	case "excused": // The keys whose books need not balance.
		s.sayExcused()
	default:
		return false
	}
	return true
}

var storyKinds = map[string]ledger.Kind{"bet": ledger.OnMarket, "payout": ledger.Payout, "debit": ledger.Debit, "refund": ledger.Refund, "credit": ledger.Credit}

func storyKey(kind, id string) ledger.Key {
	return ledger.Key{Kind: storyKinds[kind], Market: storyMarket, Account: storyAccount, RequestID: id}
}

func (s *story) number(word string) int64 {
	n, err := strconv.ParseInt(word, 10, 64)
	s.must(err)
	return n
}

func (s *story) askMoney(verb string, req ledger.Request, args []string) {
	req.RequestID = args[0]
	req.Account = storyAccount
	if req.Kind != ledger.Cashier {
		req.Market = storyMarket
	}
	var at *machine
	for args = args[1:]; len(args) > 1; args = args[2:] {
		switch word, value := args[0], args[1]; {
		case word == "at":
			at = s.nodes(value)[0]
		case word == "for":
			req.Account = value
		case req.Op == ledger.Place:
			req.Bet = evens
			req.Bet.Stake = s.number(value)
		case req.Op == ledger.SetStatus:
			req.MarketVersion = uint64(s.number(value))
		default:
			req.Amount = s.number(value)
		}
	}
	s.send(verb+" "+req.RequestID, req, at, len(args) == 0)
}

func (s *story) sayStatement(at *machine) {
	done := false
	s.c.client.call(at, ledger.Request{Op: ledger.Read, Key: accountKey(storyAccount), Limit: ledger.MaxPage}, func(a *shard.Answer) {
		done = true
		s.say("%s: %s", storyAccount, outcome(a))
		if a.Reading == nil {
			return
		}
		for _, entry := range a.Reading.Records {
			what := strings.TrimSpace(kindNames[entry.Kind])
			if entry.Kind == ledger.Cashier {
				what = opNames[entry.Op]
			}
			s.say("  %s %s: %s", what, entry.RequestID, describeRecord(&entry))
		}
	})
	s.wait(func() bool { return done })
}

// stakes sends each bet until it is decided, and says what became of them at the next "rest".
func (s *story) stakes(count int, amount int64, entrances []*machine) {
	outcomes := map[ledger.Key]ledger.Outcome{}
	for range count {
		s.serial++
		bet := ledger.Request{Op: ledger.Place, Key: storyKey("bet", "many-"+strconv.Itoa(s.serial)), Bet: evens}
		bet.Bet.Stake = amount
		for _, n := range entrances {
			s.c.client.call(n, bet, func(*shard.Answer) {
				s.c.client.insist(bet, func(a *shard.Answer) { outcomes[bet.Key] = a.Record.Outcome })
			})
		}
	}
	s.atRest = func() {
		counts := map[ledger.Outcome]int{}
		for _, o := range outcomes {
			counts[o]++
		}
		s.say("of %d bets, %d accepted and %d rejected", count, counts[ledger.Accepted], counts[ledger.Rejected])
	}
}

// flood sends a funded bet each millisecond, and none of them twice.
func (s *story) flood(count int64, at *machine) {
	var refused []ledger.Key
	for range count {
		s.serial++
		bet := ledger.Request{Op: ledger.Place, Key: storyKey("bet", "many-"+strconv.Itoa(s.serial)), Bet: evens}
		s.c.client.call(at, bet, func(a *shard.Answer) {
			if a.Code == shard.Overloaded {
				refused = append(refused, bet.As(ledger.Debit))
			}
		})
		s.c.runFor(ms)
	}
	s.c.runFor(time.Second)
	s.say("some were refused: %v", len(refused) > 0)
	s.say("one of those was debited: %v", slices.ContainsFunc(refused, func(key ledger.Key) bool { return s.c.logged(key) != nil }))
}

func (s *story) sayExcused() {
	var ids []string
	for _, c := range s.c.client.calls {
		if name := fmt.Sprint(kindNames[c.Kind], c.RequestID); s.c.lostKeys[c.Key] && !slices.Contains(ids, name) {
			ids = append(ids, name)
		}
	}
	s.say("excused: [%s]", strings.Join(ids, ", "))
}
