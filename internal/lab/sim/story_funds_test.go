package sim

import (
	"strconv"
	"strings"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// storyAccount is the one funded account of a story. Its shard is not the market's, and its home is south-1.
const storyAccount = "south.ana"

// moneyRequests are the commands of the form VERB ID [of AMOUNT] [from BET] [for ACCOUNT] [on MARKET] at NODE [&]. The amount
// of "stake", which is a funded bet, is its liability, and that of "readmit" is the account's version.
var moneyRequests = map[string]struct {
	op   schema.Op
	kind schema.Kind
}{
	"stake":        {schema.Place, schema.KindBet},
	"abort":        {schema.Resolve, schema.KindBet},
	"deposit":      {schema.Deposit, schema.KindCashier},
	"withdraw":     {schema.Withdraw, schema.KindCashier},
	"freeze":       {schema.SetAccountStatus, schema.KindCashier},
	"exclude":      {schema.SetAccountStatus, schema.KindCashier},
	"readmit":      {schema.SetAccountStatus, schema.KindCashier},
	"release":      {schema.Release, schema.KindRelease},
	"payout":       {schema.PayOut, schema.KindPayout},
	"reverse":      {schema.ReversePayout, schema.KindReversal},
	"abort-payout": {schema.Resolve, schema.KindPayout},
	"get-payout":   {schema.Get, schema.KindPayout},
}

var storyStatuses = map[string]schema.Status{"freeze": schema.Frozen, "exclude": schema.Excluded, "readmit": schema.Open}

// doMoney reports whether it knows the command.
func (s *story) doMoney(verb string, args []string) bool {
	if _, ok := moneyRequests[verb]; ok {
		s.askMoney(verb, args)
		return true
	}
	switch verb {
	case "statement": // [for ACCOUNT] at NODE. It is an owner read.
		s.sayStatement(args, schema.MaxPage)
	case "balance": // The same, with no entries.
		s.sayStatement(args, 0)
	case "stakes": // COUNT of AMOUNT at NODES. They are sent at once, each through all of those nodes.
		s.stakes(int(s.number(args[0])), s.number(args[2]), s.nodes(args[4]))
	case "payouts": // COUNT of AMOUNT at NODE. They are sent at once, and nobody waits for them.
		for range s.number(args[0]) {
			s.serial++
			payout := schema.Request{Op: schema.PayOut, Key: storyKey("payout", "many-"+strconv.Itoa(s.serial)), Amount: s.number(args[2])}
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
		req := schema.Request{Op: schema.Create, Key: marketKey(args[0]), Rules: schema.Rules{Selections: 2}}
		if verb == "close" {
			req = schema.Request{Op: schema.SetStatus, Key: schema.Key{Market: args[0], RequestID: verb}, Status: schema.Closed}
		}
		s.pester(verb+" "+args[0], req)
	case "halt": // ID, of every shard
		for _, id := range s.c.shards {
			s.c.client.insist(schema.HaltRequest(schema.Halt, id, schema.HaltID(args[0])), func(*call.Answer) {})
		}
		s.wait(func() bool { return s.c.client.undecided == 0 })
	case "end-halt": // ID
		for _, id := range s.c.shards {
			s.c.client.endHalt(id, schema.HaltID(args[0]))
		}
		s.wait(func() bool { return s.c.client.undecided == 0 })
	default:
		return false
	}
	return true
}

var storyKinds = map[string]schema.Kind{
	"bet": schema.KindBet, "payout": schema.KindPayout, "debit": schema.KindDebit, "refund": schema.KindRefund, "credit": schema.KindPayoutCredit,
}

func storyKey(kind, id string) schema.Key {
	return schema.Key{Market: storyMarket, Account: storyAccount, RequestID: id}.As(storyKinds[kind])
}

func (s *story) number(word string) int64 {
	n, err := strconv.ParseInt(word, 10, 64)
	s.must(err)
	return n
}

func (s *story) askMoney(verb string, args []string) {
	key := schema.Key{Account: storyAccount, RequestID: args[0]}.As(moneyRequests[verb].kind)
	req := schema.Request{Op: moneyRequests[verb].op, Key: key, Status: storyStatuses[verb]}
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
			req.BetRequestID, req.ReleaseCause = value, schema.Cancelled
		case word == "undoing":
			req.BetRequestID = value
		case req.Op == schema.Place:
			req.Bet = evens
			req.Bet.Stake = s.number(value)
		case req.Op == schema.SetAccountStatus:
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
	s.c.client.call(at, schema.Request{Op: schema.Read, Key: accountKey(account), Limit: limit}, func(a *call.Answer) {
		done = true
		s.say("%s: %s", account, outcome(a))
		if a.Reading == nil {
			return
		}
		for _, entry := range a.Reading.Records {
			what := strings.TrimSpace(kindNames[entry.Kind()])
			if entry.Kind() == schema.KindCashier {
				what = opNames[entry.Op]
			}
			s.say("  %s %s: %s", what, entry.RequestID, describeRecord(&entry))
		}
	})
	s.wait(func() bool { return done })
}

// stakes sends each bet until it is decided, and says what became of them at the next "rest".
func (s *story) stakes(count int, amount int64, entrances []*machine) {
	outcomes := map[schema.Key]schema.Outcome{}
	for range count {
		s.serial++
		bet := schema.Request{Op: schema.Place, Key: storyKey("bet", "many-"+strconv.Itoa(s.serial)), Bet: evens}
		bet.Bet.Stake = amount
		for _, n := range entrances {
			s.c.client.call(n, bet, func(*call.Answer) {
				s.c.client.insist(bet, func(a *call.Answer) { outcomes[bet.Key] = a.Record.Unpack().Outcome })
			})
		}
	}
	s.atRest = func() {
		counts := map[schema.Outcome]int{}
		for _, o := range outcomes {
			counts[o]++
		}
		s.say("of %d bets, %d accepted and %d rejected", count, counts[schema.Accepted], counts[schema.Rejected])
	}
}

// pester sends a request to every leader of its shard, every few milliseconds until it is decided, and does not wait for that.
func (s *story) pester(name string, req schema.Request) {
	decided := false
	var send func()
	send = func() {
		for _, r := range s.c.keeperOf(req.Key).leaders() {
			s.c.client.call(r.machine, req, func(a *call.Answer) {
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
