package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"
)

const (
	deposit      = pb.EntryKind_ENTRY_KIND_DEPOSIT
	withdrawal   = pb.EntryKind_ENTRY_KIND_WITHDRAWAL
	debit        = pb.EntryKind_ENTRY_KIND_DEBIT
	refund       = pb.EntryKind_ENTRY_KIND_REFUND
	credit       = pb.EntryKind_ENTRY_KIND_CREDIT
	reversal     = pb.EntryKind_ENTRY_KIND_REVERSAL
	statusChange = pb.EntryKind_ENTRY_KIND_STATUS_CHANGE
	limitChange  = pb.EntryKind_ENTRY_KIND_LIMIT_CHANGE

	accountOpen = pb.AccountStatus_ACCOUNT_STATUS_OPEN
	excluded    = pb.AccountStatus_ACCOUNT_STATUS_EXCLUDED
	frozen      = pb.AccountStatus_ACCOUNT_STATUS_FROZEN
)

func isFunded(account string) bool { return strings.Contains(account, ".") }

// Ask is a request, as in Exchange. The other fields are for a key of kindEntry.
type Ask struct {
	*pb.Record
	EntryKind      pb.EntryKind
	AccountStatus  pb.AccountStatus
	AccountVersion uint64
	Until          *timestamppb.Timestamp
	Limit          *pb.LimitChange
}

func (a Ask) key() Key { return fullKey(a.Record) }

func (a Ask) String() string { return fmt.Sprint(a.item(place)) }

// entryKey names the request that an entry comes from, which may be a market's.
func entryKey(e *pb.Entry) Key {
	if e.Market == "" {
		return Key{kindEntry, "", e.Account, e.RequestId}
	}
	return Key{e.RecordKind, e.Market, e.Account, e.RequestId}
}

// Try is one attempt at an Ask, and what came back.
type Try struct {
	Ask       Ask
	How       Kind
	Node      string
	Sent, At  Tick
	Code      string
	Record    *pb.Record
	Entry     *pb.Entry
	DurableIn []string
}

func (t *Try) accepted() bool {
	return uint8(t.Record.GetOutcome()) == accepted || uint8(t.Entry.GetOutcome()) == accepted
}

// AccountRead is a read of an account that was answered. Out is nil for not_found.
type AccountRead struct {
	Account string
	Owner   bool
	Sent    Tick
	Out     *pb.ReadAccountResponse
}

// fundsClient is the clients of one generation. It keeps what they see in Books.
type fundsClient struct {
	*laterClient
	books *Books
	gone  atomic.Bool // the cluster has been destroyed, so doubts stay
}

// settle sends a request until its answer is final, or the cluster is gone. Each doubt has one chance in ten to be resolved instead.
func (f *fundsClient) settle(ask Ask, how Kind) *Try {
	for began, wait := time.Now(), 20*time.Millisecond; time.Since(began) < 3*mendLimit; wait = min(2*wait, time.Second) {
		if t := f.attempt(ask, how); !undecided(t.Code) || how == lookup || f.gone.Load() {
			return t
		}
		if time.Sleep(wait); ask.Kind != kindChange && chance(10) {
			how = resolve
		}
	}
	f.givingUp.Do(func() {
		f.expect("every-key-resolves", false, "{%v}", ask)
		f.try("status")
		f.expectNoExits()
		f.abandon(errors.New("a request is never answered"))
	})
	return new(Try)
}

func (f *fundsClient) attempt(ask Ask, how Kind) *Try { return f.attemptBy(ask, how, rand.IntN(100)) }

// attemptBy takes a number under 100, which chooses JSON, a gRPC call or, from 30 on, a stream.
func (f *fundsClient) attemptBy(ask Ask, how Kind, x int) *Try {
	f.mending.RLock()
	defer f.mending.RUnlock()
	node := f.cluster.anyAnswering(2 + count(chance(5)))
	t := &Try{Ask: ask, How: how, Node: f.cluster.Nodes[node].Name, Sent: f.now()}
	if x < 30 || how == lookup || ask.Kind == kindChange {
		f.callOnce(t, node, x < 10)
	} else {
		answer, code := f.onStream(node, ask.item(how))
		t.Code, t.Record, t.Entry, t.DurableIn = code, answer.GetRecord(), answer.GetEntry(), answer.GetDurableIn()
	}
	t.At = f.now()
	f.keep(func() { f.books.Tries = append(f.books.Tries, t) })
	return t
}

func (f *fundsClient) callOnce(t *Try, node int, asJSON bool) {
	ofMarket, ofAccount := new(pb.Receipt), new(pb.EntryReceipt) // Every answer to a single call has the fields of one.
	var out proto.Message = ofMarket
	if t.Ask.Kind == kindEntry {
		out = ofAccount
	}
	method, in := t.Ask.call(t.How)
	if asJSON {
		body, err := protojson.Marshal(in)
		must(err)
		t.Code = f.call(t.Node, f.cluster.Token, method, string(body), out)
	} else {
		t.Code = codeName(status.Code(f.cluster.call(f.conns[node], 3*time.Second, method, in, out)))
	}
	t.Record, t.Entry, t.DurableIn = ofMarket.Record, ofAccount.Entry, append(ofMarket.DurableIn, ofAccount.DurableIn...)
}

func (a Ask) item(how Kind) *pb.Item {
	it := itemOf(a.Record, how)
	if !it.Resolve {
		it.EntryKind, it.Status, it.AccountVersion, it.Until = a.EntryKind, a.AccountStatus, a.AccountVersion, a.Until
		if a.Limit != nil {
			it.LimitKind, it.LimitPeriod, it.Amount = a.Limit.Kind, a.Limit.Period, a.Limit.Amount
		}
	}
	return it
}

func (a Ask) call(how Kind) (method string, in proto.Message) {
	switch account, id := a.Account, a.RequestId; {
	case a.Kind != kindEntry:
		return callOf(a.Record, how)
	case how == lookup:
		return "AccountService/GetEntry", &pb.GetEntryRequest{Account: account, RequestId: id}
	case how == resolve:
		return "AccountService/ResolveEntry", &pb.ResolveEntryRequest{Account: account, RequestId: id}
	case a.EntryKind == deposit:
		return "AccountService/Deposit", &pb.DepositRequest{Account: account, RequestId: id, Amount: a.Amount}
	case a.EntryKind == withdrawal:
		return "AccountService/Withdraw", &pb.WithdrawRequest{Account: account, RequestId: id, Amount: a.Amount}
	case a.EntryKind == limitChange:
		return "AccountService/SetAccountLimit", &pb.SetAccountLimitRequest{Account: account, RequestId: id, Kind: a.Limit.Kind, Period: a.Limit.Period, Amount: a.Limit.Amount}
	default:
		return "AccountService/SetAccountStatus", &pb.SetAccountStatusRequest{Account: account, RequestId: id, Status: a.AccountStatus, AccountVersion: a.AccountVersion, Until: a.Until}
	}
}

// race settles some requests at once. Each may be raced by itself, by its resolve or by other terms, or be sent once and forgotten.
func (f *fundsClient) race(asks ...Ask) {
	var wg sync.WaitGroup
	soon := func(ask Ask, how Kind) {
		wg.Go(func() {
			time.Sleep(rand.N(1 + rand.N(80*time.Millisecond))) // so that it lands between any two steps of its rival
			f.settle(ask, how)
		})
	}
	for _, ask := range asks {
		switch rand.IntN(10) {
		case 0:
			soon(ask, place)
		case 1, 2:
			soon(ask, resolve)
		case 3:
			soon(ask.withOtherMoney(), place)
		case 4:
			wg.Go(func() { f.attempt(ask, place) })
			continue
		}
		soon(ask, place)
	}
	wg.Wait()
}

func (a Ask) withOtherMoney() Ask {
	a.Record = proto.CloneOf(a.Record)
	switch {
	case a.Kind == kindBet && chance(70):
		a.Bet.Stake = anyOf([]int64{a.Bet.Stake/2 + 1, a.Bet.Stake + 100, 100_000})
	case a.Kind == kindReversal:
		a.PayoutRequestId += "x"
	case a.EntryKind == limitChange:
		a.Limit = &pb.LimitChange{Kind: a.Limit.Kind, Period: a.Limit.Period, Amount: new(a.Limit.GetAmount() + 1)}
	case a.Until != nil:
		a.Until = timestamppb.New(a.Until.AsTime().Add(time.Millisecond))
	case a.EntryKind == statusChange:
		a.AccountVersion++
	case a.Kind == kindEntry && chance(30):
		a.EntryKind = deposit + withdrawal - a.EntryKind
	default:
		a.Record = withOtherTerms(a.Record)
	}
	return a
}

func (f *fundsClient) readAccount(account string, consistency pb.Consistency) *pb.ReadAccountResponse {
	r := AccountRead{account, consistency == pb.Consistency_CONSISTENCY_OWNER, f.now(), new(pb.ReadAccountResponse)}
	code := f.ask(f.cluster.anyAnswering(2), "AccountService/ReadAccount", &pb.ReadAccountRequest{Account: account, Consistency: consistency}, r.Out)
	if code != success {
		r.Out = nil
	}
	if code == success || code == "not_found" {
		f.keep(func() { f.books.Reads = append(f.books.Reads, r) })
	}
	return r.Out
}

func (f *fundsClient) ask(node int, method string, in, out proto.Message) (code string) {
	return codeName(status.Code(f.cluster.call(f.conns[node], 3*time.Second, method, in, out)))
}

// insistOn is settle for a request that must take effect, and so is never resolved.
func (f *fundsClient) insistOn(ask Ask) (t *Try) {
	decided := within(3*mendLimit, func() bool {
		t = f.attempt(ask, place)
		return !undecided(t.Code)
	})
	f.expect("every-key-resolves", decided, "{%v}", ask)
	return t
}
