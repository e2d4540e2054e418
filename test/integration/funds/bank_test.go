// Package funds tells stories about funded accounts to real clusters. Each is about a way in which money
// has been seen to go wrong, or to be kept from its owner.
package funds

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// bank is a cluster and a client of it. Its methods end the test unless they get a final answer.
type bank struct {
	*harness.Cluster
	t      *testing.T
	sdk    *client.Client
	shards int
	rtt    time.Duration
}

// oneOfEach has one node and one shard in each region.
var oneOfEach = rig.Options{Nodes: 1, Copies: 1, Shards: 1}

func open(t *testing.T, o rig.Options) *bank {
	t.Parallel()
	c := harness.Start(t, o)
	o = harness.Small(t, o)
	return &bank{Cluster: c, t: t, sdk: c.Client(), shards: o.Shards, rtt: o.RTT}
}

// nameIn returns a name for a market or an account in a shard, such as north/1.
func (b *bank) nameIn(shard string) string {
	home, _, _ := strings.Cut(shard, "/")
	for i := 0; ; i++ {
		name := fmt.Sprintf("%s.n%d", home, i)
		if id, _ := topology.ShardOf(name, b.shards); id.String() == shard {
			return name
		}
	}
}

func (b *bank) create(markets ...string) {
	b.t.Helper()
	for _, id := range markets {
		harness.Must(b.t, b.sdk.CreateMarkets(b.t.Context(), &client.Market{Id: id, Selections: 2}))
	}
}

func bet(market, account, id string, stake int64) client.Bet {
	return client.Bet{Market: market, Account: account, RequestID: id, Selection: 1, Side: client.Back, Price: 200, Stake: stake}
}

// fateOf returns "ACCEPTED", "ABORTED" or the reason for a rejection, such as "ACCOUNT_FROZEN".
func fateOf(r client.Result) string {
	outcome, reason := r.Receipt.GetOutcome(), r.Receipt.GetReason()
	if r.Entry.Entry != nil {
		outcome, reason = r.Entry.Outcome, r.Entry.Reason
	}
	if outcome == client.Rejected {
		return strings.TrimPrefix(reason.String(), "REASON_")
	}
	return strings.TrimPrefix(outcome.String(), "OUTCOME_")
}

// want sends requests all at once, requires the same fate of each, and returns the last result.
func (b *bank) want(fate string, requests ...client.Request) (last client.Result) {
	b.t.Helper()
	harness.Must(b.t, b.sdk.SendAll(b.t.Context(), slices.Values(requests), func(request client.Request, r client.Result) error {
		last = r
		return harness.Expect(r.Err == nil && fateOf(r) == fate, "%T%+v: got %s and the error %v, want %s", request, request, fateOf(r), r.Err, fate)
	}))
	return last
}

func (b *bank) accept(requests ...client.Request) client.Result {
	b.t.Helper()
	return b.want("ACCEPTED", requests...)
}

func (b *bank) account(name string) *client.Account {
	b.t.Helper()
	a, err := b.sdk.ReadAccount(b.t.Context(), client.AccountRead{Account: name, Limit: 1000})
	harness.Must(b.t, err)
	return a
}

// awaitBalance waits until an account has nothing held, and then requires a balance of it.
func (b *bank) awaitBalance(name string, want int64) {
	b.t.Helper()
	harness.Await(b.t, name+" to have nothing held", func() error {
		held := b.account(name).Held
		return harness.Expect(held == 0, "it has %d", held)
	})
	if got := b.account(name).Balance; got != want {
		b.t.Fatalf("%s has %d, want %d", name, got, want)
	}
}

func (b *bank) escrow(market string) int64 {
	b.t.Helper()
	r, err := b.sdk.ReadMarket(b.t.Context(), client.Read{Market: market})
	harness.Must(b.t, err)
	return r.FundedEscrow
}

// attempt sends a bet once, to one node, as a stock client does.
func (b *bank) attempt(ctx context.Context, node string, bet client.Bet) error {
	request := connect.NewRequest(&pb.PlaceBetRequest{
		Market: bet.Market, Account: bet.Account, RequestId: cmp.Or(bet.RequestID, client.NewRequestID()),
		Bet: &pb.Bet{Selection: bet.Selection, Side: bet.Side, Price: bet.Price, Stake: bet.Stake},
	})
	if !bet.NotAfter.IsZero() {
		request.Msg.NotAfter = timestamppb.New(bet.NotAfter)
	}
	request.Header().Set("Authorization", "Bearer "+b.Token)
	_, err := homewardv1connect.NewBetServiceClient(http.DefaultClient, b.URL(node)).PlaceBet(ctx, request)
	return err
}

// command runs homeward on the cluster. It must succeed or fail as wanted, and print each of the phrases.
func (b *bank) command(succeeds bool, line string, phrases ...string) string {
	b.t.Helper()
	out, err := harness.Homeward(b.t, append(strings.Fields(line), "--dir", b.Dir)...)
	if (err == nil) != succeeds {
		b.t.Fatalf("homeward %s ended with %v:\n%s", line, err, out)
	}
	harness.Must(b.t, harness.Mentions(out, phrases...))
	return out
}

const succeeds, fails = true, false
