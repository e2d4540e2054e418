package console

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/server/driver"
	"github.com/kestrel-odds/homeward/internal/survey/surveytest"
)

type world = surveytest.World

// fakeNode carries notes wherever its world lets one node hear another.
type fakeNode struct {
	*world
	name  string
	peers map[string]*fakeNode
	notes chan []byte
	sent  atomic.Int64
}

func (n *fakeNode) TakeEvents() []driver.Event { return nil }
func (n *fakeNode) TakeSample() []driver.Pick {
	return []driver.Pick{{Market: "north.final", Weight: 1}}
}
func (n *fakeNode) Notes() <-chan []byte { return n.notes }

func (n *fakeNode) SendNote(to topology.NodeID, note []byte) {
	if n.sent.Add(1); n.Hears(to.String(), n.name) {
		n.peers[to.String()].notes <- note
	}
}

// open gives every node a console, and has each answer ten bets a second.
func open(t *testing.T, w *world) (map[string]*Console, map[string]*fakeNode) {
	consoles, nodes, began := make(map[string]*Console), make(map[string]*fakeNode), time.Now()
	for _, name := range w.Names {
		nodes[name] = &fakeNode{world: w, name: name, peers: nodes, notes: make(chan []byte, 16)}
	}
	for name, n := range nodes {
		consoles[name] = Open(Options{
			Self: idOf(name), Node: n, Log: slog.Default(), Forks: new(Forks),
			Status: func() *pb.GetStatusResponse { return w.Status(name) },
			Bets:   func() Bets { return Bets{Answered: 10 * uint64(time.Since(began).Seconds())} },
		})
		t.Cleanup(consoles[name].Close)
	}
	return consoles, nodes
}

// look returns a console's view, and how long it took.
func look(t *testing.T, c *Console) (v view, took time.Duration) {
	began, response := time.Now(), httptest.NewRecorder()
	c.ServeView(response, nil)
	if err := json.Unmarshal(response.Body.Bytes(), &v); err != nil {
		t.Fatal(err)
	}
	return v, time.Since(began)
}

func TestWhoIsAskedAndWhoIsWaitedFor(t *testing.T) {
	for name, c := range map[string]struct {
		trouble func(*world)
		answer  string
		wait    time.Duration
	}{
		"a dead region is not waited for":          {func(w *world) { w.Kill("north") }, "3 of 5", 0},
		"one that is cut off is asked another way": {func(w *world) { w.Cut("north", "south") }, "5 of 5", 0},
		"and so is one that is deaf":               {func(w *world) { w.Deafen("north", "south") }, "5 of 5", 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			w := surveytest.New()
			c.trouble(w)
			consoles, _ := open(t, w)
			if v, took := look(t, consoles["south-1"]); !strings.HasPrefix(v.Summary, c.answer) || took != c.wait {
				t.Errorf("%s: after %v: %s", name, took, v.Summary)
			}
		})
	}
}

func TestNodesAreAskedOnlyWhileSomebodyLooks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		consoles, nodes := open(t, surveytest.New())
		time.Sleep(time.Minute + time.Second/2)
		for range 100 {
			look(t, consoles["south-1"])
		}
		time.Sleep(time.Minute)
		if asked, replied := nodes["south-1"].sent.Load(), nodes["north-1"].sent.Load(); asked != 4 || replied != 1 {
			t.Errorf("a hundred viewers at one moment cost %d questions, and one node %d replies", asked, replied)
		}
	})
}

func TestChartsCountEachSecondOnceAndAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		consoles, _ := open(t, surveytest.New())
		time.Sleep(time.Second / 2)
		var v view
		for range 4 {
			time.Sleep(100 * time.Second)
			v, _ = look(t, consoles["witness-1"])
		}
		if len(v.Points) != maxSeconds-1 {
			t.Errorf("got %d points", len(v.Points))
		}
		for _, p := range v.Points {
			if p.Answered["north"] != 20 || p.Answered["south"] != 20 {
				t.Fatalf("got %+v, want 20 bets in each region", p)
			}
		}
		if want := (market{"north.final", 5, "north/0"}); len(v.Markets) != 1 || v.Markets[0] != want {
			t.Errorf("got %v, want %v", v.Markets, want)
		}
	})
}

func TestQuantilesAreOfAllTheNodesBets(t *testing.T) {
	s := sum{point: point{Answered: map[string]uint64{}}}
	s.add(topology.North, Bets{Timed: 90, Waits: []Bucket{{0.04, 0}, {0.05, 90}, {0.4, 90}}})
	s.add(topology.South, Bets{Timed: 10, Waits: []Bucket{{0.04, 0}, {0.05, 0}, {0.4, 5}}})
	for q, want := range map[float64]float64{0.45: 45, 0.925: 225, 0.99: 400} {
		if got := s.quantile(q); got != want {
			t.Errorf("quantile %v is %v ms, want %v", q, got, want)
		}
	}
}

func TestThePageIsServedUnderItsPolicy(t *testing.T) {
	for file, want := range map[string]int{"": http.StatusOK, "main.js": http.StatusOK, "../page.go": http.StatusNotFound} {
		request, response := httptest.NewRequest("GET", "/", nil), httptest.NewRecorder()
		request.SetPathValue("file", file)
		ServePage(response, request)
		if response.Code != want || response.Header().Get("Content-Security-Policy") != policy {
			t.Errorf("%q: got %d, with %v", file, response.Code, response.Header())
		}
	}
}

// FuzzNote takes whatever another node might say all the way to a view.
func FuzzNote(f *testing.F) {
	w, now := surveytest.New(), time.Unix(1e9, 0)
	status, _ := w.Status("north-1").MarshalVT()
	seed, _ := json.Marshal(note{From: idOf("north-1"), To: idOf("south-1"), Via: idOf("south-1"), Status: status, Diary: diary{
		Seconds: []second{{Written: now.Add(-time.Second), Bets: Bets{Timed: 2, Waits: []Bucket{{0.1, 1}}}}},
		Events:  []event{{At: now, Kind: eventSilent, Detail: "south-2"}},
		Markets: map[string]int{"north.final": 3},
	}})
	f.Add(seed)
	f.Fuzz(func(_ *testing.T, raw []byte) {
		n, err := decodeNote(raw)
		if status := new(pb.GetStatusResponse); err == nil && status.UnmarshalVT(n.Status) == nil {
			compose(now, []*pb.GetStatusResponse{w.Status("south-1"), status}, map[topology.NodeID]*diary{n.From: &n.Diary})
		}
	})
}
