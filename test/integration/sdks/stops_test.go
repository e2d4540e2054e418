package sdks

import (
	"fmt"
	"net/http"
	"path"
	"slices"
	"sync"
	"testing"
	"time"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/test/harness"
)

// wantEveryStop sends each kind. With several markets, Go's SDK lists them first.
func (d *driver) wantEveryStop() {
	d.t.Helper()
	d.want(command("suspend", "north.final//goal", 0, harness.Patience), "record north.final//goal ACCEPTED")
	d.want(command("suspend-many", "north.final//goal", 0, harness.Patience), "suspended")
	d.want(command("exclude", "/north.ana/enough", 0, harness.Patience), "entry /north.ana/enough")
	d.want(command("halt", "//storm", 0, harness.Patience), "halted")
}

// Bulk work fills the client, and every connection that it takes is jammed for good. So a stop that waits for any of it never ends.
func stopsGoFirst(t *testing.T, s sdk) {
	t.Parallel()
	const maxInFlight = 3000 // More than the calls that Go's SDK has open on a connection.
	var jammed sync.Map      // By the client's address.
	seen := make(chan string, 1<<16)
	p := &puppet{name: "north-1", decide: acceptAll}
	serveNode := p.handler()
	p.nodes = []*v1.Node{{Name: p.name, Site: "north", Url: serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		method := path.Base(r.URL.Path)
		if slices.Contains([]string{"PlaceBets", "GetBet", "ReadMarket", "ReadMarkets"}, method) {
			jammed.Store(r.RemoteAddr, true)
			select {
			case seen <- method:
			default:
			}
		}
		if _, isJammed := jammed.Load(r.RemoteAddr); isJammed && method != "GetStatus" && method != "healthz" {
			<-r.Context().Done()
			return
		}
		serveNode.ServeHTTP(w, r)
	}))}}
	d := startBeside(t, s.with(fmt.Sprint("MAX_IN_FLIGHT=", maxInFlight)), []*puppet{p})
	p.protocol.Store(14)

	answers := make(chan string, 2*maxInFlight)
	flood := func(verb string, count int) {
		for i := range count {
			d.send(command(verb, fmt.Sprint("north.final/ana/b", i), 1, time.Hour), func(answer string) { answers <- answer })
		}
	}
	for _, verb := range []string{"place", "escrow", "get"} {
		flood(verb, 1)
		select {
		case <-seen:
		case <-time.After(harness.Patience):
			t.Fatalf("no %s has come", verb)
		}
	}
	flood("get", maxInFlight)
	select { // No call that was taken ever ends, so the client stays full from its first refusal on.
	case answer := <-answers:
		harness.Must(t, harness.Mentions(answer, "error busy"))
	case <-time.After(harness.Patience):
		t.Fatal("the client has refused no call")
	}
	d.wantEveryStop()
	d.want(command("exclude-until", "/north.ana/for-now", 0, harness.Patience), "entry /north.ana/for-now") // It must first ask for the protocol.
}

// A reader holds the node back for longer than any time-out of a call. It keeps its stream, and holds up nothing else.
func pausedReader(t *testing.T, s sdk) {
	t.Parallel()
	const pause = 12 * time.Second
	p := &puppet{name: "north-1", decide: acceptAll, feed: puppetFeed{pages: 400}}
	p.nodes = []*v1.Node{{Name: p.name, Site: "north", Url: serve(t, p.handler())}}
	d := startBeside(t, s, []*puppet{p})
	f := d.openFeed("read-pausing", "")
	f.await(1)
	endedBefore := p.feed.ended.Load() // On a slow machine, the first page may have taken several tries.
	time.Sleep(pause)
	d.wantEveryStop()
	d.want(place(puppetKey, 10), "record "+puppetKey)
	if ended := p.feed.ended.Load() - endedBefore; ended > 0 {
		t.Errorf("%d streams ended during the pause, with %d pages sent", ended, p.feed.sent.Load())
	}
	d.want("go-on", "going")
	wantRecords(t, f.await(p.feed.pages), p.feed.whole()...)
}
