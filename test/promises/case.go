package main

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// cases are stories that a plan's steps cannot tell, since what comes next depends on an answer. A scenario names one with case=.
var cases = map[string]func(*Case){
	"archive":                 archive,
	"back-office":             backOffice,
	"bad-input":               badInput,
	"blind-recoveries":        blindRecoveries,
	"brief-returns":           briefReturns,
	"certificates":            certificates,
	"claims":                  claims,
	"disasters":               disasters,
	"emergency-stop":          emergencyStop,
	"generations":             generations,
	"floors":                  floors,
	"founding":                founding,
	"funds":                   funds,
	"funds-at-midnight":       fundsAtMidnight,
	"the-line":                theLine,
	"funds-restored":          fundsRestored,
	"funds-salvaged":          fundsSalvaged,
	"later-lives":             laterLives,
	"long-cut":                longCut,
	"lost-volumes":            lostVolumes,
	"health":                  health,
	"greedy-token":            greedyToken,
	"postgres":                postgres,
	"small-print":             smallPrint,
	"spent-budget":            spentBudget,
	"surge":                   surge,
	"crash-points":            crashPoints,
	"failed-writes":           failedWrites,
	"hibernations":            hibernations,
	"histories":               histories,
	"interruptions":           interruptions,
	"hostile-clients":         hostileClients,
	"peak":                    peak,
	"recover-beside-rot":      recoverBesideRot,
	"recover-with-loss":       recoverWithLoss,
	"reopen-races-suspend":    reopenRacesSuspend,
	"planted-refusals":        plantedRefusals,
	"restart-with-a-bad-file": restartWithABadFile,
	"resettle":                resettle,
	"restores":                restores,
	"revocations":             revocations,
	"rival-operators":         rivalOperators,
	"rival-registries":        rivalRegistries,
	"rot-everywhere":          rotEverywhere,
	"thin-index":              thinIndex,
	"sdk":                     sdk,
	"syncs":                   syncs,
	"tokens":                  tokens,
}

// Case is one such story, on a cluster with a few markets on each shard.
type Case struct {
	*Rig
	Setup
	docs            string
	admin, operator string // tokens; see token
	markets         []string
	client          *http.Client
	began           time.Time
	dice            *rand.Rand     // for the story's own choices
	callsMade       map[string]int // see interrupt
	interrupted     int
	mending         sync.RWMutex // see Setup.Patient; held for reading by each attempt

	generations      []*Generation          // the last is the cluster's
	disks            map[string]*Generation // by site
	givenUp          map[string][]string    // by node: the bets on a disk that the last salvage gave up; nil once those are emptied
	safe, lost       int                    // answers: see secure; those that salvages gave up
	mayRefuseSalvage bool                   // the operator's folder may list nodes that the survivors never heard of

	mu      sync.Mutex
	verdict Verdict
	answers []*pb.Record // every record that a bet was answered with
	sources map[*pb.Record]Source
	sent    int
}

func newCase(rig *Rig, s Setup) *Case {
	transport := &http.Transport{MaxIdleConnsPerHost: 16, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}} // certificates checks them itself
	c := &Case{Rig: rig, Setup: s, client: &http.Client{Timeout: 4 * time.Second, Transport: transport}, began: time.Now(), callsMade: map[string]int{}}
	c.verdict = Verdict{Breaches: Breaches{}, Starved: Breaches{}, Met: []string{s.Case}}
	c.admin, c.operator = rig.tokens()
	c.generations, c.disks, c.sources = []*Generation{{token: c.admin}}, map[string]*Generation{}, map[*pb.Record]Source{}
	c.forgetGivenUp()
	return c
}

func playCase(rig *Rig, plan *Plan, docs string) Verdict {
	c := newCase(rig, plan.Setup)
	c.docs = docs
	seed := cmp.Or(plan.Seed, 1+rand.IntN(1_000_000_000))
	c.dice = rand.New(rand.NewPCG(uint64(seed), 0))
	c.say("seed=%d", seed)
	for m := range 16 {
		c.markets = append(c.markets, fmt.Sprint(sites[m%2], ".m", m))
	}
	c.do("market create " + strings.Join(c.markets, " "))
	cases[plan.Case](c)
	for _, node := range c.nodes {
		words := lastWords.FindString(c.log(filepath.Join("cluster/logs", node.Name+".log")))
		c.expect("no-node-exits", words == "", "%s: %s", node.Name, words)
	}
	c.stop()
	c.verdict.Figures += fmt.Sprint("answers=", len(c.answers))
	return c.verdict
}

func (c *Case) say(format string, args ...any) {
	fmt.Printf("%6.2f %s\n", time.Since(c.began).Seconds(), fmt.Sprintf(format, args...))
}

// expect tries a rule, and returns whether it held.
func (c *Case) expect(rule string, so bool, format string, args ...any) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !slices.Contains(c.verdict.Tried, rule) {
		c.verdict.Tried = append(c.verdict.Tried, rule)
	}
	if !so {
		text := strings.Join(strings.Fields(fmt.Sprintf(format, args...)), " ")
		c.verdict.Breaches.add(rule, "%s", text)
		if c.verdict.Breaches[rule].count <= 10 {
			c.say("against %s: %s", rule, text)
		}
	}
	return so
}

// timely runs a check of a limit on time. A miss is the rig's if that was a lease late meanwhile.
func (c *Case) timely(rule string, check func() (ok bool, says string)) {
	c.worstLag()
	ok, says := check()
	if lag := c.worstLag(); !ok && lag > rigLimit {
		c.verdict.Starved.add(rule, "%s (the rig was %v ms late)", says, lag)
		return
	}
	c.expect(rule, ok, "%s", says)
}

func (c *Case) worstLag() (worst Tick) {
	for i := range c.lags {
		worst = max(worst, Tick(c.lags[i].Swap(0)))
	}
	return worst
}

// try runs a command, and reports whether it exited 0.
func (c *Case) try(command string) (string, bool) {
	out, err := c.cli(90*time.Second, strings.Fields(command)...)
	c.say("homeward %s: ok=%v: %s", command, err == nil, lastLines(out, 6))
	return out, err == nil
}

// do runs a command without which the story cannot go on.
func (c *Case) do(command string) string {
	out, ok := c.try(command)
	if !ok {
		c.abandon(fmt.Errorf("homeward %s: %s", command, lastLines(out, 1)))
	}
	return out
}

// abandon ends the run, with what it has found if it has found something.
func (c *Case) abandon(err error) {
	c.stop()
	if len(c.verdict.Breaches) > 0 {
		c.verdict.Figures = "and it could not go on: " + err.Error()
		c.verdict.exit()
	}
	must(err)
}

// faults applies each of some faults, in the words of `homeward fault`.
func (c *Case) faults(lines ...string) {
	for _, line := range lines {
		c.say("STEP %s", line)
		if err := c.fault(strings.Fields(line)...); err != nil {
			c.abandon(err)
		}
	}
}

// whole waits for every shard to have every copy.
func (c *Case) whole() {
	if c.Patient {
		c.mending.Lock()
		defer c.mending.Unlock()
	}
	var out string
	ok := within(mendLimit, func() bool {
		out, _ = c.cli(20*time.Second, "status", "--json")
		return strings.Contains(out, `"redundant": true`) && !strings.Contains(out, `"redundant": false`) && !strings.Contains(out, `"heard": false`)
	})
	if !ok {
		out, _ = c.try("status")
	}
	if !c.expect("cluster-mends-itself", ok, "after %v status says %s", mendLimit, lastLines(out, 8)) {
		c.abandon(errors.New("the cluster is not whole"))
	}
}

func (c *Case) url(node string) string { return c.nodes[c.named(node)[0]].URL }

const (
	success = "ok"
	silence = "silence"
)

func undecided(code string) bool {
	return code == silence || code == "unavailable" || code == "resource_exhausted"
}

// call makes one JSON call, and returns success, silence or an error's code.
func (c *Case) call(node, token, method, body string, out proto.Message) string {
	request, err := http.NewRequest("POST", c.url(node)+"/homeward.v1."+method, strings.NewReader(body))
	must(err)
	request.Header.Set("Content-Type", "application/json")
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := c.client.Do(request)
	if err != nil {
		return silence
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return silence
	}
	if response.StatusCode != http.StatusOK {
		failure := struct{ Code string }{response.Status}
		_ = json.Unmarshal(text, &failure)
		return failure.Code
	}
	if out != nil {
		must(protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(text, out))
	}
	return success
}

// insist repeats a call until its answer is final, for the 10 s that a failure may take.
func (c *Case) insist(node, token, method, body string, out proto.Message) (code string) {
	within(10*time.Second, func() bool {
		code = c.call(node, token, method, body, out)
		return !undecided(code)
	})
	return code
}

func (c *Case) get(node, path string) (status int, body string) {
	response, err := c.client.Get(c.url(node) + path)
	if err != nil {
		return 0, ""
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

// newID gives a request id that has not been used.
func (c *Case) newID() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sent++
	return fmt.Sprint("r", c.sent)
}

func betJSON(market, id string, stake int64) string {
	return fmt.Sprintf(`{"market":%q,"account":"ana","requestId":%q,"bet":{"selection":1,"side":"SIDE_BACK","price":200,"stake":"%d"}}`, market, id, stake)
}

func (c *Case) note(r *pb.Record, token string, durableIn []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.answers = append(c.answers, r)
	c.sources[r] = Source{token, durableIn}
}

func (c *Case) sourceOf(r *pb.Record) Source {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.sources[r]
}

func (c *Case) generation() *Generation { return c.generations[len(c.generations)-1] }

// token is admin, for the goroutines that run on while a salvage replaces it.
func (c *Case) token() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.admin
}

// send makes one attempt at a bet.
func (c *Case) send(node, body string) {
	token, out := c.token(), new(pb.PlaceBetResponse)
	if c.call(node, token, "BetService/PlaceBet", body, out) == success {
		c.note(out.Record, token, out.DurableIn)
	}
}

func (c *Case) answered() []*pb.Record {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.answers)
}

// bet places a new bet until its answer is final, which is nil if that is an error.
func (c *Case) bet(node, market string, stake int64) *pb.PlaceBetResponse {
	out := new(pb.PlaceBetResponse)
	if c.insist(node, c.admin, "BetService/PlaceBet", betJSON(market, c.newID(), stake), out) != success {
		return nil
	}
	c.note(out.Record, c.admin, out.DurableIn)
	return out
}

// repeatedly calls a function from some goroutines, until it is stopped.
func repeatedly(goroutines int, pause time.Duration, do func()) (stop func()) {
	done := make(chan struct{})
	var wg sync.WaitGroup
	for range goroutines {
		wg.Go(func() {
			for {
				select {
				case <-done:
					return
				case <-time.After(pause):
					do()
				}
			}
		})
	}
	return sync.OnceFunc(func() {
		close(done)
		wg.Wait()
	})
}

func anyOf[T any](choices []T) T { return choices[rand.IntN(len(choices))] }

// wallet keeps sending bets, each to two nodes in turn, until it is stopped.
func (c *Case) wallet() (stop func()) {
	return repeatedly(16, 10*time.Millisecond, func() {
		body := betJSON(anyOf(c.markets), c.newID(), 100)
		for range 2 {
			c.send(anyOf(c.nodes).Name, body)
		}
	})
}

func keyOf(r *pb.Record) string { return r.Market + "/" + r.Account + "/" + r.RequestId }

// audit holds every answer that this generation owes against its ledger, and returns that.
func (c *Case) audit() map[string]*pb.Record {
	answers, ledger := c.answered(), c.ledger()
	for _, r := range answers {
		if c.owes(c.generation(), r) {
			c.expect("answer-is-in-ledger", proto.Equal(r, ledger[keyOf(r)]), "the answer was {%v}, and the ledger has {%v}", r, ledger[keyOf(r)])
		}
	}
	return ledger
}

// ledger gives the bets by key, as an export has them.
func (c *Case) ledger() map[string]*pb.Record {
	name := c.newID() + ".json"
	out, ok := c.try("export --out " + name)
	if !c.expect("feed-is-whole", ok, "%s", lastLines(out, 1)) {
		c.abandon(errors.New("the ledger cannot be read"))
	}
	ledger := map[string]*pb.Record{}
	heads := map[string]*pb.Record{}
	for line := range bytes.Lines([]byte(c.log(name))) {
		r := new(pb.Record)
		must(protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(line, r))
		head := heads[r.Market]
		c.expect("no-gaps", r.Position == head.GetPosition()+1, "{%v} follows {%v}", r, head)
		c.expect("epochs-rise", r.Epoch >= head.GetEpoch(), "{%v} follows {%v}", r, head)
		heads[r.Market] = r
		if r.Account != "" {
			c.expect("exactly-once", ledger[keyOf(r)] == nil, "{%v} repeats {%v}", r, ledger[keyOf(r)])
			ledger[keyOf(r)] = r
		}
	}
	return ledger
}
