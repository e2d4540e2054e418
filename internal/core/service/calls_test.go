package service

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/replica"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// callsRig is a replica's calls, on a real ledger whose log is never in memory. Its
// replica is an owner, unless the test gives it one.
type callsRig struct {
	appliedEpoch topology.Epoch

	neverReconciles
	*testing.T
	calls
	effects   replica.Effects
	draft     *ledger.Draft
	batches   [][]byte
	owner     topology.NodeID
	ownerless bool
	lapsed    bool
	gathers   bool
	lease     *lease.Lease
	sent      []message.Body
	decided   []string
}

func newCallsRig(t *testing.T) *callsRig {
	r := &callsRig{T: t, lease: lease.Begin(north, time.Second, lease.Renewal{}, 0)}
	l, err := ledger.Load(ledgertest.NewMemIndex(), r)
	if err != nil {
		t.Fatal(err)
	}
	r.calls, r.draft = newCalls(north, 0, r, r, l, nil, &r.effects), l.BeginDraft(2)
	r.ask(schema.Request{Op: schema.Create, Key: schema.Key{Market: "north.m"}, Rules: schema.Rules{Selections: 1}})
	r.release()
	r.answers()
	r.decided = nil
	return r
}

func (r *callsRig) Cached(uint64) (topology.Epoch, []byte, bool)       { return 0, nil, false }
func (r *callsRig) Read(i uint64) (topology.Epoch, []byte, error)      { return 1, r.batches[i-1], nil }
func (r *callsRig) deciding() bool                                     { return r.owner == 0 && !r.lapsed }
func (r *callsRig) inFlight() int                                      { return r.draft.InFlight() }
func (r *callsRig) ForwardTo() topology.NodeID                         { return r.owner }
func (r *callsRig) gathering() bool                                    { return r.gathers }
func (r *callsRig) OwnerAlive() bool                                   { return !r.ownerless }
func (r *callsRig) CutOff() bool                                       { return false }
func (r *callsRig) leadership() (*lease.Lease, uint64)                 { return r.lease, uint64(len(r.batches)) }
func (r *callsRig) DurableIn(uint64) topology.Sites                    { return topology.BothRegions }
func (r *callsRig) reading() *call.Reading                             { return &call.Reading{Epoch: r.appliedEpoch} }
func (r *callsRig) revoked(*schema.Request) bool                       { return false }
func (r *callsRig) needsClockCheck(*schema.Request) bool               { return false }
func (r *callsRig) mayCheckClock() bool                                { return false }
func (r *callsRig) WallTime() schema.Micros                            { return 0 }
func (r *callsRig) wall() schema.Micros                                { return 1 }
func (r *callsRig) ClockCheckedAfter([2]topology.NodeID) lease.Instant { return 0 }
func (r *callsRig) Seconder(topology.NodeID) topology.NodeID           { return 0 }
func (r *callsRig) awake() lease.Instant                               { return r.now }
func (r *callsRig) stamp() schema.Stamp                                { return schema.Stamp{} }
func (r *callsRig) shardOf(string) topology.ShardID                    { return 0 }
func (r *callsRig) mustWait(*schema.Request) bool                      { return false }
func (r *callsRig) whyFull() *Refusal                                  { return nil }
func (r *callsRig) worthSendingAhead(string, bool) bool                { return false }
func (r *callsRig) staysHere(*schema.Request) bool                     { return false }
func (r *callsRig) WhyWaiting() string                                 { return "waiting" }
func (r *callsRig) Send(_ topology.NodeID, body message.Body)          { r.sent = append(r.sent, body) }
func (r *callsRig) decide(req *schema.Request, _ topology.NodeID) *Refusal {
	if r.draft.Decide(req, 1) {
		r.decided = append(r.decided, req.RequestID)
	}
	return nil
}

func bet(id string) schema.Request {
	return schema.Request{Op: schema.Place, Key: schema.Key{Market: "north.m", Account: "ana", RequestID: id}, Bet: schema.Bet{Selection: 1, Side: schema.Back, Price: 200, Stake: 1}}
}

func as(op schema.Op, id string) schema.Request { return schema.Request{Op: op, Key: bet(id).Key} }

// ask submits requests, and works through the queue.
func (r *callsRig) ask(reqs ...schema.Request) {
	for _, req := range reqs {
		r.submit(&call.Call{Request: req}, 0)
	}
	for r.take() > 0 {
	}
	r.flush()
}

// release applies what has been decided.
func (r *callsRig) release() {
	r.batches = append(r.batches, r.draft.Seal(nil))
	entry := uint64(len(r.batches))
	if err := r.ledger.Apply(entry, 1, r.batches[entry-1], r.answerer(entry)); err != nil {
		r.Fatal(err)
	}
}

func (r *callsRig) pass(d time.Duration) {
	r.now = r.now.Add(d)
	r.tick()
	r.flush()
}

// answers describes those given since it was last called.
func (r *callsRig) answers() (said []string) {
	for _, reply := range r.effects.Replies {
		switch a := reply.Answer; {
		case a.Code != call.OK:
			said = append(said, [...]string{call.NotFound: "not-found", call.Conflict: "conflict", call.Unavailable: "unavailable", call.Overloaded: "overloaded"}[a.Code])
		case a.Reading != nil:
			said = append(said, fmt.Sprint("page-of-", len(a.Reading.Records)))
		default:
			said = append(said, fmt.Sprint(a.Record.Unpack().RequestID, "@", a.Record.Unpack().Position))
		}
	}
	r.effects.Replies = nil
	return said
}

func (r *callsRig) want(got any, want string) {
	r.Helper()
	if fmt.Sprint(got) != want {
		r.Fatalf("got %v, want %s", got, want)
	}
}

func TestRequestsWaitForTheBeatButNotForASecondOne(t *testing.T) {
	r := newCallsRig(t)
	r.owner, r.gathers = south, true
	r.pass(time.Millisecond)
	r.ask(bet("a"))
	r.ask(bet("b"))
	r.want(len(r.sent), "0")
	r.gathers = false
	r.pass(time.Millisecond)
	r.want(r.sent[0].(*message.Forward).Len(), "2")
	r.gathers = true
	r.onNewOwner()
	r.flush()
	r.want(len(r.sent), "2")
}

func TestCallsExpireInAQueueThatStandsStill(t *testing.T) {
	r := newCallsRig(t)
	r.submit(&call.Call{Request: bet("a")}, 0)
	r.submit(&call.Call{Request: as(schema.Resolve, "b")}, 0)
	r.submit(&call.Call{Request: bet("forwarded")}, south)
	r.pass(MaxWait)
	r.want(r.answers(), "[]")
	r.pass(time.Millisecond)
	r.want(r.answers(), "[unavailable unavailable]")
	r.want(r.idle(), "true")
}

func TestABetIsDecidedOnceAndAnsweredOnlyByItsRecord(t *testing.T) {
	r, other := newCallsRig(t), bet("a")
	other.Bet.Stake++
	r.ask(bet("a"), bet("a"), other)
	r.want(r.decided, "[a]")
	r.want(r.answers(), "[]")
	r.release()
	r.want(r.answers(), "[conflict a@2 a@2]")
}

func TestAResolveGoesAheadOfBets(t *testing.T) {
	r := newCallsRig(t)
	r.ask(bet("a"), as(schema.Resolve, "b"))
	r.want(r.decided, "[b a]")
}

func TestANewBetDoesNotWaitForAnOldKeyOrAPage(t *testing.T) {
	r := newCallsRig(t)
	r.ask(bet("old"))
	r.release()
	r.answers()
	r.ask(bet("old"), schema.Request{Op: schema.Read, Key: schema.Key{Market: "north.m"}, Limit: 9, Local: true}, bet("new"))
	r.release()
	r.want(r.answers(), "[new@3]")
	r.want(finishReads(&r.effects), "2")
	r.want(r.answers(), "[old@2 page-of-2]")
	r.want(r.decided, "[old new]")
}

func TestAForwardedRetryIsNotDecidedAgain(t *testing.T) {
	r := newCallsRig(t)
	r.ask(bet("old"))
	r.release()
	r.answers()
	r.submit(&call.Call{Request: bet("old")}, south)
	r.ask()
	finishReads(&r.effects)
	r.want(r.decided, "[old]")
	r.want(r.answers(), "[]")
}

func TestADiskThatHangsCostsOneUndecidedAnswer(t *testing.T) {
	r := newCallsRig(t)
	r.ask(bet("old"))
	r.release()
	r.answers()
	for range lookupBounds[replica.ReadKey].reads + 1 { // The last must wait for a read of its own.
		r.ask(bet("old"))
	}
	r.pass(MaxWait + 1)
	r.want(len(r.answers()), fmt.Sprint(lookupBounds[replica.ReadKey].reads+1))
	finishReads(&r.effects)
	r.want(r.answers(), "[]")
	r.want(r.idle(), "true")
}

func TestWaitingCallsGoToEachNewOwner(t *testing.T) {
	r := newCallsRig(t)
	r.owner = south
	r.ask(bet("a"))
	r.pass(forwardAgainAfter / 4)
	r.want(len(r.sent), "1")
	r.onNewOwner()
	r.flush()
	r.want(len(r.sent), "2")
	r.owner = 0
	r.onNewOwner()
	r.ask(bet("b"))
	r.decideWaiting(2)
	r.want(r.decided, "[a b]")
}

func TestACallThatNobodyDecidesIsForwardedAgainAndThenGivenUp(t *testing.T) {
	r := newCallsRig(t)
	r.owner = south
	r.ask(bet("a"))
	r.pass(forwardAgainAfter / 2)
	r.pass(forwardAgainAfter)
	r.want(len(r.sent), "2")
	r.pass(MaxWait)
	r.want(r.answers(), "[unavailable]")
}

func TestAnOwnerReadWaitsForARoundThatBeganAfterIt(t *testing.T) {
	r := newCallsRig(t)
	before := r.lease.Renew(0)
	r.ask(as(schema.Get, "a"))
	r.lease.Accept(three, south, before, 0)
	r.confirmReads()
	r.want(r.answers(), "[]")
	r.lease.Accept(three, south, r.lease.Renew(0), 0)
	r.confirmReads()
	r.want(r.answers(), "[not-found]")

	r.ask(as(schema.Get, "a"))
	r.failReads()
	r.want(r.answers(), "[unavailable]")
}

func TestOneTakeAndOneMessageAreBounded(t *testing.T) {
	r := newCallsRig(t)
	r.owner = south
	for i := range message.MaxForward + 1 {
		r.submit(&call.Call{Request: bet(fmt.Sprint(i))}, 0)
		r.refuse(&queued{from: south}, call.Overloaded, "busy")
	}
	r.refuse(&queued{from: south}, call.Unavailable, "mending")
	r.refuse(&queued{from: south2}, call.Unavailable, "mending")
	r.want(r.take(), fmt.Sprint(callsPerTake))
	r.ask()
	r.flush()
	var sizes []int
	for _, body := range r.sent {
		switch m := body.(type) {
		case *message.Forward:
			sizes = append(sizes, m.Len())
		case *Refusal:
			sizes = append(sizes, -len(m.Keys))
		}
	}
	r.want(sizes, fmt.Sprint([]int{message.MaxForward, 1, -message.MaxForward, -1, -1, -1}))
}

func TestKeysThatShareAHashDoNotShareAnAnswer(t *testing.T) {
	var w waiting
	w.add(queuedOf(call.Call{Request: bet("a")}, 0), 0, 7)
	w.add(queuedOf(call.Call{Request: bet("b")}, 0), 0, 7)
	var answered []string
	w.take(new(bet("a").Key), 7, func(c *queued) { answered = append(answered, c.Request.RequestID) })
	if fmt.Sprint(answered, w.open) != "[a] 1" {
		t.Errorf("answered %v, and %d are open", answered, w.open)
	}
}

func TestEachKindOfLookupHasBoundsOfItsOwn(t *testing.T) {
	for kind, req := range map[replica.ReadKind]schema.Request{
		replica.ReadKey: bet("a"), replica.ReadColdKey: {Op: schema.Place, Key: schema.Key{Market: "north.old"}}, replica.ReadPage: as(schema.Read, ""),
	} {
		r := newCallsRig(t)
		bounds, l := lookupBounds[kind], &r.lookups[kind]
		for range bounds.waiting + 1 {
			r.lookUp(&queued{Call: call.Call{Request: req}})
		}
		r.pass(MaxWait)
		r.want(r.answers(), "[overloaded]")
		r.want([]int{len(l.running), len(l.running[0].calls)}, fmt.Sprint([]int{bounds.reads, bounds.perRead}))
	}
}

func TestOwnerReadsAreBounded(t *testing.T) {
	r := newCallsRig(t)
	for range maxHeld + 1 {
		r.awaitConfirmation(new(queued))
	}
	r.want(r.answers(), "[overloaded]")
}

func TestAKeyThatCannotBeReadIsNotTakenForAbsent(t *testing.T) {
	r := newCallsRig(t)
	r.proceed(&queued{Call: call.Call{Request: bet("a")}}, 0, &finding{presence: ledger.Absent, err: ledger.ErrMending})
	r.want([]any{r.answers(), r.decided}, "[[unavailable] []]")
}

func TestWhichReadsNeedNeitherTheOwnerNorTheDisk(t *testing.T) {
	r, market := newCallsRig(t), schema.Key{Market: "north.m"}
	r.ask(schema.Request{Op: schema.Get, Key: bet("a").Key, Local: true},
		schema.Request{Op: schema.Read, Key: market, Local: true},
		schema.Request{Op: schema.Read, Key: market, Local: true, After: 1, Limit: 9})
	r.want(r.answers(), "[not-found page-of-0 page-of-0]")
	r.ask(schema.Request{Op: schema.Read, Key: schema.Key{Market: "north.none"}, Local: true})
	finishReads(&r.effects)
	r.want(r.answers(), "[not-found]")
}

// newCappedRig has a market on which ana has bet, too long ago for memory to know how much.
func newCappedRig(t *testing.T) *callsRig {
	r := newCallsRig(t)
	r.ask(schema.Request{Op: schema.Create, Key: schema.Key{Market: "north.capped"}, Rules: schema.Rules{Selections: 1, MaxLiability: 9}})
	r.ask(capped(bet("old")))
	for r.release(); r.ledger.CanDecide(new(capped(bet("new")))); {
		r.release()
	}
	r.answers()
	r.decided = nil
	return r
}

func capped(req schema.Request) schema.Request {
	req.Market = "north.capped"
	return req
}

func TestAnAccountsTotalIsReadOnlyForABetThatWasLetIn(t *testing.T) {
	r := newCappedRig(t)
	r.waiting.open = maxHeld
	r.ask(capped(bet("refused")), capped(schema.Request{Op: schema.Get, Key: bet("none").Key, Local: true}))
	r.want([]any{r.answers(), finishReads(&r.effects)}, "[[overloaded not-found] 0]")

	r.waiting.open = 0
	r.ask(capped(bet("new")), capped(bet("old")))
	r.want(finishReads(&r.effects), "2")
	r.release()
	r.want([]any{r.answers(), r.decided}, "[[old@2 new@3] [new]]")
}

func TestABetIsStillDecidedIfTheLeaseLapsedDuringItsRead(t *testing.T) {
	r := newCappedRig(t)
	r.ask(capped(bet("new")))
	r.lapsed = true
	finishReads(&r.effects)
	r.flush()
	r.want(r.decided, "[]")
	r.lapsed = false
	r.decideWaiting(1)
	r.flush()
	finishReads(&r.effects)
	r.want(r.decided, "[new]")
}

func TestReadersOfOldKeysCannotKeepACappedBetOut(t *testing.T) {
	r := newCappedRig(t)
	for range lookupBounds[replica.ReadKey].waiting {
		r.submit(&call.Call{Request: capped(schema.Request{Op: schema.Get, Key: bet("old").Key, Local: true})}, 0)
	}
	r.ask(capped(bet("new")))
	finishReads(&r.effects)
	r.want(r.decided, "[new]")
}

func TestALocalReadThatWaitsForTheDiskBeginsAgainInANewEpoch(t *testing.T) {
	r := newCallsRig(t)
	r.appliedEpoch = 1
	r.ask(schema.Request{Op: schema.Read, Key: schema.Key{Market: "north.m"}, Limit: 9, Local: true})
	r.startLookups()
	slow := r.effects.Reads
	r.effects.Reads = nil
	r.ask(bet("a"))
	r.release()
	r.answers()
	r.appliedEpoch++
	r.effects.Reads = slow
	finishReads(&r.effects)
	r.startLookups()
	finishReads(&r.effects)
	r.want(r.answers(), "[page-of-2]")
}

func TestAnOwnerReadThatWaitsForTheDiskDoesNotOutliveItsEpoch(t *testing.T) {
	for next, want := range map[string]string{"stays": "[page-of-1]", "steps down": "[unavailable]", "is elected again": "[unavailable]"} {
		r := newCallsRig(t)
		r.ask(schema.Request{Op: schema.Read, Key: schema.Key{Market: "north.m"}, Limit: 9})
		r.lease.Accept(three, south, r.lease.Renew(0), 0)
		r.confirmReads()
		r.startLookups()
		switch next {
		case "steps down":
			r.lease = nil
		case "is elected again":
			r.lease = lease.Begin(north, time.Second, lease.Renewal{}, 0)
		}
		finishReads(&r.effects)
		r.want(r.answers(), want)
	}
}

// Every change to the registry begins by reading its pages, so a token could otherwise block its own revocation.
func TestClientsPagesCannotKeepTheRegistryFromBeingRead(t *testing.T) {
	r := newCallsRig(t)
	r.ask(schema.Request{Op: schema.Create, Key: schema.Key{Market: schema.NotesMarket}, Rules: schema.Rules{Selections: 1}})
	r.release()
	for range 2 { // The first time also starts the reads that may run at once. They do not finish.
		for range lookupBounds[replica.ReadPage].waiting {
			r.submit(&call.Call{Request: schema.Request{Op: schema.Read, Key: schema.Key{Market: "north.m"}, Limit: 1, Local: true}}, 0)
		}
		r.ask()
	}
	r.answers()
	started := len(r.effects.Reads)

	r.ask(schema.Request{Op: schema.Read, Key: schema.Key{Market: schema.NotesMarket}, Limit: 100, Local: true})
	for _, read := range r.effects.Reads[started:] {
		read.Run()
		read.Then()
	}
	r.want(r.answers(), "[page-of-1]")
}

func TestOneTokensPagesLeaveRoomForAnothers(t *testing.T) {
	r := newCallsRig(t)
	page := schema.Request{Op: schema.Read, Key: schema.Key{Market: "north.m"}, Limit: 1, Local: true}
	for range 2 { // The first time also starts the reads that may run at once. They do not finish.
		for range lookupBounds[replica.ReadPage].waiting {
			r.submit(&call.Call{Request: page, Token: 1}, 0)
		}
		r.ask()
	}
	r.answers()

	const other = 2
	r.submit(&call.Call{Request: page, Token: other, Ticket: call.Ticket{Tag: other}}, 0)
	r.ask()
	isOthers := func(reply call.Reply) bool { return reply.Tag == other }
	if slices.ContainsFunc(r.effects.Replies, isOthers) {
		t.Fatalf("its page got %v", r.answers())
	}
	r.want(r.answers(), "[overloaded]") // The flood's newest has made room.

	// It waits for the reads that were running, and for one more of the flood's at most.
	for i := range lookupBounds[replica.ReadPage].reads + 2 {
		r.effects.Reads[i].Run()
		r.effects.Reads[i].Then()
		r.flush()
	}
	if i := slices.IndexFunc(r.effects.Replies, isOthers); i < 0 || r.effects.Replies[i].Answer.Code != call.OK {
		t.Errorf("its page is not among %v", r.answers())
	}
}

func TestTokensThatAllFloodShareAQueueEqually(t *testing.T) {
	const bound, tokens = 12, 3
	var f fairQueue[uint16]
	for token := range uint16(tokens) {
		for range 2 * bound {
			own := f.queueOf(0, token)
			f.push(own, 0, 1, token)
			f.trim(own, 1, bound, func(*uint16) {})
		}
	}
	var served []uint16
	for f.count > 0 {
		served = append(served, f.pop(f.next()))
	}
	if want := slices.Repeat([]uint16{1, 2, 0}, bound/tokens); !slices.Equal(served, want) {
		t.Errorf("served %v, want %v", served, want)
	}
}

// The new ledger may have their keys, and would never answer them.
func TestANewLedgerDropsTheCallsThatWait(t *testing.T) {
	r := newCallsRig(t)
	r.ask(bet("old"))
	r.release()
	r.answers()
	r.owner = south
	r.ask(bet("waits"), bet("old"))
	r.submit(&call.Call{Request: bet("queued")}, 0)
	r.setLedger(r.ledger)
	r.want(r.answers(), "[unavailable unavailable unavailable]")
	r.owner, r.decided = 0, nil
	for _, read := range r.effects.Reads {
		read.Run()
		read.Then()
	}
	r.onNewOwner()
	r.ask()
	r.want(r.decided, "[]")
	r.want(r.answers(), "[]")
}

// submit queues a slab of one call.
func (r *callsRig) submit(c *call.Call, from topology.NodeID) {
	r.calls.submit(SlabOf(c), from, arrival{})
}

// queuedOf returns a call as a replica would have it on its arrival at a time.
func queuedOf(c call.Call, since lease.Instant) *queued {
	q := new(queued)
	q.read(SlabOf(&c).At(0), since)
	return q
}

func TestPayoutsGoBehindBetsAndAFewInEachTurn(t *testing.T) {
	r := newCallsRig(t)
	submit := func(count int, req schema.Request) {
		for i := range count {
			req.RequestID = fmt.Sprint(req.Op.Name(), i)
			r.submit(&call.Call{Request: req}, 0)
		}
	}
	payout := schema.Request{Op: schema.PayOut, Key: bet("").As(schema.KindPayout), Amount: 1}
	submit(4*bulkPerTurn, payout)
	submit(callsPerTake+1, bet(""))
	r.take()
	r.want(r.decided[0], "place0")
	r.want(len(r.decided), fmt.Sprint(callsPerTake+bulkBesideOthers))
	r.decided = nil
	r.take()
	r.want(len(r.decided), fmt.Sprint(1+bulkPerTurn))
	r.want(pressing(&r.calls), "0")
}

func TestAForwardIsDatedOnlyForADeadlineAndOnceEveryNodeCanReadThat(t *testing.T) {
	for _, c := range []struct {
		inForce  protocol.Version
		notAfter schema.Micros
		sentAt   string
	}{{14, 5, "1"}, {14, 0, "0"}, {13, 5, "0"}} {
		r := newCallsRig(t)
		r.owner, r.inForce = south, func() protocol.Version { return c.inForce }
		req := bet("a")
		req.NotAfter = c.notAfter
		r.ask(req)
		r.want(r.sent[0].(*message.Forward).SentAt, c.sentAt)
	}
}

func TestASecondCoversOnlyItsSendersForwardsUpToItsOwn(t *testing.T) {
	var bets timedBets
	bets.laneFor(south).seconded.take(north, 1)
	bets.laneFor(topology.NodeID(south+1)).seconded.take(north, 9) // Another replica's forwards change nothing.
	for a, want := range map[arrival]bool{
		{seenBy: south, serial: 1}: true, {seenBy: south, serial: 1<<64 - 1}: true,
		{seenBy: south, serial: 2}: false, {seenBy: south, serial: 1 << 40}: false, {seenBy: north, serial: 1}: false, {serial: 1}: false,
	} {
		if bets.laneFor(a.seenBy).seconded.covers(a.serial) != want {
			t.Errorf("that it covers %+v is %v", a, !want)
		}
	}
}
