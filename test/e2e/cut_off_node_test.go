package e2e

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/survey"
	"github.com/kestrel-odds/homeward/test/harness"
)

// With three witnesses, South is dead and north-2 is cut off from the other nodes, but not from clients.
// Every shard has an owner, and north-2 says on /readyz that it is of no use.
func TestTheSDKsBetsGoRoundANodeThatIsCutOff(t *testing.T) {
	if testing.Short() {
		t.Skip("it loads nine processes for a while")
	}
	t.Parallel()
	const rate, length, promised = 200, 10 * time.Second, 10 * time.Second
	c := harness.Start(t, rig.Options{Nodes: 3, Witnesses: 3, Shards: 3})
	sdk := c.Client()
	var ids []string
	for i := range 30 {
		ids = append(ids, fmt.Sprintf("north.m%d", i))
		must(t, sdk.CreateMarkets(t.Context(), &client.Market{Id: ids[i], Selections: 2}))
	}
	c.AwaitEveryCopy()

	c.Fault("kill", "south")
	c.Fault("cut", "north-2")
	await(t, "north-1 and north-3 to own every shard", func() error {
		s, err := survey.Surveyor{Cluster: c.Cluster, Timeout: time.Second}.Take(t.Context())
		if err != nil {
			return err
		}
		owned := s.Node("north-1").Owns + s.Node("north-3").Owns
		return expect(len(s.Waiting()) == 0 && owned == len(s.Shards) && !s.Node("north-2").Ready, "they are %+v", s.Shards)
	})

	var (
		open               sync.WaitGroup
		slow, neverDecided atomic.Int64
		example            atomic.Pointer[error]
	)
	sent := 0
	for began := time.Now(); time.Since(began) < length; time.Sleep(2 * time.Millisecond) {
		for ; sent < int(time.Since(began).Seconds()*rate); sent++ {
			at := time.Now()
			open.Add(1)
			bet := client.Bet{Market: ids[sent%len(ids)], Account: "ana", Selection: 1, Side: client.Back, Price: 200, Stake: 1}
			must(t, sdk.Send(client.Call{Request: bet, Deadline: at.Add(promised), Done: func(r client.Result) {
				defer open.Done()
				if time.Since(at) > 2*time.Second {
					slow.Add(1)
				}
				if r.Err != nil {
					neverDecided.Add(1)
					example.CompareAndSwap(nil, &r.Err)
				}
			}}))
		}
	}
	open.Wait()
	if n := neverDecided.Load(); n > 0 {
		t.Errorf("every shard took bets, but of %d, %d waited over 2 s and %d had no answer in %v, such as: %v", sent, slow.Load(), n, promised, *example.Load())
	}
}
