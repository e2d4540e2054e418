package host

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/placement"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
	"github.com/kestrel-odds/homeward/internal/storage/background"
	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
	"github.com/kestrel-odds/homeward/internal/storage/index"
	"github.com/kestrel-odds/homeward/internal/storage/store"
)

var north, south, witness = topology.Node(topology.North, 1), topology.Node(topology.South, 1), topology.Node(topology.Witness, 1)

// world is all that surrounds one node, which hears from nobody.
type world struct {
	*testing.T
	options Options
	runner  background.Manual
	wakes   int
	steps   []string // What the host has asked of its network and its workers.
}

func newWorld(t *testing.T, self topology.NodeID) *world {
	w, random := &world{T: t}, rand.New(rand.NewPCG(1, 2))
	w.options = Options{
		Node: node.Config{
			Self: self, Seed: 1, ShardsPerRegion: 1, Lease: time.Second, Addresses: map[topology.NodeID]node.Address{south: {Peer: "south"}},
			Founding: placement.Layout{Nodes: []topology.NodeID{north, south, witness}, Copies: 1, Seats: 1},
		},
		Storage: StorageOptions{Dir: "/data", WitnessBudget: mib, FS: memfs.New(random), Runner: &w.runner, Random: random.Uint64},
		Network: w, Workers: w, Clock: func() shard.Time { return shard.Time{} }, Wake: func() { w.wakes++ }, Log: slog.New(slog.DiscardHandler),
	}
	return w
}

func (w *world) SetPeers(map[topology.NodeID]string) {}
func (w *world) Elapsed() time.Duration              { return 0 }

func (w *world) Send(_ topology.NodeID, ch node.Channel, _ []byte) {
	w.steps = append(w.steps, fmt.Sprint("send on channel ", ch))
}

func (w *world) Each(n, _ int, do func(int)) {
	w.steps = append(w.steps, "serve")
	for i := range n {
		do(i)
	}
}

func (w *world) open() *Host {
	h, err := Open(w.options)
	if err != nil {
		w.Fatal(err)
	}
	return h
}

// write stores entries 1 to last of the first shard.
func (w *world) write(h *Host, last uint64, state []byte) {
	write := shardlog.Write{Shard: topology.Shards(1)[0], State: state}
	for i := range last {
		write.Entries = append(write.Entries, shardlog.Entry{Point: shardlog.Point{Index: i + 1, Epoch: 1}, Data: []byte("x")})
	}
	h.write([]shardlog.Write{write})
	w.runner.Advance(0)
}

func TestHeartbeatsLeaveBeforeTheHeavyHalfOfATurn(t *testing.T) {
	w := newWorld(t, north)
	if _, err := w.open().Turn(); err != nil || fmt.Sprint(w.steps[:2]) != "[send on channel 0 serve]" {
		t.Errorf("got %q, %v", w.steps, err)
	}
}

func aRead() []call.Call {
	return []call.Call{{Request: schema.Request{Op: schema.Read, Key: schema.Key{Market: "north.m"}}}}
}

func TestCallsWakeANodeThatGathersOnlyIfTheyCrowdIt(t *testing.T) {
	wakes := 0
	in := newInbox(&node.Config{ShardsPerRegion: 1}, func() { wakes++ })
	in.settle(0, new(node.Effects), true)
	if in.addCalls(aRead()); wakes != 0 {
		t.Error("one call woke it")
	}
	if in.settle(0, new(node.Effects), false); wakes != 1 {
		t.Error("the call was forgotten when the node stopped gathering")
	}
	in.settle(0, new(node.Effects), true)
	if in.addCalls(make([]call.Call, workPerTurn)); wakes != 2 {
		t.Error("a crowd did not wake it")
	}
}

func TestEveryEventWakesTheLoop(t *testing.T) {
	for name, event := range map[string]func(*world, *Host){
		"a call":    func(_ *world, h *Host) { h.Submit(aRead()) },
		"a frame":   func(_ *world, h *Host) { h.Receive(node.Sender{}, nil) },
		"a command": func(_ *world, h *Host) { h.Do(nil) },
		"a sync":    func(w *world, h *Host) { w.write(h, 1, nil) },
		"a job":     func(_ *world, h *Host) { h.runJob(&node.Job{Run: func() {}}) },
		"a failure": func(_ *world, h *Host) { h.fail(errors.New("broken")) },
	} {
		w := newWorld(t, north)
		if event(w, w.open()); w.wakes != 1 {
			t.Errorf("%s woke it %d times", name, w.wakes)
		}
	}
}

func TestAFailedNodeTakesNoTurnAndKeepsItsFirstError(t *testing.T) {
	w := newWorld(t, north)
	h := w.open()
	h.runJob(&node.Job{Run: func() { panic("the first") }})
	h.fail(errors.New("the second"))
	if _, err := h.Turn(); fmt.Sprint(err) != "the first" || len(w.steps) > 0 {
		t.Errorf("the turn gave %v, after %q", err, w.steps)
	}
}

func TestANodeThatCannotStartSaysWhyAndReleasesItsDisk(t *testing.T) {
	w := newWorld(t, north)
	h := w.open()
	w.write(h, 0, []byte{99})
	if _, err := Open(w.options); err == nil {
		t.Error("two hosts share a disk")
	}
	_ = h.Close()
	for range 2 {
		if _, err := Open(w.options); !strings.Contains(fmt.Sprint(err), "format 99") {
			t.Errorf("got %v", err)
		}
	}
}

func TestWhatTheNextBootFindsAfterAFailure(t *testing.T) {
	for cause, want := range map[error]string{
		index.ErrDamaged:      "restarted, intact",
		store.ErrDamaged:      "restarted, damaged",
		node.ErrNewGeneration: "restarted, intact",
		syscall.ENOSPC:        "restarted, intact",
		syscall.EDQUOT:        "restarted, intact",
		syscall.EIO:           "stopped, intact",
	} {
		w := newWorld(t, north)
		h := w.open()
		h.fail(fmt.Errorf("in a job: %w", cause))
		then := map[bool]string{true: "restarted, ", false: "stopped, "}[Repairable(h.Close())]
		if got := then + w.open().Disk.Inspect().Found; got != want {
			t.Errorf("%v: %s", cause, got)
		}
	}
}

func TestANodeThatMeetsASecondLedgerKeepsItsDataAndSaysWhy(t *testing.T) {
	w := newWorld(t, north)
	h := w.open()
	w.write(h, 3, nil)
	written := h.Disk.Inspect().LogBytes
	h.fail(fmt.Errorf("%w: in north/0", shard.ErrTwoLedgers))
	if err := h.Close(); Repairable(err) {
		t.Fatalf("it would start again after %v", err)
	}
	if _, err := Open(w.options); !strings.Contains(fmt.Sprint(err), "contradicts what this node holds: in north/0") {
		t.Fatalf("the next start gives %v", err)
	}
	if err := w.options.Storage.FS.Remove(w.options.Storage.Dir + "/homeward.hold"); err != nil {
		t.Fatal(err)
	}
	if disk := w.open().Disk.Inspect(); disk.Found != "intact" || disk.LogBytes < written {
		t.Errorf("an operator finds it %s, with %d bytes of %d", disk.Found, disk.LogBytes, written)
	}
}

func TestASecondLedgerHoldsADiskOnWhichNothingCanBeWritten(t *testing.T) {
	for lack, refused := range map[syscall.Errno][]memfs.Kind{
		syscall.ENOSPC: {memfs.OpCreate, memfs.OpWrite},
		syscall.EMFILE: {memfs.OpCreate, memfs.OpOpen, memfs.OpSyncDir},
		syscall.EIO:    {memfs.OpSync},
		syscall.EDQUOT: {memfs.OpCreate, memfs.OpWrite, memfs.OpRename},
	} {
		w := newWorld(t, north)
		h, fs := w.open(), w.options.Storage.FS.(*memfs.FS)
		w.write(h, 3, nil)
		fs.Intercept(func(op memfs.Op) error {
			if slices.Contains(refused, op.Kind) {
				return lack
			}
			return nil
		})
		h.fail(fmt.Errorf("%w: in north/0", shard.ErrTwoLedgers))
		if err := h.Close(); Repairable(err) {
			t.Errorf("%v: it would start again by itself", lack)
		}
		if slices.Contains(refused, memfs.OpRename) {
			continue // No mark can be left.
		}
		fs.Intercept(nil)
		if !slices.Contains(refused, memfs.OpSyncDir) {
			w.options.Storage.FS = fs.Durable()
		}
		if _, err := Open(w.options); !strings.Contains(fmt.Sprint(err), "erase nothing") {
			t.Errorf("%v: the next start gives %v", lack, err)
		}
	}
}

func TestWhatAnInspectionFinds(t *testing.T) {
	for self, budget := range map[topology.NodeID]int64{north: 0, witness: mib} {
		w := newWorld(t, self)
		h := w.open()
		w.write(h, 3, nil)
		_ = h.Close()
		h = w.open()
		w.runner.Advance(time.Second)
		got := h.Disk.Inspect()
		if got.Incarnation == 0 || got.Mark != 1 || got.BootMark != 1 || got.LogBytes == 0 || got.BudgetBytes != budget ||
			!got.Verified || got.VerifiedBytes == 0 || got.VerifyBytes == 0 {
			t.Errorf("%v: %+v", self, got)
		}
		for last, want := range map[uint64]int{2: 1, 99: 2} {
			if entries, err := h.Disk.Entries(topology.Shards(1)[0], 2, last, mib); len(entries) != want {
				t.Errorf("from entry 2 to %d, it has %d (%v)", last, len(entries), err)
			}
		}
	}
}

// Otherwise it would pass for sound until its next write, which may be its vote.
func TestARollThatFailsInTheBackgroundStopsAnIdleNode(t *testing.T) {
	w := newWorld(t, north)
	w.options.Storage.LogTuning.SegmentBytes = 1 << 10
	h := w.open()
	w.options.Storage.FS.(*memfs.FS).Intercept(func(op memfs.Op) error {
		if op.Kind == memfs.OpCreate {
			return syscall.EIO
		}
		return nil
	})
	w.write(h, 1000, nil)
	if got := h.Disk.Inspect(); got.Mark != 1 || !errors.Is(got.Failure, syscall.EIO) {
		t.Errorf("after %d syncs, the failure is %v", got.Mark, got.Failure)
	}
}

func TestEveryCallerInACrowdIsLetGoByTheNextTurn(t *testing.T) {
	in, events := newInbox(&node.Config{ShardsPerRegion: 1}, func() {}), new(node.Events)
	for range 2 {
		_, first := in.addCalls(make([]call.Call, workPerTurn))
		_, second := in.addCalls(aRead())
		isClosed := func(c <-chan struct{}) bool {
			select {
			case <-c:
				return true
			default:
				return false
			}
		}
		early := isClosed(first)
		if in.swap(events, stoppedClock); early || !isClosed(first) || !isClosed(second) {
			t.Fatal("a caller was let go too soon, or never")
		}
	}
}

func TestALaneStartsNoMoreThanItsWidth(t *testing.T) {
	l := lane{width: 2, runner: new(background.Manual)}
	for range 5 {
		l.add(nil)
	}
	if l.waiting.Len() != 3 {
		t.Errorf("%d of 5 jobs wait", l.waiting.Len())
	}
}

// No hold can be left on such a disk. The next boot may have forgotten that its last entries are committed, and let them be replaced.
func TestASecondLedgerDestroysNothingOnADiskThatTookNoChangeAtAll(t *testing.T) {
	w, id := newWorld(t, north), topology.Shards(1)[0]
	h, fs := w.open(), w.options.Storage.FS.(*memfs.FS)
	store := func(h *Host, epoch topology.Epoch, key schema.HaltID) {
		h.write([]shardlog.Write{{Shard: id, Entries: []shardlog.Entry{shardlog.Link(shardlog.Root, epoch, ledger.Opening(id, key, 0, 1))}}})
		w.runner.Advance(0)
	}
	store(h, 1, "answered")
	meetSecondLedgerReadOnly(t, h, fs)
	h = w.open()
	store(h, 2, "the-other-ledgers")
	store(h, 3, "a-later-owners") // What it has taken in this boot, it knows the fate of.
	f, err := fs.Durable().Open(w.options.Storage.Dir + "/set-aside/replaced.jsonl")
	if err != nil {
		t.Fatal(err)
	}
	kept, err := io.ReadAll(f)
	if err != nil || strings.Count(string(kept), "\n") != 1 || !strings.Contains(string(kept), `"RequestID":"answered"`) {
		t.Errorf("it has kept %q, %v", kept, err)
	}
}

func meetSecondLedgerReadOnly(t *testing.T, h *Host, fs *memfs.FS) {
	fs.Intercept(func(op memfs.Op) error {
		if slices.Contains([]memfs.Kind{memfs.OpCreate, memfs.OpWrite, memfs.OpRename}, op.Kind) {
			return syscall.EROFS
		}
		return nil
	})
	h.fail(fmt.Errorf("%w: in north/0", shard.ErrTwoLedgers))
	if err := h.Close(); !errors.Is(err, shard.ErrTwoLedgers) {
		t.Fatal(err)
	}
	fs.Intercept(nil)
}

func TestASecondLedgerHoldsADiskThatTookNoChangeAtAll(t *testing.T) {
	known := knownissue.Limit(t, "a-second-ledger-can-pass-for-the-first")
	w := newWorld(t, north)
	meetSecondLedgerReadOnly(t, w.open(), w.options.Storage.FS.(*memfs.FS))
	if _, err := Open(w.options); err == nil {
		known.Miss(true, "it starts again, and would let the other ledger's owner replace its last entries")
	}
}
