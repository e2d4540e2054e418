package stock

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-odds/homeward/client"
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

func (n *fakeNode) Invoke(ctx context.Context, _ string, _, _ proto.Message) (err error) {
	var answer <-chan time.Time
	n.set(func() {
		n.calls++
		if !n.dead {
			answer = time.After(n.delay)
		}
		if n.calls <= n.refusals {
			err = Pushback(connect.NewError(connect.CodeResourceExhausted, errors.New("busy")), n.pushback)
		}
	})
	select {
	case <-answer:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (n *fakeNode) Ready(ctx context.Context) (ready bool, _ error) {
	var dead bool
	n.set(func() { dead, ready = n.dead, !n.notReady })
	if dead {
		<-ctx.Done()
	}
	return ready, ctx.Err()
}

func (n *fakeNode) Close() {}

type unobserved struct{}

func (unobserved) Sent()                  {}
func (unobserved) Answered(client.Result) {}

// simulate runs a test on a clock of its own, with one node in each region.
func simulate(t *testing.T, noResend bool, test func(t *testing.T, north, south *fakeNode, send func() <-chan client.Result)) {
	synctest.Test(t, func(t *testing.T) {
		nodes := map[string]*fakeNode{"north": {delay: commit}, "south": {delay: commit}}
		cluster := client.Cluster{Nodes: []client.Node{{Site: "north", URL: "north"}, {Site: "south", URL: "south"}, {Site: "witness"}}}
		c, err := New(cluster, func(_ client.Cluster, url string) (Stub, error) { return nodes[url], nil }, noResend)
		if err != nil || c.Warm(t.Context()) != nil {
			t.Fatal(err)
		}
		defer c.Close()
		test(t, nodes["north"], nodes["south"], func() <-chan client.Result {
			result := make(chan client.Result, 1)
			done := func(r client.Result) { result <- r }
			if err := c.Send(client.Call{Request: client.Bet{}, Via: "north", Deadline: time.Now().Add(time.Minute), Observer: unobserved{}, Done: done}); err != nil {
				t.Fatal(err)
			}
			return result
		})
	})
}

func want(t *testing.T, result <-chan client.Result, region string, after time.Duration) {
	t.Helper()
	began := time.Now()
	if r := <-result; r.Err != nil || r.Region != region || time.Since(began) != after {
		t.Errorf("got %v from %q after %v, want an answer from %s after %v", r.Err, r.Region, time.Since(began), region, after)
	}
}

func TestCallsLeaveASilentRegionAndReturnToIt(t *testing.T) {
	simulate(t, false, func(t *testing.T, north, _ *fakeNode, send func() <-chan client.Result) {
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
	simulate(t, false, func(t *testing.T, north, south *fakeNode, send func() <-chan client.Result) {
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
		simulate(t, false, func(t *testing.T, north, south *fakeNode, send func() <-chan client.Result) {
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
		simulate(t, noResend, func(t *testing.T, north, south *fakeNode, send func() <-chan client.Result) {
			north.refusals, south.refusals = 2, 2
			if r := <-send(); (r.Err != nil) != noResend {
				t.Errorf("noResend is %v, and the call ended with %v", noResend, r.Err)
			}
		})
	}
}

func TestARefusedCallStaysAwayAsLongAsItIsAsked(t *testing.T) {
	simulate(t, false, func(t *testing.T, north, _ *fakeNode, send func() <-chan client.Result) {
		north.set(func() { north.refusals, north.pushback = 1, "900" })
		want(t, send(), "south", 900*time.Millisecond+2*commit)
	})
}
