package e2e

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/server/config"
)

var boundsSeed = flag.Uint64("bounds-seed", 1, "draws the requests of TestRecordsAtTheirBoundsOutliveEveryChangeOfStorage")

func TestRecordsAtTheirBoundsOutliveEveryChangeOfStorage(t *testing.T) {
	slow(t)
	stores := t.TempDir()
	c := start(t, rig.Options{VolumeBytes: "64KiB", Archive: fmt.Sprintf("north=file://%s/north,south=file://%[1]s/south", stores)})
	e := &extremes{Rand: rand.New(rand.NewPCG(*boundsSeed, 0)), c: c}
	for i := range 24 {
		e.playMarket(i)
	}
	e.requireEveryKind()

	e.fillUntil("a checkpoint", func(runs []string) bool { return len(runs) > 0 })
	c.restart(nil)
	e.repeat(c, "a checkpoint and a restart", "north-1")

	unmerged := e.runs()
	e.fillUntil("a merge", func(runs []string) bool { return !slices.Contains(unmerged, runs[0]) })
	c.restart(nil)
	e.repeat(c, "a merge", "south-1")

	c.restart(func(cfg *config.Config) { cfg.KeepLocal = "1s" })
	e.fillUntil("a thin run", func(runs []string) bool { return strings.HasSuffix(runs[0], ".thin") })
	c.restart(nil)
	e.repeat(c, "thinning", "north-2")

	c.awaitHome()
	c.fault("wipe", "north")
	c.fault("start", "north")
	c.awaitHome()
	must(t, expect(strings.Contains(c.log("north-1"), "entries that it had skipped"), "north-1 copied no files"))
	e.repeat(c, "a rebuild", "north-1")

	folder := filepath.Join(t.TempDir(), "backup")
	c.operate("backup " + folder)
	succeeds(t, []string{"backup", "--verify", folder})
	restored := initCluster(t, 2)
	succeeds(t, []string{"restore", folder, "--config", restored.configFile()}, "Restored")
	restored.launch()
	t.Cleanup(restored.finish)
	restored.endHalt()
	e.repeat(restored, "a restore", "south-2")
}

type fields = map[string]any

// extremes makes requests whose fields are at or near their documented bounds, and remembers the answers.
type extremes struct {
	*rand.Rand
	c         *cluster
	exchanges []exchange
	names     int
}

type exchange struct {
	method          string
	request, answer fields
}

func oneOf[T any](e *extremes, values ...T) T { return values[e.IntN(len(values))] }

// name returns a new one, which is mostly as long as it may be.
func (e *extremes) name(longest int) string {
	e.names++
	return fmt.Sprintf("%0*d", oneOf(e, 1, longest-1, longest, longest), e.names)
}

// upTo returns a number as JSON has those of 64 bits.
func (e *extremes) upTo(most int64) string {
	return fmt.Sprint(oneOf(e, 1, 128, most/2, most-1, most))
}

func (x exchange) askAt(c *cluster, node string) (answer fields) {
	c.t.Helper()
	body, err := json.Marshal(x.request)
	must(c.t, err)
	text := insist(c, func() (*[]byte, error) {
		text, err := c.post(c.t.Context(), node, x.method, c.rig.Cluster().Token, body)
		return &text, err
	})
	must(c.t, json.Unmarshal(*text, &answer))
	for _, passing := range []string{"durableIn", "servedBy", "epoch", "version", "markets"} {
		delete(answer, passing)
	}
	for _, name := range []string{"suspensions", "restrictions"} { // Their versions leap at a restore, as their market's or account's does.
		inForce, _ := answer[name].([]any)
		for _, stop := range inForce {
			delete(stop.(fields), "version")
		}
	}
	return answer
}

func (e *extremes) ask(method string, parts ...fields) {
	e.c.t.Helper()
	x := exchange{method: method, request: fields{}}
	for _, part := range parts {
		maps.Copy(x.request, part)
	}
	x.answer = x.askAt(e.c, oneOf(e, founders...))
	e.exchanges = append(e.exchanges, x)
}

func (e *extremes) repeat(c *cluster, after, node string) {
	c.t.Helper()
	for _, i := range e.Perm(len(e.exchanges)) {
		x := e.exchanges[i]
		got := x.askAt(c, node)
		must(c.t, expect(reflect.DeepEqual(got, x.answer), "after %s, %s %v gives\n%v\nand it first gave\n%v", after, x.method, x.request, got, x.answer))
	}
}

// playMarket takes a market, a plain account and a funded one through every kind of record. Most markets end closed, and so become rows.
func (e *extremes) playMarket(number int) {
	market := fields{"market": oneOf(e, "north.", "south.") + e.name(48)}
	plain, funded := fields{"account": e.name(64)}, fields{"account": oneOf(e, "north.", "south.") + e.name(48)}
	id := func() fields { return fields{"requestId": e.name(64)} }
	bet := func(stake string) fields {
		return fields{
			"bet": fields{"selection": oneOf[uint32](e, 1, 1, math.MaxUint32), "side": "SIDE_BACK", "price": oneOf(e, 101, 100_000), "stake": stake},
			"ref": e.name(64), "notAfter": "9999-12-31T23:59:59.999999Z",
		}
	}
	if number%3 == 0 { // That gives the market a row while it is live.
		e.ask("BetService/PlaceBet", market, plain, id(), bet(e.upTo(math.MaxInt64)))
	}
	largest := fmt.Sprint(int64(math.MaxInt64))
	e.ask("MarketService/CreateMarkets", fields{"markets": []fields{{"id": market["market"], "selections": uint32(math.MaxUint32), "maxStake": largest, "maxLiability": largest}}})
	e.ask("AccountService/Deposit", funded, id(), fields{"amount": "100000000000000000"})
	e.ask("AccountService/Withdraw", funded, id(), fields{"amount": e.upTo(math.MaxInt64)})
	for _, account := range []fields{plain, funded} {
		placed := id()
		ofBet := fields{"betRequestId": placed["requestId"]}
		e.ask("BetService/PlaceBet", market, account, placed, bet(fmt.Sprint(int64(1<<55))))
		e.ask("BetService/PlaceBet", market, account, id(), bet(largest), fields{"marketVersion": oneOf(e, "0", largest)})
		e.ask("BetService/ResolveBet", market, account, id())
		e.ask("BetService/CancelBet", market, account, id(), ofBet)
		e.ask("BetService/ReleaseBet", market, account, id(), ofBet, fields{"cause": "RELEASE_CAUSE_LAPSED", "amount": largest})
		e.ask("BetService/ReleaseBet", market, account, id(), ofBet, fields{"cause": "RELEASE_CAUSE_CANCELLED", "amount": fmt.Sprint(int64(1 << 54))})
	}
	e.ask("BetService/PlaceBet", market, plain, id(), bet(e.upTo(1<<61)))

	var removed []uint32
	highest := oneOf[uint32](e, 517, 9_999_999, math.MaxUint32)
	for i := range oneOf[uint32](e, 1, 40+e.Uint32N(130), 255, 256, 256) {
		removed = append(removed, highest-i)
	}
	e.ask("MarketService/AmendMarket", market, id(), fields{"marketVersion": largest, "removedSelections": removed})
	e.ask("MarketService/AmendMarket", market, id(), fields{"marketVersion": 1, "removedSelections": removed, "minStake": e.upTo(math.MaxInt64)})
	e.ask("MarketService/SetMarketStatus", market, id(), fields{"status": "MARKET_STATUS_SUSPENDED"})
	if number%4 > 0 {
		e.ask("MarketService/SetMarketStatus", market, id(), fields{"status": "MARKET_STATUS_CLOSED"})
		paid := id()
		e.ask("MarketService/PayOut", market, funded, paid, fields{"amount": fmt.Sprint(int64(1 << 54))})
		if number%2 == 0 {
			e.ask("MarketService/ReversePayout", market, funded, id(), fields{"payoutRequestId": paid["requestId"]})
		}
	}
	e.ask("MarketService/PayOut", market, plain, id(), fields{"amount": e.upTo(math.MaxInt64)})
	e.ask("AccountService/SetAccountStatus", funded, id(), fields{"status": "ACCOUNT_STATUS_FROZEN", "accountVersion": oneOf(e, "0", largest)})
	e.ask("AccountService/ResolveEntry", funded, id())
	e.ask("MarketService/ReadMarket", market, fields{"limit": 1000, "allKinds": true})
	await(e.c.t, "the account's debits to be closed", func() error {
		answer := exchange{method: "AccountService/ReadAccount", request: funded}.askAt(e.c, "north-1")
		return expect(answer["held"] == nil || answer["held"] == "0", "it is %v", answer)
	})
	e.ask("AccountService/ReadAccount", funded, fields{"limit": 1000})
}

func (e *extremes) requireEveryKind() {
	accepted := map[any]bool{}
	for _, x := range e.exchanges {
		if r, ok := x.answer["record"].(fields); ok && r["outcome"] == "OUTCOME_ACCEPTED" {
			accepted[r["kind"]] = true
		}
	}
	for number, kind := range pb.RecordKind_name {
		ofMarket := number != 0 && pb.RecordKind(number) != pb.RecordKind_RECORD_KIND_ENTRY
		must(e.c.t, expect(accepted[kind] || !ofMarket, "no %s was accepted", kind))
	}
}

// runs lists the .run and .thin files of every node.
func (e *extremes) runs() []string {
	paths, err := filepath.Glob(filepath.Join(e.c.options.Dir, "*", "data", "shard-index", "*", "*.[rt]*n"))
	must(e.c.t, err)
	return paths
}

func (e *extremes) everyIndex(ok func(runs []string) bool) bool {
	byFolder := map[string][]string{}
	for _, path := range e.runs() {
		byFolder[filepath.Dir(path)] = append(byFolder[filepath.Dir(path)], path)
	}
	maps.DeleteFunc(byFolder, func(_ string, runs []string) bool { return !ok(runs) })
	return len(byFolder) == len(markets)*len(founders)
}

// fillUntil closes markets that do not exist, which is the cheapest way to a checkpoint.
func (e *extremes) fillUntil(what string, ok func(runs []string) bool) {
	await(e.c.t, what+" in every index", func() error {
		if e.everyIndex(ok) {
			return nil
		}
		var changes []fields
		for range 1000 {
			changes = append(changes, fields{"market": oneOf(e, "north.", "south.") + e.name(48), "requestId": "close", "status": "MARKET_STATUS_CLOSED"})
		}
		exchange{method: "MarketService/SetMarketStatuses", request: fields{"changes": changes}}.askAt(e.c, "north-1")
		return fmt.Errorf("they have %v", e.runs())
	})
}
