package drill

import (
	"context"
	"fmt"
	"io"
	"runtime"
	"strings"
	"time"

	"connectrpc.com/connect"

	homewardv1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/load"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/ops/devdir"
)

const (
	demoLength = 30 * time.Second
	// The demo's load is a share of the peak for each core, up to a limit that
	// keeps the making of markets and the audit short.
	demoScalePerCore = 0.008
	demoMaxScale     = 0.25
	// A machine with fewer cores than this gets one node in each region.
	demoCoresForThreeNodes = 8
)

// Demo is the loss of a region, told for a newcomer at a load that fits this
// machine. It returns what Run does.
func Demo(ctx context.Context, out io.Writer) (*Report, error) {
	cores := runtime.GOMAXPROCS(0)
	cluster := rig.Defaults()
	cluster.Dir, cluster.Port = "", 0
	if cores < demoCoresForThreeNodes {
		cluster.Nodes, cluster.Copies, cluster.Shards = 1, 1, 4
	}
	scale := min(float64(cores)*demoScalePerCore, demoMaxScale)
	w := load.Peak(demoLength).Scaled(scale)
	w.Reads, w.Suspensions, w.Resolves, w.Conflicts = w.Rate/100, 1, 0.001, 0.001
	w.Deadlines = 0.001

	fmt.Fprintf(out, `Homeward accepts each bet exactly once, in two regions, through the loss of either.

This is a real cluster: %d+%d+%d processes in North, South and a small witness site,
with %s between the regions. Half of the bets arrive in the region that does not
own their market.

The load is scaled down to fit this machine: %.0f bets a second on %d markets, which
is %.1f%% of a big match. For the whole of one, run: homeward drill region-loss

`, cluster.Nodes, cluster.Nodes, cluster.Witnesses, cluster.RTT, w.Rate, w.Markets, 100*scale)
	o := Options{Rig: cluster, Scenario: Scenario{Source: w}, Protocol: load.Stream, Out: out}
	return conduct(ctx, o, func(r *run, ctx context.Context) error { return r.narrate(ctx, w.HotMarket()) })
}

// narrate acts between two seconds' lines, so that cause comes before effect on
// the page. North dies in mid-second, so that a line falls within the stall.
func (r *run) narrate(ctx context.Context, market string) error {
	bet := history.Entry{
		Op:  history.Place,
		Key: history.Key{Market: market, Account: "ana", RequestID: "ana-bet-1"},
		Bet: history.Bet{Selection: 1, Side: history.Back, Price: 250, Stake: 1000},
	}
	var first history.Entry
	r.tell(nil, "Watch it in the console: "+rig.ConsoleAddress(r.rig.Cluster(), r.Out), "Its token is in "+devdir.ClusterFile(r.Rig.Dir)+".")
	for _, scene := range []struct {
		at  time.Duration
		act func() error
	}{
		{3100 * time.Millisecond, func() (err error) {
			first, err = r.placeIn(ctx, history.North, bet)
			r.tell(err, "Ana places a bet in North. It is answered once two sites have it on disk:", receipt(first))
			return err
		}},
		{6500 * time.Millisecond, func() error {
			r.tell(nil, "North loses power: every process there is killed, and its clients hear only silence.",
				"Its markets stall until its leases have run out and the witness grants them to South.",
				"Meanwhile the witness stands in for North, so each bet is still on disk in two sites.")
			return r.act("kill", "north")
		}},
		{9100 * time.Millisecond, func() error {
			r.tell(nil, fmt.Sprintf("South now owns %d of the %d shards, which are the groups in which markets move.",
				r.watcher.owned(history.South), 2*r.shardsPerHome),
				"The bets that had to wait show in the latency above, and in the count in flight.")
			return nil
		}},
		{12100 * time.Millisecond, func() error {
			bet.Retry = true
			again, err := r.placeIn(ctx, history.South, bet)
			verdict := "It is the very same record: she is charged once, though North is gone."
			if again.Record != first.Record {
				verdict = "That is NOT the record that she got before, and the audit will fail."
			}
			r.tell(err, "Suppose that Ana never saw her answer. She sends the same request again, to South:", receipt(again), verdict)
			return err
		}},
		{16100 * time.Millisecond, func() error {
			r.tell(nil, "North comes back. It catches up on what it missed, and then its markets go home.")
			return r.act("start", "north")
		}},
	} {
		if err := r.until(ctx, scene.at); err != nil {
			return err
		}
		if err := scene.act(); err != nil {
			return err
		}
	}
	return nil
}

// tell prints a paragraph, unless what it describes has failed.
func (r *run) tell(failure error, lines ...string) {
	if failure == nil {
		r.say("\n  %s\n", strings.Join(lines, "\n  "))
	}
}

func receipt(e history.Entry) string {
	rec := e.Record
	return fmt.Sprintf("  %s %s: position %d in %s, epoch %d, liability %d, durable in %s",
		rec.RequestID, rec.Outcome, rec.Position, rec.Market, rec.Epoch, rec.Liability, e.DurableIn)
}

// placeIn sends a bet to one region and no other, and adds it to the history.
func (r *run) placeIn(ctx context.Context, region history.Sites, e history.Entry) (history.Entry, error) {
	ctx, cancel := context.WithTimeout(ctx, load.Grace)
	defer cancel()
	node := r.nodes.Named(region.String() + "-1")
	ask := &homewardv1.PlaceBetRequest{Market: e.Market, Account: e.Account, RequestId: e.RequestID, Bet: &homewardv1.Bet{
		Selection: e.Bet.Selection, Side: homewardv1.Side(e.Bet.Side), Price: e.Bet.Price, Stake: e.Bet.Stake,
	}}
	e.Via, e.From, e.Due = region, region, r.history.Now()
	e.Sent = e.Due
	for {
		answer, err := node.Bets.PlaceBet(ctx, connect.NewRequest(ask))
		if err == nil {
			e.Answered, e.Result = r.history.Now(), history.OK
			e.Record, e.DurableIn = history.RecordOf(answer.Msg.GetRecord()), history.SitesOf(answer.Msg.GetDurableIn())
			r.history.Add(&e)
			return e, nil
		}
		if pause.For(ctx, pollEvery) != nil {
			return e, fmt.Errorf("place a bet at %s: %w", node.Name, err)
		}
	}
}
