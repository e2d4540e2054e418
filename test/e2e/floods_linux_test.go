package e2e

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/procfs"
	"google.golang.org/protobuf/proto"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
)

// With each kind of write in turn, one token floods the derby's shard through every node, and heeds no credits.
// Another bets on that shard, suspends and halts.
//
// In every round, each stop must be recorded while the flood goes on, none may be refused for load, and memory must stay bounded.
//
// The rest needs cores that nothing else takes: that no owner changes, and that every call is decided at its first attempt. A busy
// machine can starve a node by itself, so for that part alone each kind has five rounds in which to show a clean one.
// TestWritesThatComeInBulkAreMetered asks the same in simulated time, where it allows no second try.
func TestNoFloodOfWritesShutsOutAnotherToken(t *testing.T) {
	if testing.Short() {
		t.Skip("it floods a cluster")
	}
	const rounds = 5
	c := start(t, rig.Options{Threads: 1})
	c.operate("market create " + busyMarketOn(0))
	secret := c.newToken("flood", "admin")
	for _, kind := range floods() {
		var spoiled []error
		for range rounds {
			err := c.floodOnce(secret, kind)
			c.mustHaveBoundedMemory(kind)
			if err == nil {
				break
			}
			t.Logf("%s: %v", kind.name, err)
			spoiled = append(spoiled, err)
			c.awaitHome()
		}
		if len(spoiled) == rounds {
			t.Errorf("no flood of %s left the other token alone", kind.name)
		}
	}
}

func (c *cluster) mustHaveBoundedMemory(kind kindOfFlood) {
	const mostMemory = 1536 << 20
	for _, node := range founders {
		process, err := procfs.NewProc(c.pid(node))
		must(c.t, err)
		status, err := process.NewStatus()
		if must(c.t, err); status.VmHWM > mostMemory {
			c.t.Fatalf("after a flood of %s, %s has had %d MiB", kind.name, node, status.VmHWM>>20)
		}
	}
}

// floodOnce plays one round. A stop that is shut out fails the test. It returns only the trouble that a starved node could explain.
func (c *cluster) floodOnce(secret string, kind kindOfFlood) error {
	const length, fewestRecords = time.Second, 1000
	before := c.ownersEpochs()
	ctx, stop := context.WithCancel(c.t.Context())
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	var recorded atomic.Int64
	var flooders sync.WaitGroup
	for _, node := range founders {
		f := &flooder{ctx: ctx, transport: transport, secret: secret, keys: &c.keys, recorded: &recorded}
		f.bets = homewardv1connect.NewBetServiceClient(f, c.node(node).URL)
		f.markets = homewardv1connect.NewMarketServiceClient(f, c.node(node).URL)
		flooders.Go(func() { kind.send(f) })
	}
	var err error
	for began, i := time.Now(), 0; time.Since(began) < length || err == nil && recorded.Load() < fewestRecords; i++ {
		err = errors.Join(err, c.betAndStop(kind, founders[i%len(founders)]), expect(time.Since(began) < patience, "the flood made only %d records", recorded.Load()))
	}
	// The halt comes last, since it changes what the flood costs.
	halt := fmt.Sprint("halt-", c.keys.Add(1))
	unhalted := mustStop[pb.HaltResponse](c, kind, "south-1", "MarketService/Halt", &pb.HaltRequest{Halt: halt})
	stop()
	flooders.Wait()
	var ended *pb.ResumeResponse
	await(c.t, "the halt to end", func() (err error) {
		ended, err = attempt[pb.ResumeResponse](c, "north-1", "MarketService/Resume", &pb.ResumeRequest{Halt: halt, AllowPartial: true})
		return errors.Join(err, expect(len(ended.GetUndecided()) == 0, "it says %v", ended))
	})
	// A halt that is recorded everywhere still needs a word from each owner, and does not wait for one that has missed a heartbeat.
	if refused(unhalted, "unavailable", "silent: ") == nil && len(ended.Resumed) == len(markets) {
		unhalted = nil
	}
	after := c.ownersEpochs()
	return errors.Join(err, unhalted, expect(slices.Equal(before, after), "the epochs went from %v to %v", before, after))
}

// betAndStop sends some bets, a suspension and a self-exclusion at once, all for the derby's shard.
func (c *cluster) betAndStop(kind kindOfFlood, node string) error {
	const bets = 8
	id := fmt.Sprint("stop-", c.keys.Add(1))
	var calls sync.WaitGroup
	failures := make([]error, bets+2)
	for i := range bets {
		calls.Go(func() { _, failures[i] = c.tryPlace(node, c.newBet(derby)) })
	}
	calls.Go(func() {
		suspension := &pb.SetMarketStatusRequest{Market: busyMarketOn(0), RequestId: id, Status: pb.MarketStatus_MARKET_STATUS_SUSPENDED}
		failures[bets] = mustStop[pb.SetMarketStatusResponse](c, kind, node, setStatus, suspension)
	})
	calls.Go(func() {
		exclusion := &pb.SetAccountStatusRequest{Account: busyMarketOn(0), RequestId: id, Status: pb.AccountStatus_ACCOUNT_STATUS_EXCLUDED}
		failures[bets+1] = mustStop[pb.EntryReceipt](c, kind, node, "AccountService/SetAccountStatus", exclusion)
	})
	calls.Wait()
	return errors.Join(failures...)
}

// mustStop sends a stop until it is recorded, and returns the error of its first attempt. A starved node may leave a stop
// undecided, but only a flood can have it refused for load. That fails the test, as does a stop that never gets through.
func mustStop[R any](c *cluster, kind kindOfFlood, node, method string, stop proto.Message) (first error) {
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		_, err := attempt[R](c, node, method, stop)
		if first = cmp.Or(first, err); err == nil {
			return first
		}
		if refused(err, "resource_exhausted", "") == nil || time.Since(began) > patience {
			c.t.Errorf("a flood of %s shut out %s at %s: %v", kind.name, method, node, err)
			return first
		}
	}
}

func (c *cluster) ownersEpochs() (epochs []uint64) {
	for _, market := range markets {
		epochs = append(epochs, c.ownerRead("north-1", market).Epoch)
	}
	return epochs
}

type kindOfFlood struct {
	name string
	send func(*flooder)
}

func floods() []kindOfFlood {
	const entry = pb.RecordKind_RECORD_KIND_ENTRY
	bet, one := &pb.Bet{Selection: 1, Side: pb.Side_SIDE_BACK, Price: 200, Stake: 1}, new(int64(1))
	return []kindOfFlood{
		{"bets", onPlaceBets(func(id string) *pb.Item { return &pb.Item{Market: derby, Account: id, Bet: bet} })},
		{"resolves", onPlaceBets(func(id string) *pb.Item { return &pb.Item{Market: derby, Account: id, Resolve: true} })},
		{"cancels", onPlaceBets(func(id string) *pb.Item {
			return &pb.Item{Market: derby, Account: id, Kind: pb.RecordKind_RECORD_KIND_CANCEL, BetRequestId: "b"}
		})},
		{"releases", onMoveFunds(func(id string) *pb.Item {
			return &pb.Item{Market: derby, Account: id, Kind: pb.RecordKind_RECORD_KIND_RELEASE, BetRequestId: "b", Cause: pb.ReleaseCause_RELEASE_CAUSE_CANCELLED}
		})},
		{"payouts", onMoveFunds(func(id string) *pb.Item {
			return &pb.Item{Market: derby, Account: id, Kind: pb.RecordKind_RECORD_KIND_PAYOUT, Amount: one}
		})},
		{"deposits", onMoveFunds(func(id string) *pb.Item {
			return &pb.Item{Account: besideDerby(id), Kind: entry, EntryKind: pb.EntryKind_ENTRY_KIND_DEPOSIT, Amount: one}
		})},
		{"withdrawals", onMoveFunds(func(id string) *pb.Item {
			return &pb.Item{Account: besideDerby(id), Kind: entry, EntryKind: pb.EntryKind_ENTRY_KIND_WITHDRAWAL, Amount: one}
		})},
		{"self-exclusions", onMoveFunds(func(id string) *pb.Item {
			return &pb.Item{Account: besideDerby(id), Kind: entry, EntryKind: pb.EntryKind_ENTRY_KIND_STATUS_CHANGE, Status: pb.AccountStatus_ACCOUNT_STATUS_EXCLUDED}
		})},
		{"amendments", inCalls((*flooder).amend)},
		{"reopens", inCalls(func(f *flooder) { f.setStatuses(pb.MarketStatus_MARKET_STATUS_OPEN, 1) })},
		{"suspensions", inCalls(func(f *flooder) { f.setStatuses(pb.MarketStatus_MARKET_STATUS_SUSPENDED, 0) })},
		{"halts and their ends", inCalls((*flooder).haltAndResume)},
		{"creations", inCalls((*flooder).create)},
	}
}

// besideDerby makes an id into the name of a market, or of a funded account, in the derby's shard.
func besideDerby(id string) string {
	name := "north." + id
	for shardOf(name) != shardOf(derby) {
		name += "x"
	}
	return name
}

// flooder sends to one node until ctx ends. It expects refusals, and counts only the writes that got a record.
type flooder struct {
	ctx            context.Context
	transport      *http.Transport
	secret         string
	bets           homewardv1connect.BetServiceClient
	markets        homewardv1connect.MarketServiceClient
	keys, recorded *atomic.Int64
}

// Do implements connect.HTTPClient.
func (f *flooder) Do(r *http.Request) (*http.Response, error) {
	r.Header.Set("Authorization", "Bearer "+f.secret)
	return f.transport.RoundTrip(r)
}

func (f *flooder) newID() string { return fmt.Sprint("f", f.keys.Add(1)) }

func (f *flooder) count(answers []*pb.Answer) {
	f.recorded.Add(int64(len(slices.DeleteFunc(answers, func(a *pb.Answer) bool { return a.Error != nil }))))
}

func batchOf[T any](f *flooder, size int, item func(id string) T) []T {
	batch := make([]T, size)
	for i := range batch {
		batch[i] = item(f.newID())
	}
	return batch
}

func onPlaceBets(item func(id string) *pb.Item) func(*flooder) {
	return func(f *flooder) { f.stream(f.bets.PlaceBets(f.ctx), item) }
}

func onMoveFunds(item func(id string) *pb.Item) func(*flooder) {
	return func(f *flooder) { f.stream(f.markets.MoveFunds(f.ctx), item) }
}

func (f *flooder) stream(s *connect.BidiStreamForClient[pb.PlaceBetsRequest, pb.PlaceBetsResponse], item func(id string) *pb.Item) {
	var sender sync.WaitGroup
	sender.Go(func() {
		for err := error(nil); err == nil; {
			items := batchOf(f, 10_000, item)
			for _, item := range items {
				item.RequestId = "r"
			}
			err = s.Send(&pb.PlaceBetsRequest{Items: items})
		}
		_ = s.CloseRequest()
	})
	for m, err := s.Receive(); err == nil; m, err = s.Receive() {
		f.count(m.Answers)
	}
	_ = s.CloseResponse()
	sender.Wait()
}

// inCalls keeps some calls open side by side.
func inCalls(call func(*flooder)) func(*flooder) {
	return func(f *flooder) {
		var callers sync.WaitGroup
		for range 12 { // Through four nodes, that leaves room for the other token's halt.
			callers.Go(func() {
				for f.ctx.Err() == nil {
					call(f)
				}
			})
		}
		callers.Wait()
	}
}

func (f *flooder) amend() {
	batch := batchOf(f, 1000, func(id string) *pb.AmendMarketRequest {
		return &pb.AmendMarketRequest{Market: derby, RequestId: id, MarketVersion: 1, Selections: 9}
	})
	if r, err := f.markets.AmendMarkets(f.ctx, connect.NewRequest(&pb.AmendMarketsRequest{Amendments: batch})); err == nil {
		f.count(r.Msg.Answers)
	}
}

func (f *flooder) setStatuses(status pb.MarketStatus, version uint64) {
	batch := batchOf(f, 1000, func(id string) *pb.SetMarketStatusRequest {
		return &pb.SetMarketStatusRequest{Market: derby, RequestId: id, Status: status, MarketVersion: version}
	})
	if r, err := f.markets.SetMarketStatuses(f.ctx, connect.NewRequest(&pb.SetMarketStatusesRequest{Changes: batch})); err == nil {
		f.count(r.Msg.Answers)
	}
}

// haltAndResume outlasts the flood if need be, so that it leaves no halt in force.
func (f *flooder) haltAndResume() {
	ctx, id := context.WithoutCancel(f.ctx), f.newID()
	if _, err := f.markets.Halt(ctx, connect.NewRequest(&pb.HaltRequest{Halt: id})); err == nil {
		f.recorded.Add(int64(len(markets)))
	}
	if _, err := f.markets.Resume(ctx, connect.NewRequest(&pb.ResumeRequest{Halt: id})); err == nil {
		f.recorded.Add(int64(len(markets)))
	}
}

// create repeats its markets after a while, since each that is open rightly takes memory.
func (f *flooder) create() {
	batch := batchOf(f, 5000, func(string) *pb.Market {
		return &pb.Market{Id: besideDerby(fmt.Sprint("m", rand.N(100_000))), Selections: 2}
	})
	if _, err := f.markets.CreateMarkets(f.ctx, connect.NewRequest(&pb.CreateMarketsRequest{Markets: batch})); err == nil {
		f.recorded.Add(int64(len(batch)))
	}
}
