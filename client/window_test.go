package client

import (
	"errors"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/api/admission"
)

// A seat that was never given up would narrow the window for good.
func TestABetThatItsRegionDidNotAnswerGivesUpItsSeat(t *testing.T) {
	w := &newWindows(1, new(Options))[0].plain
	lost, _ := w.rule.Admit(admission.Flow{}, 0)
	w.rule.Expired(lost, 0, 0) // So the rule is in force, with the least room.
	clock := &timers{began: time.Now()}
	for i := range 100 {
		s := seat{window: w, leg: north}
		if !s.take(nil, 0) {
			t.Fatalf("bet %d found no seat, though no other is in flight", i)
		}
		s.leave(&Result{Region: south.String()}, clock)
	}
}

func TestASeatThatWasKeptForABetIsFreedIfTheBetEnds(t *testing.T) {
	w := &newWindows(1, new(Options))[0].plain
	lost, _ := w.rule.Admit(admission.Flow{}, 0)
	w.rule.Expired(lost, 0, 0)
	c := &Client{timers: newTimers()}
	for i := range 100 {
		p := &pendingCall{Call: Call{Done: func(Result) {}}, client: c, deadline: never}
		p.ticket = (&seat{window: w}).queue(p)
		if i%2 == 0 { // The others end before their turn.
			w.serveLine(0)
			if p.ticket.kept == (admission.Seat{}) {
				t.Fatalf("no seat was kept for bet %d, though no other is in flight", i)
			}
		}
		p.finish(Result{})
	}
}

// lineRig is a client with a node in each region, and one shard whose window in North is full.
type lineRig struct {
	*Client
	nodes  [2]endpoint
	full   *window
	seated []*pendingCall
}

func newLineRig() *lineRig {
	r := &lineRig{Client: &Client{timers: newTimers()}}
	routes := &table{perHome: 1}
	for _, leg := range regions {
		routes.endpoints[leg] = []*endpoint{&r.nodes[leg]}
		routes.windows[leg] = newWindows(len(regions), &r.options)
	}
	r.router.table.Store(routes)
	r.full = &routes.windows[north][0].plain
	lost, _ := r.full.rule.Admit(admission.Flow{}, 0)
	r.full.rule.Expired(lost, 0, 0)
	for {
		p := r.offer("north.hot")
		if p.ticket != nil {
			p.finish(Result{})
			return r
		}
		r.seated = append(r.seated, p)
	}
}

// offer has a new bet look for a seat.
func (r *lineRig) offer(market string) *pendingCall {
	p := &pendingCall{Call: Call{Request: Bet{Market: market}, Done: func(Result) {}}, client: r.Client, deadline: never}
	p.heldBack(0)
	return p
}

func TestASeatThatComesFreeWakesTheOldestBet(t *testing.T) {
	r := newLineRig()
	oldest := r.offer("north.hot")
	r.offer("north.hot")
	r.seated[0].finish(Result{})
	if woken := r.timers.woken; len(woken) != 1 || woken[0] != oldest {
		t.Errorf("%d bets were woken, and it should be only the oldest", len(woken))
	}
}

func TestANewBetDoesNotTakeRoomFromOneThatWaits(t *testing.T) {
	r := newLineRig()
	old := r.offer("north.hot")
	r.full.rule.Withdrawn(r.seated[0].seat.place) // As when the window grows.
	if r.offer("north.hot").ticket == nil || old.heldBack(0) {
		t.Error("the new bet got the seat")
	}
}

// A ticket that stayed would be kept a seat that nobody takes. And MaxInFlight would not bound the line.
func TestABetLeavesTheLineWhenItEndsOrPassesOrItsRegionDies(t *testing.T) {
	for name, leave := range map[string]func(*lineRig, *pendingCall){
		"it ends": func(_ *lineRig, p *pendingCall) { p.finish(Result{}) },
		"it passes": func(r *lineRig, p *pendingCall) {
			p.Request = Bet{Market: "north.quiet"} // As when room comes for its market alone.
			p.heldBack(0)
		},
		"its region dies": func(r *lineRig, p *pendingCall) {
			r.nodes[north].failure.Store(new(errors.New("it is silent")))
			p.heldBack(0)
		},
	} {
		r := newLineRig()
		r.offer("north.hot")
		p := r.offer("north.hot")
		if leave(r, p); p.ticket != nil || r.full.line.Len() != 1 {
			t.Errorf("%s: the line has %d tickets", name, r.full.line.Len())
		}
	}
}

func TestOnlyAClientThatResendsLeavesRoomForABacklogAndAFailover(t *testing.T) {
	const failover = time.Second
	for _, resends := range []bool{false, true} {
		w := &newWindows(1, &Options{NoResend: !resends})[0]
		if w.plain.rule.OfferedAgain != resends || w.funded.rule.Budget > failover != resends {
			t.Errorf("it resends: %t; expects a backlog: %t; allows funded bets %v", resends, w.plain.rule.OfferedAgain, w.funded.rule.Budget)
		}
	}
}
