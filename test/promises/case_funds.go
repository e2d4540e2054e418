package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// fundsStory takes the load of funded accounts through one generation after another.
type fundsStory struct {
	*Case
	load   *fundsLoad // of the present generation
	hangUp context.CancelFunc

	customers []*customer // see Setup.Receipts
}

func newFundsStory(c *Case) *fundsStory {
	s := &fundsStory{Case: c}
	s.connect(new(Books))
	if s.Limits {
		s.verdict.Met = append(s.verdict.Met, "limits")
	}
	if s.Burst > 0 {
		s.verdict.Met = append(s.verdict.Met, "burst")
	}
	return s
}

func (s *fundsStory) connect(books *Books) {
	cluster, err := openCluster(filepath.Join(s.dir, "cluster.json"), s.nodes...)
	must(err)
	books.Start, books.Timed, books.FundedOnly = s.began, s.Limits, s.FundedOnly
	var ctx context.Context
	ctx, s.hangUp = context.WithCancel(context.Background())
	s.load = &fundsLoad{fundsClient: &fundsClient{laterClient: newLaterClient(ctx, s.Case, cluster), books: books}}
}

// funds races for the last of the money while nodes and stores fail.
func funds(c *Case) {
	s := newFundsStory(c)
	stop := s.load.start()
	s.forItsSeconds(s.fail)
	stop()
	s.judge()
}

// fundsSalvaged loses more of some shards than of others, again and again.
func fundsSalvaged(c *Case) {
	s := newFundsStory(c)
	s.forItsSeconds(s.salvageUnevenly)
}

// fundsRestored destroys the cluster under load, again and again. It is restored from a store if the plan has an archive, and otherwise from a backup.
func fundsRestored(c *Case) {
	s := newFundsStory(c)
	s.forItsSeconds(s.destroyAndRestore)
}

func (s *fundsStory) forItsSeconds(turn func()) {
	for began := time.Now(); time.Since(began) < time.Duration(s.Seconds)*time.Second; {
		s.pause()
		turn()
	}
}

// fail plays one episode. With an archive, a store may be away throughout. Once the stores have the only copies, they have episodes of their own.
func (s *fundsStory) fail() {
	defer s.load.burstSoon()()
	if s.Limits && s.Setup.Nodes > 2 && s.dice.IntN(3) == 0 {
		s.moveAShard()
		return
	}
	if s.KeepLocal > 0 && s.dice.IntN(3) == 0 {
		s.harmStores()
		return
	}
	if s.Archive && s.dice.IntN(2) == 0 {
		remount, back := s.unmountStore(sites[s.dice.IntN(2)]), make(chan struct{})
		time.AfterFunc(time.Duration(1+s.dice.IntN(20))*time.Second, func() {
			remount()
			close(back)
		})
		defer func() { <-back }()
	}
	s.episode(s.lingerInAHalt)
}

func (s *fundsStory) lingerInAHalt() {
	f := s.load
	from := f.now()
	together(func() { f.attempt(f.move(withdrawal, sharedAccount(), coin), place) },
		func() { f.attempt(f.payout(anyOf(s.markets), sharedAccount(), coin), place) })
	f.books.Halts = append(f.books.Halts, [2]Tick{from, f.now()})
}

// salvageUnevenly kills a region's nodes one by one, and then loses all but their disks. So transfers lose one half and keep the other.
func (s *fundsStory) salvageUnevenly() {
	stop := s.load.start()
	time.Sleep(2 * time.Second)
	s.enrol()
	safe := time.Now()
	s.secure(time.Second)
	home := s.dice.IntN(2)
	survivor, doomed := sites[home], sites[1-home]
	for turn, n := range s.dice.Perm(s.Setup.Nodes) {
		s.faults(fmt.Sprint("kill ", survivor, "-", n+1))
		s.serves(mendLimit)
		together(slices.Repeat([]func(){s.load.relay}, s.Rate/10)...)
		s.cashOut(turn, s.Setup.Nodes)
	}
	s.faults("wipe "+doomed, "wipe witness")
	s.load.gone.Store(true)
	stop()

	began := time.Now()
	s.faults("start witness", "start "+survivor)
	within(mendLimit, func() bool { // A salvage refuses while a node that it does not name is silent.
		return !slices.ContainsFunc(s.nodes, func(n Node) bool {
			return n.Site != doomed && s.call(n.Name, s.operator, "ClusterService/GetStatus", "{}", nil) != success
		})
	})
	out, ok := s.try("salvage --yes --without witness," + doomed)
	if !s.expect("salvage-goes-ahead", ok, "%s", lastLines(out, 3)) {
		s.abandon(errors.New("the cluster is stopped"))
	}
	s.faults("start " + doomed)
	s.carryOn(began, safe)
}

func (s *fundsStory) destroyAndRestore() {
	stop := s.load.start()
	time.Sleep(2 * time.Second)
	s.enrol()
	source, safe := filepath.Join(s.work, "backup"), time.Now()
	if s.Archive {
		region := sites[s.dice.IntN(2)]
		s.faults("kill "+region+"-1", "start "+region+"-1") // so that its shards are uploaded at other moments than the rest
		source, safe = "file://"+s.store(region), s.archived(region, time.Now())
		s.verdict.Met = append(s.verdict.Met, "from-a-store")
	} else {
		for range 1 + s.dice.IntN(3) {
			safe = time.Now()
			s.do("backup backup")
		}
	}
	s.pause()
	s.cashOut(0, 1)
	s.load.expectNoExits()
	s.faults("kill all")
	s.load.gone.Store(true)
	stop()

	began := time.Now()
	s.restoreAnew(source)
	s.carryOn(began, safe)
	if s.Archive {
		return
	}
	for _, a := range s.load.books.Accounts {
		for _, e := range a.Entries {
			s.expect("backup-is-a-closed-cut", e.Debt == 0 && e.Kind != reversal, "after a backup's restore, {%v}", e)
		}
	}
}

// restoreAnew goes on with a new cluster, from a backup or stores.
func (c *Case) restoreAnew(source string) {
	c.Rig = c.newCluster(c.newID())
	out, ok := c.try("restore " + source + " --config " + filepath.Join(c.dir, "homeward.toml"))
	if ok {
		must(c.hosts.launch())
	}
	if !c.expect("restore-is-whole", ok && c.owned(mendLimit), "it exited 0=%v, and no cluster runs: %s", ok, lastLines(out, 3)) {
		c.abandon(errors.New("there is no cluster"))
	}
}

// carryOn meets a new generation, which owes every answer from before the safe time. The clients retry what they had sent to the old one.
func (s *fundsStory) carryOn(began, safe time.Time) {
	old, horizon := s.load.books, ticks(safe.Sub(s.began))
	next := &Books{Began: began, Earlier: slices.Concat(old.Earlier, old.Tries), Owed: old.Owed, Holds: append(slices.Clone(old.Holds), [2]time.Time{began})}
	var retries []Ask
	for _, t := range old.Tries {
		if t.At < horizon && t.Code == success {
			next.Owed = append(next.Owed, t)
		}
		if t.Ask.Kind != kindChange && t.How == place && !hasReceipts(t.Ask.Account) && (t.At >= horizon || chance(5)) {
			retries = append(retries, t.Ask)
		}
	}
	rand.Shuffle(len(retries), func(i, j int) { retries[i], retries[j] = retries[j], retries[i] })
	s.hangUp()
	s.admin, s.operator = s.tokens()
	s.connect(next)
	retry := func() { inParallel(128, retries[:min(len(retries), 3*s.Rate)], func(a Ask) { s.load.race(a) }) }

	if s.dice.IntN(3) == 0 { // while the shards reconcile
		node := s.nodes[s.dice.IntN(len(s.nodes))].Name
		s.whole()
		s.faults("kill "+node, "start "+node)
	}
	if s.dice.IntN(2) == 0 { // The operator looks at the books before anyone can pay a debt.
		s.judge()
		s.followTheSteps()
		retry()
	} else {
		together(retry, s.followTheSteps)
	}
	s.judge()
}

// judge checks the generation so far, once it is at rest.
func (s *fundsStory) judge() {
	s.whole()
	s.load.gather()
	b := s.load.books
	checkBooks(b, s.expect)
	printed, passed := s.try("books check")
	judgeBooksCheck(b, printed, passed, s.expect)
	s.expect("every-key-resolves", true, "")
	s.load.expectNoExits()
	s.summarise(b)
	if len(s.verdict.Breaches) > 0 {
		s.keepBooks(b)
		s.abandon(errors.New("the books are wrong"))
	}
	if s.Planted {
		spoilings := fundsSpoilings
		if b.Midnights != nil {
			spoilings = midnightSpoilings
		} else if s.Limits {
			spoilings = limitSpoilings
		}
		plantInBooks(b, spoilings, s.expect)
		s.abandon(errors.New("errors were planted"))
	}
}

func (s *fundsStory) summarise(b *Books) {
	decisions, records, entries, rebuilt := map[string]int{}, 0, 0, 0
	note := func(kind any, d decision) {
		decisions[fmt.Sprint(kind, " ", d.GetOutcome(), " ", d.GetReason(), " rebuilt=", d.GetRebuilt())]++
		rebuilt += count(d.GetRebuilt())
	}
	b.each(func(r *pb.Record) { note(r.Kind, r); records++ }, func(e *pb.Entry) { note(e.Kind, e); entries++ })
	for _, decision := range slices.Sorted(maps.Keys(decisions)) {
		s.say("%7d %s", decisions[decision], decision)
	}
	volumes, rebuilds := s.countStorage()
	s.verdict.Figures = fmt.Sprintf("records=%d entries=%d attempts=%d reads=%d reconciled=%d debtors=%d volumes=%d rebuilds=%d ",
		records, entries, len(b.Earlier)+len(b.Tries), len(b.Reads), rebuilt, b.debtors(), volumes, rebuilds)
	s.say("%s", s.verdict.Figures)
}

func (b *Books) each(record func(*pb.Record), entry func(*pb.Entry)) {
	for _, m := range b.Markets {
		for _, r := range m.Records {
			record(r)
		}
	}
	for _, a := range b.Accounts {
		for _, e := range a.Entries {
			entry(e)
		}
	}
}

// keepBooks writes the ledger and every attempt into books.txt, a line each, to be searched for a breach's request id.
func (s *fundsStory) keepBooks(b *Books) {
	var text bytes.Buffer
	b.each(func(r *pb.Record) { fmt.Fprintln(&text, "record", r) }, func(e *pb.Entry) { fmt.Fprintln(&text, "entry", e) })
	verbs := map[Kind]string{place: "send", resolve: "resolve", lookup: "get"}
	for _, t := range slices.Concat(b.Earlier, b.Tries) {
		fmt.Fprintf(&text, "%s at %s from %d to %d us {%v}: %s {%v%v} %v\n", verbs[t.How], t.Node, t.Sent, t.At, t.Ask, t.Code, t.Record, t.Entry, t.DurableIn)
	}
	must(os.WriteFile(filepath.Join(s.work, "books.txt"), text.Bytes(), 0o644))
}
