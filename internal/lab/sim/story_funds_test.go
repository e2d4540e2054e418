package sim

import (
	"strconv"
	"strings"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// storyAccount is the one funded account of a story. Its shard is not the market's, and its home is south-1.
const storyAccount = "south.ana"

// moneyRequests are the commands of the form VERB ID [of AMOUNT] [from BET] [for ACCOUNT] [on MARKET] at NODE [&]. The amount
// of "stake", which is a funded bet, is its liability, and that of "readmit" is the account's version.
var moneyRequests = map[string]struct {
	op   ledger.Op
	kind ledger.Kind
}{
	"stake":        {ledger.Place, ledger.KindBet},
	"abort":        {ledger.Resolve, ledger.KindBet},
	"deposit":      {ledger.Deposit, ledger.KindCashier},
	"withdraw":     {ledger.Withdraw, ledger.KindCashier},
	"freeze":       {ledger.SetAccountStatus, ledger.KindCashier},
	"exclude":      {ledger.SetAccountStatus, ledger.KindCashier},
	"readmit":      {ledger.SetAccountStatus, ledger.KindCashier},
	"release":      {ledger.Release, ledger.KindRelease},
	"payout":       {ledger.PayOut, ledger.KindPayout},
	"abort-payout": {ledger.Resolve, ledger.KindPayout},
	"get-payout":   {ledger.Get, ledger.KindPayout},
}

var storyStatuses = map[string]ledger.Status{"freeze": ledger.Frozen, "exclude": ledger.Excluded, "readmit": ledger.Open}

// doMoney reports whether it knows the command.
func (s *story) doMoney(verb string, args []string) bool {
	if _, ok := moneyRequests[verb]; ok {
		s.askMoney(verb, args)
		return true
	}
	switch verb {
	case "statement": // [for ACCOUNT] at NODE. It is an owner read.
		s.sayStatement(args, ledger.MaxPage)
	case "balance": // The same, with no entries.
		s.sayStatement(args, 0)
	case "stakes": // COUNT of AMOUNT at NODES. They are sent at once, each through all of those nodes.
		s.stakes(int(s.number(args[0])), s.number(args[2]), s.nodes(args[4]))
	case "payouts": // COUNT of AMOUNT at NODE. They are sent at once, and nobody waits for them.
		for range s.number(args[0]) {
			s.serial++
			payout := ledger.Request{Op: ledger.PayOut, Key: storyKey("payout", "many-"+strconv.Itoa(s.serial)), Amount: s.number(args[2])}
			s.c.client.call(s.nodes(args[4])[0], payout, nil)
		}
	case "deposits": // COUNT of AMOUNT for ACCOUNT at NODE
		said := s.said
		for range s.number(args[0]) {
			s.serial++
			s.askMoney("deposit", append([]string{"many-" + strconv.Itoa(s.serial)}, args[1:]...))
		}
		s.said = append(said, s.said[len(s.said)-1])
	case "once": // KIND ID is written. It returns before the record is on any disk.
		s.wait(func() bool { return s.c.logged(storyKey(args[0], args[1])) != nil })
	case "written": // KIND ID
		s.say("%s %s is written: %v", args[0], args[1], s.c.logged(storyKey(args[0], args[1])) != nil)
	case "close", "open": // MARKET &. It is closed or created at the first moment at which it can be.
		req := ledger.Request{Op: ledger.Create, Key: marketKey(args[0]), Rules: ledger.Rules{Selections: 2}}
		if verb == "close" {
			req = ledger.Request{Op: ledger.SetStatus, Key: ledger.Key{Market: args[0], RequestID: verb}, Status: ledger.Closed}
		}
		s.pester(verb+" "+args[0], req)
	case "halt": // ID, of every shard
		for _, id := range s.c.shards {
			s.c.client.insist(ledger.HaltRequest(ledger.Halt, id, ledger.HaltID(args[0])), func(*shard.Answer) {})
		}
		s.wait(func() bool { return s.c.client.undecided == 0 })
	case "end-halt": // ID
		for _, id := range s.c.shards {
			s.c.client.endHalt(id, ledger.HaltID(args[0]))
		}
		s.wait(func() bool { return s.c.client.undecided == 0 })
	default:
		return false
	}
	return true
}

var storyKinds = map[string]ledger.Kind{
	"bet": ledger.KindBet, "payout": ledger.KindPayout, "debit": ledger.KindDebit, "refund": ledger.KindRefund, "credit": ledger.KindPayoutCredit,
}

func storyKey(kind, id string) ledger.Key {
	return ledger.Key{Market: storyMarket, Account: storyAccount, RequestID: id}.As(storyKinds[kind])
}

func (s *story) number(word string) int64 {
	n, err := strconv.ParseInt(word, 10, 64)
	s.must(err)
	return n
}

func (s *story) askMoney(verb string, args []string) {
	key := ledger.Key{Account: storyAccount, RequestID: args[0]}.As(moneyRequests[verb].kind)
	req := ledger.Request{Op: moneyRequests[verb].op, Key: key, Status: storyStatuses[verb]}
	if !req.OnStatement() {
		req.Market = storyMarket
	}
	var at *machine
	for args = args[1:]; len(args) > 1; args = args[2:] {
		switch word, value := args[0], args[1]; {
		case word == "at":
			at = s.nodes(value)[0]
		case word == "for":
			req.Account = value
		case word == "on":
			req.Market = value
		case word == "from":
			req.BetRequestID, req.ReleaseCause = value, ledger.Cancelled
		case req.Op == ledger.Place:
			req.Bet = evens
			req.Bet.Stake = s.number(value)
		case req.Op == ledger.SetAccountStatus:
			req.MarketVersion = uint64(s.number(value))
		default:
			req.Amount = s.number(value)
		}
	}
	s.send(verb+" "+req.RequestID, req, at, len(args) == 0)
}

func (s *story) sayStatement(args []string, limit uint32) {
	account, at := storyAccount, s.nodes(args[len(args)-1])[0]
	if args[0] == "for" {
		account = args[1]
	}
	done := false
	s.c.client.call(at, ledger.Request{Op: ledger.Read, Key: accountKey(account), Limit: limit}, func(a *shard.Answer) {
		done = true
		s.say("%s: %s", account, outcome(a))
		if a.Reading == nil {
			return
		}
		for _, entry := range a.Reading.Records {
			what := strings.TrimSpace(kindNames[entry.Kind()])
			if entry.Kind() == ledger.KindCashier {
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

// pester sends a request to every leader of its shard, every few milliseconds until it is decided, and does not wait for that.
func (s *story) pester(name string, req ledger.Request) {
	decided := false
	var send func()
	send = func() {
		for _, r := range s.c.keeperOf(req.Key).leaders() {
			s.c.client.call(r.machine, req, func(a *shard.Answer) {
				if !decided && !a.Code.Undecided() {
					decided = true
					s.say("%s: %s", name, outcome(a))
				}
			})
		}
		if !decided {
			s.c.after(10*ms, send)
		}
	}
	send()
}
