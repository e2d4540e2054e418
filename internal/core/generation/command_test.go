package generation

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/placement"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

var (
	n1, n2, s1, s2, w1 = node("north-1"), node("north-2"), node("south-1"), node("south-2"), node("witness-1")

	cluster = Cluster{ID: "c", ShardsPerRegion: 1, Founding: placement.Layout{Nodes: []topology.NodeID{n1, n2, s1, s2, w1}, Copies: 2, Seats: 1}}
	parent  = Found(cluster, nil, Occasion{})
	first   = topology.Shards(1)[0]
)

func node(name string) topology.NodeID {
	id, _ := topology.ParseNode(name)
	return id
}

// fake is a node that obeys as package node's do. Only its first shard has a log.
type fake struct {
	Saved
	run             uint64
	log             []shardlog.Entry // From entry 1, even at a witness.
	base, committed uint64
	rotted          []uint64
	dropped         shardlog.Point
}

// holding makes a node from a picture of its log. A digit is an entry of that epoch, and a letter after it
// makes it another ledger's, and "!" comes before one that has rotted. The log starts after "[", and is committed up to "|". Only "-" is an empty disk.
func holding(picture string) *fake {
	if picture == "-" {
		return new(fake)
	}
	f := &fake{Saved: Saved{Current: parent}}
	for _, word := range strings.Fields(picture) {
		switch last := uint64(len(f.log)); word {
		case "[":
			f.base, f.committed = last, last
		case "!":
			f.rotted = append(f.rotted, last+1)
		case "|":
			f.committed = last
		default:
			batch := batchOf(schema.Record{Key: schema.Key{Market: "north.m", Account: "ana", RequestID: word}, Position: 1, Outcome: schema.Aborted, DecidedAt: schema.Micros(last + 1)})
			f.log = append(f.log, shardlog.Link(f.place(last), topology.Epoch(word[0]-'0'), batch))
		}
	}
	return f
}

func (f *fake) place(index uint64) shardlog.Place {
	if index == 0 {
		return shardlog.Root
	}
	return f.log[index-1].Place()
}

func (f *fake) obey(id topology.NodeID, req Request) (Reply, error) {
	switch {
	case req.Step == Peek:
		return Reply{Saved: f.Saved}, nil
	case req.Step == Date && req.First > f.base:
		return Reply{Newest: schema.Micros(req.Last)}, nil // Entry N was decided at time N.
	case req.Step == Stop:
		f.run = req.Run
		h := shard.Holding{Base: f.place(f.base), Committed: f.place(f.committed), End: f.place(uint64(len(f.log))), Dropped: f.dropped}
		for _, e := range f.log {
			if e.Epoch != h.Epoch {
				h.Epoch, h.Epochs = e.Epoch, append(h.Epochs, e.Point)
			}
		}
		empty := shard.Holding{Base: shardlog.Root, Committed: shardlog.Root, End: shardlog.Root}
		reply := Reply{Saved: f.Saved, Cluster: cluster, Self: registry.Node{ID: id}, Registry: parent.Registry, Holdings: []shard.Holding{h, empty}}
		for _, index := range f.rotted {
			if id.Site().IsRegion() { // A witness's is found only by reading.
				reply.Holes = append(reply.Holes, Hole{first, index, index})
			}
		}
		return reply, nil
	case req.Run != f.run:
		return Reply{}, errors.New("another run has stopped it")
	case req.Step == Release:
		f.run = 0
	case req.Step == Read && slices.Contains(f.rotted, req.First):
		return Reply{Damaged: true}, nil
	case req.Step == Read && slices.Contains(f.rotted, req.First+1):
		return Reply{Entries: f.log[req.First-1 : req.First]}, nil
	case req.Step == Read && req.First > f.base:
		return Reply{Entries: f.log[req.First-1 : min(req.Last, req.First+1)]}, nil
	case req.Step == Save:
		f.Next = req.Plan
	case req.Step == Extend && f.Next != nil && req.Prev.Index >= f.committed && f.place(req.Prev.Index).Point == req.Prev:
		f.log = append(slices.Clone(f.log[:req.Prev.Index]), req.Entries...)
	case req.Step == Apply && f.Next.Name() == req.Generation:
		f.Saved, f.run = Saved{Current: f.Next}, 0
	default:
		return Reply{}, fmt.Errorf("it refuses %+v", req)
	}
	return Reply{}, nil
}

type fakes map[topology.NodeID]*fake

// OpenStores is the real planner, which stores_test.go supplies, since its package imports this one.
var OpenStores func(found Remains, stores []TestStore, givenUp []string) (Copies, error)

// TestStore has each entry in a file of its own.
type TestStore struct {
	Name   string
	Log    []shardlog.Entry // Nil if it is down.
	Rotted []uint64
}

// command gives up every founder that is not there, and agrees to anything.
func (fs fakes) command(seed uint64) *Command {
	return &Command{
		Occasion: Occasion{Seed: seed << 1, At: 100},
		Nodes:    slices.Sorted(maps.Keys(fs)),
		Without:  slices.DeleteFunc(slices.Clone(cluster.Founding.Nodes), func(n topology.NodeID) bool { return fs[n] != nil }),
		Call:     func(n topology.NodeID, req Request) (Reply, error) { return fs[n].obey(n, req) },
		Agree:    func(*Plan, Survey) error { return nil },
		Keep:     func(CutOff, []shardlog.Entry) error { return nil },
	}
}

func (fs fakes) wantFree(t *testing.T, name string) {
	for n, f := range fs {
		if f.run != 0 || f.Next != nil {
			t.Errorf("%s: the refusal has left %v stopped", name, n)
		}
	}
}

func TestWhatASalvageKeeps(t *testing.T) {
	const s3 = topology.NodeID(topology.South)<<12 | 3
	northStore, southStore := topology.StoreOf(topology.North), topology.StoreOf(topology.South)
	for name, c := range map[string]struct {
		logs map[topology.NodeID]string
		want string
	}{
		"the longest log": {
			map[topology.NodeID]string{s1: "1 1 | 1", s2: "1 | 1", w1: "1 [ 1"}, "3 of epoch 1"},
		"the highest epoch, and a deposed owner's tail is exported": {
			map[topology.NodeID]string{s1: "1 | 1 1 1", s2: "1 | 2", w1: "1 [ 2"}, "2 of epoch 2, cut south-1 2-4"},
		"a witness's tail": {
			map[topology.NodeID]string{s1: "1 1 |", s2: "1 |", w1: "1 [ 1 1 1 | 1 1"}, "6 of epoch 1"},
		"a witness's tail in place of a deposed owner's": {
			map[topology.NodeID]string{s1: "1 | 1 1", s2: "-", w1: "1 [ 2 2 |"}, "3 of epoch 2, cut south-1 2-3"},
		"nothing beyond a gap": {
			map[topology.NodeID]string{s1: "1 |", s2: "1 1 |", w1: "1 1 1 [ 1 1 |"}, "2 of epoch 1, 3 missing, restarts [witness-1], cut witness-1 4-5 beyond a gap"},
		"a committed entry, over a later grant that came to nothing": {
			map[topology.NodeID]string{s1: "1 1 |", s2: "1 | 2", w1: "1 ["}, "2 of epoch 1, cut south-2 2-2"},
		"one that only a witness has": {
			map[topology.NodeID]string{s1: "1 | 2", s2: "-", w1: "1 [ 1 |"}, "2 of epoch 1, cut south-1 2-2"},
		"a witness's tail up to an entry that has rotted": {
			map[topology.NodeID]string{s1: "1 1 |", s2: "-", w1: "1 [ 1 1 ! 1 1 | 1"}, "3 of epoch 1, 2 missing, restarts [witness-1], cut witness-1 4-6 beyond a gap"},
		"even if that is not known to be committed": {
			map[topology.NodeID]string{s1: "1 1 |", s2: "-", w1: "1 [ 1 | ! 1 1"}, "2 of epoch 1, cut witness-1 3-4 beyond a gap"},
		"all of it, if a full replica has that entry": {
			map[topology.NodeID]string{s1: "1 1 |", s2: "-", w1: "1 [ ! 1 1 1 |"}, "4 of epoch 1"},
		"a rotten entry that another disk can mend": {
			map[topology.NodeID]string{s1: "1 ! 1 1 |", s2: "1 1 |", w1: "1 1 1 ["}, "3 of epoch 1"},
		"and those that none can, of which the operator is told": {
			map[topology.NodeID]string{s1: "1 ! 1 ! 1 1 |", s2: "1 ! 1 |", w1: "1 1 1 [ 1"}, "4 of epoch 1, 2-3 unreadable"},
		"what only a store has, in place of a deposed owner's tail": {
			map[topology.NodeID]string{s1: "1 | 1", s2: "-", w1: "1 [", northStore: "1 2 2 3", southStore: "1 2"}, "4 of epoch 3, cut south-1 2-2"},
		"a witness's tail, if a store fills the gap": {
			map[topology.NodeID]string{s1: "1 |", s2: "-", w1: "1 1 1 [ 1 1 |", southStore: "1 1 1"}, "5 of epoch 1"},
		"even from empty regions": {
			map[topology.NodeID]string{s1: "-", s2: "-", w1: "1 1 [ 1 |", southStore: "1 1"}, "3 of epoch 1"},
		"a store's entries up to its damage, of which the operator is told": {
			map[topology.NodeID]string{s1: "1 |", s2: "-", w1: "1 [", northStore: "1 1 ! 1 1"}, "2 of epoch 1, 2 missing, refused for north/0:3-"},
		"the other store's, if one is damaged": {
			map[topology.NodeID]string{s1: "1 |", s2: "-", w1: "1 [", northStore: "1 ! 1 1", southStore: "1 1 1"}, "3 of epoch 1"},
		"or down": {
			map[topology.NodeID]string{s1: "1 |", s2: "-", w1: "1 [", northStore: "-", southStore: "1 1"}, "2 of epoch 1, refused for north-store"},
		"what lies beyond a store's damage, if a witness's tail bridges that": {
			map[topology.NodeID]string{s1: "1 |", s2: "-", w1: "1 [ 1 1 1", northStore: "1 1 ! 1 1 1 1"}, "6 of epoch 1"},
		"nothing of a store with another ledger": {
			map[topology.NodeID]string{s1: "1 1 |", s2: "-", w1: "1 [", northStore: "1 1x 1x"}, "2 of epoch 1, 1 missing, refused for north/0:3-"},
		"nor if only a witness contradicts it": {
			map[topology.NodeID]string{s1: "1 |", s2: "-", w1: "1 [ 1 |", northStore: "1 1x 1x"}, "2 of epoch 1, 1 missing, refused for north/0:3-"},
		"a former voter's log": {
			map[topology.NodeID]string{s1: "-", s2: "-", s3: "1 1 |", w1: "-"}, "2 of epoch 1, restarts [witness-1], seats south-3"},
		"no choice between two ledgers": {
			map[topology.NodeID]string{s1: "1 1 |", s2: "1 2 2 |", w1: "1 ["}, "south-2 and south-1 hold different ledgers, which differ by entry 2"},
		"nor if they have the same epochs": {
			map[topology.NodeID]string{s1: "1 1 |", s2: "1 1x 1x |", w1: "1 ["}, "south-2 and south-1 hold different ledgers, which differ by entry 2"},
		"nothing in one site": {
			map[topology.NodeID]string{s1: "1 |", s2: "1 |"}, "shard north/0 would have no majority in two sites"},
		"one site's, beside empty disks": {
			map[topology.NodeID]string{s1: "1 |", s2: "1 |", n1: "-"}, "1 of epoch 1"},
		"nothing of empty disks": {
			map[topology.NodeID]string{s1: "-", s2: "-", w1: "-"}, "the remaining disks are all empty"},
	} {
		fs := fakes{}
		var stores []TestStore
		for n, picture := range c.logs {
			if f := holding(picture); n.IsStore() {
				stores = append(stores, TestStore{n.Site().String() + "-store", f.log, f.rotted})
			} else {
				fs[n] = f
			}
		}
		cmd, kept, cuts := fs.command(1), 0, ""
		cmd.Keep = func(_ CutOff, entries []shardlog.Entry) error { kept += len(entries); return nil }
		var givenUp []string
		cmd.OpenCopies = func(found Remains) (Copies, error) { return OpenStores(found, stores, givenUp) }
		var readable uint64
		cmd.Agree = func(plan *Plan, s Survey) error {
			readable = plan.Shards[0].End.Index
			for _, h := range s.Unreadable {
				readable = min(readable, h.First-1)
				cuts += fmt.Sprintf(", %d-%d unreadable", h.First, h.Last)
			}
			for _, name := range givenUp {
				cuts += ", refused for " + name
			}
			for _, cut := range s.CutOff {
				kept -= int(cut.Last-cut.First+1) - len(fs[cut.Node].rotted)
				cuts += fmt.Sprintf(", cut %v %d-%d%s", cut.Node, cut.First, cut.Last, map[bool]string{true: " beyond a gap"}[cut.BeyondGap])
			}
			return nil
		}
		plan, err := cmd.Salvage()
		for _, flag := range regexp.MustCompile(`--give-up '(.*?)'`).FindAllStringSubmatch(fmt.Sprint(err), -1) {
			givenUp = append(givenUp, flag[1])
		}
		if len(givenUp) > 0 {
			fs.wantFree(t, name)
			plan, err = cmd.Salvage()
		}
		if err != nil {
			if !strings.HasPrefix(err.Error(), c.want) {
				t.Errorf("%s: %v", name, err)
			}
			fs.wantFree(t, name)
			continue
		}
		own := plan.Shards[0]
		got := fmt.Sprintf("%d of epoch %d", own.End.Index, own.End.Epoch)
		if own.Missing > 0 {
			got += fmt.Sprintf(", %d missing", own.Missing)
		}
		if len(own.Restarts) > 0 {
			got += fmt.Sprint(", restarts ", own.Restarts)
		}
		if slices.Contains(own.Voters, s3) {
			got += ", seats south-3"
		}
		if got += cuts; got != c.want || kept != 0 || own.Through != schema.Micros(readable) {
			t.Errorf("%s: got %q through %d, and %d entries too many were exported", name, got, own.Through, kept)
		}
		canWin := func(n topology.NodeID) bool {
			return n.Site().IsRegion() && fs[n] != nil && fs[n].place(uint64(len(fs[n].log))) == own.End
		}
		if !slices.ContainsFunc(own.Voters, canWin) || plan.Epoch < epochLeap || plan.Parent != parent.Generation {
			t.Errorf("%s: no voter holds the log, or the plan does not follow its parent: %+v", name, plan)
		}
	}
}

func TestAPlanNamesEveryTailThatIsOrWasCutOff(t *testing.T) {
	fs := fakes{s1: holding("1 | 1 1"), s2: holding("1 | 3"), w1: holding("1 [")}
	fs[w1].dropped = shardlog.Point{Index: 2, Epoch: 2}
	plan, err := fs.command(1).Salvage()
	if err != nil {
		t.Fatal(err)
	}
	if got, want := plan.Shards[0].Dropped, []shardlog.Point{{Index: 2, Epoch: 1}, {Index: 2, Epoch: 2}}; !slices.Equal(got, want) {
		t.Errorf("it drops %v, and not %v", got, want)
	}
}

func TestWhatIsRefusedBeforeAnyNodeIsStopped(t *testing.T) {
	other := holding("1 |")
	other.Current = Found(cluster, nil, Occasion{Seed: 9})
	for name, c := range map[string]struct {
		fs   fakes
		run  func(*Command) (*Plan, error)
		want string
	}{
		"a second founding": {fakes{n1: holding("-"), s1: holding("1 |")}, (*Command).Found, "already has a ledger"},
		"two generations":   {fakes{s1: holding("1 |"), s2: other}, (*Command).Salvage, "hold different ledgers"},
	} {
		cmd := c.fs.command(1)
		call := cmd.Call
		cmd.Call = func(n topology.NodeID, req Request) (Reply, error) {
			if req.Step != Peek {
				t.Errorf("%s: %v is told to %s", name, n, req.Step)
			}
			return call(n, req)
		}
		if _, err := c.run(cmd); !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestANodeIsFreedThoughItsAnswerToStopWasLost(t *testing.T) {
	fs := fakes{s1: holding("1 |"), s2: holding("1 |"), w1: holding("1 [")}
	cmd := fs.command(1)
	call := cmd.Call
	cmd.Call = func(n topology.NodeID, req Request) (Reply, error) {
		reply, err := call(n, req)
		if req.Step == Stop && n == s2 {
			return Reply{}, errors.New("the command is interrupted")
		}
		return reply, err
	}
	if _, err := cmd.Salvage(); err == nil || fs[s1].run != 0 || fs[s2].run != 0 {
		t.Errorf("it ended with %v, and left a node stopped", err)
	}
}

func TestEveryMemberMustTakePartOrBeNamed(t *testing.T) {
	for name, run := range map[string]func(*Command) (*Plan, error){"-": (*Command).Found, "1 |": (*Command).Salvage} {
		cmd := fakes{n1: holding(name), s1: holding(name), s2: holding(name), w1: holding(name)}.command(1)
		cmd.Without = nil
		if _, err := run(cmd); !strings.Contains(fmt.Sprint(err), "also has north-2") {
			t.Errorf("with %q, got %v", name, err)
		}
	}
}

// Each run dies after a random number of calls. Between two, a node may restart.
func TestRunsThatDieAtAnyStepEndInOneGeneration(t *testing.T) {
	for seed := range uint64(400) {
		dice := rand.New(rand.NewPCG(seed, 0))
		fs, run := fakes{s1: holding("1 1 |"), s2: holding("1 |"), w1: holding("1 [ 1 1 1 | 1 1")}, (*Command).Salvage
		if seed%2 == 0 {
			fs, run = fakes{n1: holding("-"), n2: holding("-"), s1: holding("-"), s2: holding("-"), w1: holding("-")}, (*Command).Found
		}
		before, entered := fs[s1].Current.Name(), map[topology.Generation]bool{}
		for attempt, finished := uint64(1), false; !finished; attempt++ {
			cmd, calls := fs.command(attempt), dice.IntN(30)
			call := cmd.Call
			cmd.Call = func(n topology.NodeID, req Request) (Reply, error) {
				if calls--; calls < 0 {
					return Reply{}, errors.New("the command is killed")
				}
				return call(n, req)
			}
			_, _ = run(cmd)
			fs[cmd.Nodes[dice.IntN(len(fs))]].run = 0
			finished = true
			for _, f := range fs {
				entered[f.Current.Name()] = true
				finished = finished && f.Current.Name() != before
			}
		}
		delete(entered, before)
		if len(entered) != 1 || before != 0 && fs[s1].place(uint64(len(fs[s1].log))) != fs[w1].place(6) {
			t.Fatalf("seed %d: the nodes entered %v, and south-1 has %d entries", seed, entered, len(fs[s1].log))
		}
	}
}

func TestAWipedSignerIsNotGivenThePlanAgain(t *testing.T) {
	fs := fakes{s1: holding("1 |"), s2: holding("1 |"), w1: holding("1 [")}
	cmd := fs.command(1)
	call := cmd.Call
	cmd.Call = func(n topology.NodeID, req Request) (Reply, error) {
		if req.Step == Apply && n != s1 {
			return Reply{}, errors.New("the command is killed")
		}
		return call(n, req)
	}
	_, _ = cmd.Salvage()
	fs[s2] = holding("-")
	plan, err := fs.command(2).Salvage()
	if err != nil || fs[s1].Current != plan || fs[w1].Current != plan || !reflect.DeepEqual(fs[s2].Saved, Saved{}) || fs[s2].run != 0 {
		t.Errorf("got %v, and the wiped node has %+v", err, fs[s2])
	}
}

func TestASavedPlanIsReadBackWhole(t *testing.T) {
	fs := fakes{s1: holding("1 |"), s2: holding("1 |"), w1: holding("-")}
	plan, err := fs.command(1).Salvage()
	saved := Saved{Current: parent, Next: plan, Joined: true}
	read, decoding := DecodeSaved(saved.Write().State)
	if err := errors.Join(err, decoding); err != nil || string(read.Write().State) != string(saved.Write().State) || read.Next.Shards[0].End != fs[s1].place(1) {
		t.Errorf("got %+v, %v", read, err)
	}
	if got := fmt.Sprint(plan.Unfilled()); got != "[north-1 north-2]" {
		t.Errorf("the seats that are not filled are %s", got)
	}
}

func TestTheHaltOfAnEarlierSalvageVerifiesNothing(t *testing.T) {
	opening := func(index uint64) (shardlog.Entry, error) {
		return shardlog.Link(shardlog.Root, 1, ledger.Opening(first, "halt", 0, schema.Micros(index))), nil
	}
	if newest, err := NewestRecord(parent, Request{First: 1, Last: 2, Now: 9}, opening); newest != 0 || err != nil {
		t.Errorf("a log of two openings is verified through %d, with error %v", newest, err)
	}
}

// An owner of epoch 2 wrote one entry. One of epoch 3 then committed south-1's tail and answered it, and every disk that knew so is lost.
func TestASalvageKeepsAnAnsweredEntryThatNoDiskKnowsToBeCommitted(t *testing.T) {
	known := knownissue.Limit(t, "a-salvage-cannot-tell-two-tails-apart")
	fs := fakes{s1: holding("1 | 1"), s2: holding("1 | 2"), w1: holding("-")}
	answered, rival := fs[s1].place(2), fs[s2].place(2)
	if plan, err := fs.command(1).Salvage(); err != nil {
		t.Fatal(err)
	} else if plan.Shards[0].End != answered {
		known.Miss(plan.Shards[0].End == rival, "the answered entry is cut off")
	}
}
