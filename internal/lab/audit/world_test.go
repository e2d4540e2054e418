package audit

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	homewardv1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

const final = "north.final"

// world is a ledger of one market, the statement of one account, and the history of the clients that made them.
type world struct {
	ledger  []history.Record
	south   func([]history.Record) []history.Record // Changes South's copy.
	entries []*history.Entry
	named   map[string]*history.Entry
	remote  []*history.Entry // Seen on a second machine.
	now     time.Duration
	epoch   uint64

	escrowOver     int64 // What the market shows beyond its true, funded escrow.
	statement      []history.Record
	southStatement func([]history.Record) []history.Record
	pagesRead      atomic.Int32 // Of the statement.
	held           int64
	heldFor        atomic.Int32 // The owner reads that show money held, before it is settled.

	actions    []string // Their kinds. If it is nil, the token may not list them.
	generation homewardv1.GenerationKind

	southDown bool
	southLags atomic.Int32 // The reads that South serves before it has caught up.
	options   Options
}

// cleanWorld tells a story in which every promise is kept, and put to the test.
func cleanWorld() *world {
	w := &world{named: map[string]*history.Entry{}, epoch: 1}
	back := history.Bet{Selection: 1, Side: history.Back, Price: 250, Stake: 30}
	lay := history.Bet{Selection: 8, Side: history.Lay, Price: 133, Stake: 10}

	w.append(history.Record{Key: history.Key{Market: final}, Outcome: history.Accepted, Status: history.Open, Version: 1})
	w.place("back", back, history.Record{Outcome: history.Accepted, Liability: 30})
	w.place("lay", lay, history.Record{Outcome: history.Accepted, Liability: 4})
	w.read("early read", history.ReadOwner)
	w.epoch = 2
	w.again("retry", "back")
	w.again("conflict", "back").Bet = lay
	w.named["conflict"].Result = history.AlreadyExists
	w.ask("resolve", history.Entry{Op: history.Resolve, Key: key("ana", "doubt")}, history.Record{Outcome: history.Aborted})
	late := w.again("late original", "resolve")
	late.Op, late.Bet = history.Place, back
	w.ask("suspend", history.Entry{Op: history.Suspend, Key: key("", "s1")}, history.Record{Outcome: history.Accepted, Status: history.Suspended, Version: 2})
	w.place("suspended", back, history.Record{Outcome: history.Rejected, Reason: history.Reason(homewardv1.Reason_REASON_MARKET_SUSPENDED)})
	w.read("local read", history.ReadLocal)
	w.ask("reopen", history.Entry{Op: history.Reopen, Key: key("", "s2"), MarketVersion: 2},
		history.Record{Outcome: history.Accepted, Status: history.Open, Version: 3, MarketVersion: 2})
	w.read("owner read", history.ReadOwner)
	w.place("malformed", history.Bet{}, history.Record{}).Result = history.Refused
	w.ledger = w.ledger[:len(w.ledger)-1]
	last := w.place("last", back, history.Record{Outcome: history.Accepted, Liability: 30})
	last.NotAfter = last.Record.DecidedAt
	return w
}

func key(account, id string) history.Key {
	return history.Key{Market: final, Account: account, RequestID: id}
}

func (w *world) append(rec history.Record) history.Record {
	rec.Position, rec.Epoch, rec.DecidedAt = uint64(len(w.ledger)+1), w.epoch, int64(len(w.ledger)+1)
	w.ledger = append(w.ledger, rec)
	return rec
}

// log adds a request that begins after the last one ended.
func (w *world) log(name string, e history.Entry) *history.Entry {
	e.Sent, e.Answered, e.Result, e.From = w.now+time.Second, w.now+2*time.Second, history.OK, history.South
	w.now = e.Answered
	w.entries, w.named[name] = append(w.entries, &e), &e
	return &e
}

func (w *world) ask(name string, e history.Entry, rec history.Record) *history.Entry {
	rec.Key, rec.Bet = e.Key, e.Bet
	e.Record, e.DurableIn = w.append(rec), history.North|history.South
	return w.log(name, e)
}

func (w *world) place(name string, bet history.Bet, rec history.Record) *history.Entry {
	return w.ask(name, history.Entry{Op: history.Place, Key: key("ana", name), Bet: bet}, rec)
}

func (w *world) again(name, first string) *history.Entry { return w.log(name, *w.named[first]) }

func (w *world) read(name string, op history.Op) {
	v := history.ViewOf(view(w.ledger))
	v.ServedBy, v.Authoritative = "south-1", op == history.ReadOwner
	w.log(name, history.Entry{Op: op, Key: history.Key{Market: final}, View: v})
}

// rewrite changes a record in the ledger and in every answer, as a server that is consistently wrong would.
func (w *world) rewrite(name string, change func(*history.Record)) {
	w.rewriteAt(&w.ledger[w.named[name].Record.Position-1], change)
}

func (w *world) rewriteAt(rec *history.Record, change func(*history.Record)) {
	old := *rec
	change(rec)
	for _, e := range w.entries {
		if e.Record == old {
			change(&e.Record)
		}
	}
}

func (w *world) forget(name string) {
	w.entries = slices.DeleteFunc(w.entries, func(e *history.Entry) bool { return e == w.named[name] })
}

func (w *world) audit(t *testing.T) *Report {
	t.Helper()
	o := w.options
	o.Cluster = client.Cluster{Nodes: []client.Node{w.serve(t, "north-1"), w.serve(t, "south-1")}}
	for _, entries := range [][]*history.Entry{w.entries, w.remote} {
		h := history.New()
		for _, e := range entries {
			h.Add(e)
		}
		o.Histories = append(o.Histories, h)
	}
	report, err := Run(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func (w *world) serve(t *testing.T, name string) client.Node {
	n, mux := &fakeNode{world: w, name: name}, http.NewServeMux()
	mux.Handle(homewardv1connect.NewMarketServiceHandler(n))
	mux.Handle(homewardv1connect.NewClusterServiceHandler(n))
	mux.Handle(homewardv1connect.NewBetServiceHandler(n))
	mux.Handle(homewardv1connect.NewAccountServiceHandler(n))
	mux.Handle(homewardv1connect.NewFeedServiceHandler(n))
	mux.Handle(homewardv1connect.NewAccessServiceHandler(n))
	mux.HandleFunc("/healthz", func(http.ResponseWriter, *http.Request) {}) // The SDK probes a node that is slow, and gives up one that fails.
	server := httptest.NewUnstartedServer(mux)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	if w.southDown && name == "south-1" {
		server.Close()
	}
	return client.Node{Name: name, URL: server.URL}
}

type fakeNode struct {
	homewardv1connect.UnimplementedAccessServiceHandler
	homewardv1connect.UnimplementedAccountServiceHandler
	homewardv1connect.UnimplementedBetServiceHandler
	homewardv1connect.UnimplementedMarketServiceHandler
	homewardv1connect.UnimplementedClusterServiceHandler
	*world
	name string
}

func (n *fakeNode) GetStatus(context.Context, *connect.Request[homewardv1.GetStatusRequest]) (*connect.Response[homewardv1.GetStatusResponse], error) {
	return connect.NewResponse(&homewardv1.GetStatusResponse{Node: n.name, Generation: &homewardv1.Generation{Kind: n.generation}}), nil
}

// ListActions gives one on each page.
func (n *fakeNode) ListActions(_ context.Context, req *connect.Request[homewardv1.ListActionsRequest]) (*connect.Response[homewardv1.ListActionsResponse], error) {
	if n.actions == nil {
		return nil, connect.NewError(connect.CodePermissionDenied, errors.New("not an operator"))
	}
	page := new(homewardv1.ListActionsResponse)
	if after := req.Msg.After; after < uint64(len(n.actions)) {
		page.Actions = []*homewardv1.Action{{Position: after + 1, Kind: n.actions[after]}}
	}
	return connect.NewResponse(page), nil
}

func (n *fakeNode) ResolveBet(_ context.Context, req *connect.Request[homewardv1.ResolveBetRequest]) (*connect.Response[homewardv1.ResolveBetResponse], error) {
	rec := n.append(history.Record{Key: key(req.Msg.Account, req.Msg.RequestId), Outcome: history.Aborted})
	return connect.NewResponse(&homewardv1.ResolveBetResponse{Record: toAPI(rec)}), nil
}

func (n *fakeNode) ReadMarket(_ context.Context, req *connect.Request[homewardv1.ReadMarketRequest]) (*connect.Response[homewardv1.ReadMarketResponse], error) {
	if req.Msg.Market != final {
		return nil, connect.NewError(connect.CodeNotFound, errors.New("no such market"))
	}
	records, local := n.ledger, req.Msg.Consistency == homewardv1.Consistency_CONSISTENCY_LOCAL
	if local && n.name == "south-1" {
		if n.south != nil {
			records = n.south(slices.Clone(records))
		}
		if n.southLags.Add(-1) >= 0 {
			records = records[:1]
		}
	}
	answer := view(records)
	answer.Escrow += n.escrowOver
	answer.FundedEscrow += n.escrowOver
	answer.ServedBy, answer.Authoritative = n.name, !local
	for _, rec := range records {
		if rec.Position > req.Msg.After && len(answer.Records) < int(req.Msg.Limit) {
			answer.Records = append(answer.Records, toAPI(rec))
		}
	}
	return connect.NewResponse(answer), nil
}

func (n *fakeNode) ReadMarkets(ctx context.Context, stream *connect.BidiStream[homewardv1.ReadMarketsRequest, homewardv1.ReadMarketsResponse]) error {
	for {
		batch, err := stream.Receive()
		if err != nil {
			return err
		}
		var answers homewardv1.ReadMarketsResponse
		for _, item := range batch.Items {
			answer := &homewardv1.ReadAnswer{Tag: item.Tag}
			ask := &homewardv1.ReadMarketRequest{Market: item.Market, After: item.After, Limit: item.Limit, Consistency: item.Consistency}
			if page, err := n.ReadMarket(ctx, connect.NewRequest(ask)); err != nil {
				answer.Error = &homewardv1.ItemError{Code: homewardv1.ErrorCode(connect.CodeOf(err))}
			} else {
				answer.Reading = page.Msg
			}
			answers.Answers = append(answers.Answers, answer)
		}
		if err := stream.Send(&answers); err != nil {
			return err
		}
	}
}

func (n *fakeNode) ReadAccounts(_ context.Context, stream *connect.BidiStream[homewardv1.ReadAccountsRequest, homewardv1.ReadAccountsResponse]) error {
	for {
		batch, err := stream.Receive()
		if err != nil {
			return err
		}
		var answers homewardv1.ReadAccountsResponse
		for _, item := range batch.Items {
			if item.Limit > 0 {
				n.pagesRead.Add(1)
			}
			answers.Answers = append(answers.Answers, &homewardv1.ReadAccountAnswer{Tag: item.Tag, Reading: n.readAccount(item)})
		}
		if err := stream.Send(&answers); err != nil {
			return err
		}
	}
}

func (n *fakeNode) ReadAccount(_ context.Context, req *connect.Request[homewardv1.ReadAccountRequest]) (*connect.Response[homewardv1.ReadAccountResponse], error) {
	return connect.NewResponse(n.readAccount(&homewardv1.ReadAccountItem{After: req.Msg.After, Limit: req.Msg.Limit, Consistency: req.Msg.Consistency})), nil
}

func (n *fakeNode) ReadFeed(_ context.Context, _ *connect.Request[homewardv1.ReadFeedRequest], out *connect.ServerStream[homewardv1.ReadFeedResponse]) error {
	all := n.readAccount(&homewardv1.ReadAccountItem{Limit: uint32(len(n.statement)), Consistency: homewardv1.Consistency_CONSISTENCY_LOCAL})
	return out.Send(&homewardv1.ReadFeedResponse{Entries: all.Entries, Cursor: "end"})
}

func (n *fakeNode) readAccount(item *homewardv1.ReadAccountItem) *homewardv1.ReadAccountResponse {
	entries, local := n.statement, item.Consistency == homewardv1.Consistency_CONSISTENCY_LOCAL
	if local && n.name == "south-1" && n.southStatement != nil {
		entries = n.southStatement(slices.Clone(entries))
	}
	answer := n.account(entries)
	answer.ServedBy, answer.Authoritative = n.name, !local
	if !local && n.heldFor.Add(-1) >= 0 {
		answer.Held++
	}
	for _, e := range entries[item.After:][:item.Limit] {
		bet := toAPI(e)
		answer.Entries = append(answer.Entries, &homewardv1.Entry{
			Kind: homewardv1.EntryKind(e.Line), RecordKind: homewardv1.RecordKind(e.Kind), Market: e.Market, Account: e.Account, RequestId: e.RequestID, Position: e.Position, Epoch: e.Epoch,
			Outcome: bet.Outcome, Reason: bet.Reason, Bet: bet.Bet, Amount: e.Amount, Balance: e.Balance, DecidedAt: bet.DecidedAt,
			Status: accountStatuses[e.Status], Version: e.Version, AccountVersion: e.MarketVersion, AskedBy: e.AskedBy,
			NotAfter: timestamppb.New(time.UnixMicro(e.NotAfter)),
		})
		if d := e.Details.Unpack(); e.Line == history.LimitChanged {
			answer.Entries[len(answer.Entries)-1].Limit = &homewardv1.LimitChange{
				Kind: homewardv1.LimitKind(d.Limit.Kind), Period: homewardv1.LimitPeriod(d.Limit.Period),
				Amount: &d.Limit.Amount, AppliesAt: timestamppb.New(time.UnixMicro(d.AppliesAt)),
			}
		}
	}
	return answer
}

var accountStatuses = map[history.Status]client.AccountStatus{history.Open: client.AccountOpen, history.Frozen: client.AccountFrozen, history.Excluded: client.AccountExcluded}

func (w *world) account(entries []history.Record) *homewardv1.ReadAccountResponse {
	v := &homewardv1.ReadAccountResponse{Status: client.AccountOpen, Version: 1, Epoch: w.epoch, Held: w.held}
	for _, e := range entries {
		v.Position, v.Balance = e.Position, e.Balance
		if e.Version != 0 {
			v.Status, v.Version = accountStatuses[e.Status], e.Version
		}
	}
	return v
}

func view(records []history.Record) *homewardv1.ReadMarketResponse {
	v := &homewardv1.ReadMarketResponse{Rules: &homewardv1.Rules{Selections: 8}}
	for _, rec := range records {
		v.Position, v.Epoch, v.Escrow = rec.Position, max(v.Epoch, rec.Epoch), v.Escrow+rec.Liability-moved(&rec)
		if history.Funded(rec.Account) {
			v.FundedEscrow += rec.Liability - moved(&rec)
		}
		if rec.Version != 0 {
			v.Status, v.Version = homewardv1.MarketStatus(rec.Status), rec.Version
		}
	}
	return v
}

func toAPI(r history.Record) *homewardv1.Record {
	d := r.Details.Unpack()
	var rules *homewardv1.Rules
	if r.IsChange() && r.RequestID == "" {
		rules = &homewardv1.Rules{Selections: 8, FundedOnly: d.FundedOnly}
		if d.Rules != nil {
			rules.MaxLiability = d.Rules.MaxLiability
		}
	}
	var notAfter *timestamppb.Timestamp
	if r.NotAfter != 0 {
		notAfter = timestamppb.New(time.UnixMicro(r.NotAfter))
	}
	return &homewardv1.Record{
		Market: r.Market, Account: r.Account, RequestId: r.RequestID, Position: r.Position, Epoch: r.Epoch,
		Outcome: homewardv1.Outcome(r.Outcome), Reason: homewardv1.Reason(r.Reason), Liability: r.Liability,
		Bet:       &homewardv1.Bet{Selection: r.Bet.Selection, Side: homewardv1.Side(r.Bet.Side), Price: r.Bet.Price, Stake: r.Bet.Stake},
		DecidedAt: timestamppb.New(time.UnixMicro(r.DecidedAt)), Status: homewardv1.MarketStatus(r.Status), Version: r.Version,
		MarketVersion: r.MarketVersion, Blanket: r.Blanket, AskedBy: r.AskedBy, Rules: rules, NotAfter: notAfter,
		Kind: homewardv1.RecordKind(r.Kind), BetRequestId: d.BetRequestID, Amount: d.Amount, Remaining: d.Remaining,
	}
}
