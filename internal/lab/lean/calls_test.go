package lean

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

const commit = 40 * time.Millisecond

// fakeNode answers each call after a delay. A dead one answers nothing.
type fakeNode struct {
	mu       sync.Mutex
	dead     bool
	notReady bool
	delay    time.Duration
	refusals int // So many calls are refused first.
	pushback string
	calls    int
}

func (n *fakeNode) set(change func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change()
}

func (n *fakeNode) invoke(ctx context.Context, _ messages) (err error) {
	var answer <-chan time.Time
	n.set(func() {
		n.calls++
		if !n.dead {
			answer = time.After(n.delay)
		}
		if n.calls <= n.refusals {
			err = pushback(connect.NewError(connect.CodeResourceExhausted, errors.New("busy")), n.pushback)
		}
	})
	select {
	case <-answer:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (n *fakeNode) ready(ctx context.Context) (ready bool, _ error) {
	var dead bool
	n.set(func() { dead, ready = n.dead, !n.notReady })
	if dead {
		<-ctx.Done()
	}
	return ready, ctx.Err()
}

func (n *fakeNode) close() {}

// simulate runs a test on a clock of its own, with one node in each region.
func simulate(t *testing.T, noResend bool, test func(t *testing.T, north, south *fakeNode, send func() <-chan history.Entry)) {
	synctest.Test(t, func(t *testing.T) {
		nodes := map[string]*fakeNode{"http://127.0.0.1:1": {delay: commit}, "http://127.0.0.1:2": {delay: commit}}
		dial := func(_ client.Cluster, url string) stub { return nodes[url] }
		listed := []client.Node{{Site: "north", URL: "http://127.0.0.1:1"}, {Site: "south", URL: "http://127.0.0.1:2"}, {Site: "witness", URL: "http://127.0.0.1:3"}}
		c, err := watch(client.Cluster{Nodes: listed}, nil, dial)
		if err != nil || c.Warm(t.Context()) != nil {
			t.Fatal(err)
		}
		defer c.Close()
		s := c.newSender(Options{Way: StockJSON, NoResend: noResend, Ended: tell})
		s.way = newCalls(s, newLibraryCarrier(s, dial))
		go s.keepTurning()
		defer s.Close()
		test(t, nodes[listed[0].URL], nodes[listed[1].URL], func() <-chan history.Entry {
			return send(t, s, Request{Op: history.Place, Via: history.North, Call: client.Bet{}})
		})
	})
}

// send is for a sender whose entries go to tell.
func send(t *testing.T, s *Sender, r Request) <-chan history.Entry {
	entries := make(chan history.Entry, 2)
	if r.Note = entries; !s.Send(&r, time.Since(s.origin)) {
		t.Error("the sender is full")
	}
	return entries
}

// tell has room for a request's entry and one echo.
func tell(e *history.Entry, note any) {
	select {
	case note.(chan history.Entry) <- *e:
	default:
	}
}

// want allows for the turns that an alarm and each answer wait for.
func want(t *testing.T, result <-chan history.Entry, region string, after time.Duration) {
	t.Helper()
	began := time.Now()
	e := <-result
	if took := time.Since(began); e.Result != history.OK || e.From.String() != region || took < after || took > after+3*TurnEvery {
		t.Errorf("got %v from %q after %v, want an answer from %s after %v", e.Result, e.From, took, region, after)
	}
}

func TestCallsLeaveASilentRegionAndReturnToIt(t *testing.T) {
	simulate(t, false, func(t *testing.T, north, _ *fakeNode, send func() <-chan history.Entry) {
		want(t, send(), "north", commit)
		north.set(func() { north.dead = true })
		want(t, send(), "south", silence+commit)
		time.Sleep(checkEvery)
		want(t, send(), "south", commit)
		north.set(func() { north.dead = false })
		time.Sleep(2 * time.Second)
		want(t, send(), "north", commit)
	})
}

func TestANodeThatIsNotReadyIsTheLastResort(t *testing.T) {
	simulate(t, false, func(t *testing.T, north, south *fakeNode, send func() <-chan history.Entry) {
		north.set(func() { north.notReady = true })
		time.Sleep(2 * checkEvery)
		want(t, send(), "south", commit)
		south.set(func() { south.notReady = true })
		time.Sleep(2 * checkEvery)
		want(t, send(), "north", commit)
	})
}

func TestHedgesAreThrottledOnlyWhileTheFirstNodeAnswers(t *testing.T) {
	const calls = 3 * hedgeBurst
	for dead, hedges := range map[bool]int{false: hedgeBurst, true: calls} {
		simulate(t, false, func(t *testing.T, north, south *fakeNode, send func() <-chan history.Entry) {
			north.set(func() { north.dead, north.delay = dead, time.Second })
			for range calls {
				send()
			}
			time.Sleep(silence + commit)
			south.set(func() {
				if south.calls < hedges || south.calls > hedges+hedges/10 {
					t.Errorf("dead is %v, and %d of %d calls were hedged", dead, south.calls, calls)
				}
			})
		})
	}
}

func TestARefusalIsSentAgainUnlessThatIsForbidden(t *testing.T) {
	for _, noResend := range []bool{false, true} {
		simulate(t, noResend, func(t *testing.T, north, south *fakeNode, send func() <-chan history.Entry) {
			north.refusals, south.refusals = 2, 2
			if e := <-send(); (e.Result != history.OK) != noResend || e.Shed != noResend {
				t.Errorf("noResend is %v, and the call ended with %v", noResend, e.Result)
			}
		})
	}
}

func TestARefusedCallStaysAwayAsLongAsItIsAsked(t *testing.T) {
	simulate(t, false, func(t *testing.T, north, _ *fakeNode, send func() <-chan history.Entry) {
		north.set(func() { north.refusals, north.pushback = 1, "900" })
		want(t, send(), "south", 900*time.Millisecond+2*commit)
	})
}

// The audit must hear both regions, or it could not see them give one key two answers.
func TestTheSlowerAnswerToAHedgedCallIsAnEcho(t *testing.T) {
	simulate(t, false, func(t *testing.T, north, _ *fakeNode, send func() <-chan history.Entry) {
		north.set(func() { north.delay = time.Second })
		entries := send()
		want(t, entries, "south", silence+commit)
		time.Sleep(time.Second)
		if len(entries) != 1 {
			t.Fatal("North's answer has no entry")
		}
		if e := <-entries; !e.Echo || e.From != history.North || e.Result != history.OK {
			t.Errorf("North's answer became %+v", e)
		}
	})
}
