package sdks

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

var stops = flag.Int("stops", 2, "how many times NodesStop has a node stop in good order")

// Each write ends in a record or in doubt, and a repeat of one in doubt moves no money twice.
func nodesStop(t *testing.T, s sdk) {
	const customers, deposit, stake, released, paid, withdrawn = 8, 100, 70, 20, 30, 5
	c := harness.Start(t, rig.Options{})
	d := s.start(t, c.Cluster)
	d.want(create("north.final"), "created")
	var rounds, doubts atomic.Int64
	write := func(verb, key string, amount int64) {
		answer := d.ask(command(verb, key, amount, bettorsPatience))
		if answer == "doubt "+key {
			doubts.Add(1)
			answer = d.ask(command(verb, key, amount, harness.Patience))
		}
		if !strings.Contains(answer, " "+key+" ACCEPTED ") {
			t.Errorf("%s %s got %q", verb, key, answer)
		}
	}
	running, finish := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer finish()
	for range customers {
		writers.Go(func() {
			for ; running.Err() == nil && !t.Failed(); time.Sleep(50 * time.Millisecond) {
				entry := fmt.Sprint("/south.ana/r", rounds.Add(1))
				write("deposit", entry, deposit)
				write("place", "north.final"+entry, stake)
				write("cancel", "north.final"+entry, 0)
				write("release", "north.final"+entry, released)
				write("payout", "north.final"+entry, paid)
				write("withdraw", entry+"w", withdrawn)
			}
		})
	}
	nodes := []string{"north-1", "south-1", "north-2", "south-2"}
	for i := 0; i < *stops && !t.Failed(); i++ {
		harness.Await(t, "a node to restart", func() error { // It is refused while a copy lags.
			said, err := harness.Homeward(t, "node", "restart", nodes[i%len(nodes)], "--dir", c.Dir)
			return harness.Expect(err == nil, "%v: %s", err, said)
		})
	}
	finish()
	writers.Wait()
	t.Logf("%d stops, %d rounds of six writes, %d in doubt", *stops, rounds.Load(), doubts.Load())
	const kept = stake - released - paid
	for ask, want := range map[string]string{
		escrow("north.final"): fmt.Sprint("escrow ", rounds.Load()*kept),
		command("balance", "/south.ana/", 0, harness.Patience): fmt.Sprint("balance ", rounds.Load()*(deposit-kept-withdrawn)),
	} {
		if got := d.ask(ask); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

// An attempt that was left undecided may have been recorded, whatever the write and however it was called.
func everyWriteInDoubt(t *testing.T, s sdk) {
	p := &puppet{name: "north-1", decide: func(context.Context) *v1.ItemError { return &v1.ItemError{Code: v1.ErrorCode_ERROR_CODE_UNAVAILABLE} }}
	var lists, halts atomic.Int32
	const path = homewardv1connect.MarketServiceCreateMarketsProcedure
	mux := http.NewServeMux()
	mux.Handle("/", p.handler())
	for _, service := range []string{homewardv1connect.MarketServiceName, homewardv1connect.AccountServiceName} {
		mux.HandleFunc("/"+service+"/", func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) })
	}
	mux.Handle(path, connect.NewUnaryHandler(path, func(_ context.Context, r *connect.Request[v1.CreateMarketsRequest]) (*connect.Response[v1.CreateMarketsResponse], error) {
		if len(r.Msg.Markets) > 1 && lists.Add(1) > 1 {
			return nil, connect.NewError(connect.CodeAlreadyExists, errors.New("one has other rules"))
		}
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("some may have been created"))
	}))
	const haltPath = homewardv1connect.MarketServiceHaltProcedure
	mux.Handle(haltPath, connect.NewUnaryHandler(haltPath, func(context.Context, *connect.Request[v1.HaltRequest]) (*connect.Response[v1.HaltResponse], error) {
		if halts.Add(1) > 1 {
			return nil, connect.NewError(connect.CodeAlreadyExists, errors.New("it has been ended"))
		}
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("some shards may have been halted"))
	}))
	p.nodes = []*v1.Node{{Name: p.name, Site: "north", Url: serve(t, mux)}}
	d := startBeside(t, s, []*puppet{p})

	answers := map[string]func() string{}
	for key, verbs := range map[string]string{
		puppetKey:         "place resolve cancel release payout",
		"/north.ana/k":    "deposit withdraw exclude limit",
		"north.final//a1": "amend create create-as-read",
	} {
		for verb := range strings.FieldsSeq(verbs) {
			answers[verb] = d.begin(command(verb, key, 10, bettorsPatience))
		}
	}
	for verb, await := range answers {
		answer := await()
		if neverSent := verb == "create-as-read" && answer == "error invalid"; !neverSent && !strings.HasPrefix(answer, "doubt ") {
			t.Errorf("%s got %q", verb, answer)
		}
	}
	d.want(create("north.new,north.old"), "doubt ")
	d.want(command("halt", "//storm", 0, harness.Patience), "doubt ")
}
