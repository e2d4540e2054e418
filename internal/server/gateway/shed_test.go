package gateway

import (
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/transport/h2"
)

func TestOnlyAStandingQueueBeginsASpellOfShedding(t *testing.T) {
	const ms = time.Millisecond
	var s spell
	now := time.Now()
	for _, step := range []struct {
		what         string
		after, stood time.Duration
		bytes        int
		pushback     time.Duration
	}{
		{"a burst", 0, 200 * ms, 1 << 20, 0},
		{"a stall", 0, time.Second, 8 << 10, 0},
		{"a standing queue", 0, standingFor, standingBytes, 100 * ms},
		{"a shorter one after that", 600 * ms, shortQueue, 1, 200 * ms},
		{"hardly any", 0, ms, 1, 0},
		{"a short one, once the spell is over", spellGap, shortQueue, 1, 0},
	} {
		now = now.Add(step.after)
		if pushback, shed := s.sheds(&socketQueue{since: now.Add(-step.stood), bytes: step.bytes}, now); pushback != step.pushback || shed != (pushback > 0) {
			t.Errorf("%s: shed is %v, with a pushback of %v", step.what, shed, pushback)
		}
	}
}

func TestAConnectionThatIsBehindShedsOnlyBetsUntilItHasCaughtUp(t *testing.T) {
	h := start(t, accept)
	socket, _ := net.Pipe()
	s := session{h.server.newConn(socket)}
	defer s.Close()
	s.queue = socketQueue{since: time.Now().Add(-standingFor), bytes: standingBytes}
	offer := func(path string) (*shedCall, bool) {
		fields := []h2.Field{{Name: "content-type", Value: "application/json"}, {Name: "authorization", Value: "Bearer " + token}}
		call, shed := s.Offer(&h2.Head{Method: http.MethodPost, Path: path, Fields: fields}, h2.Reply{}).(*shedCall)
		return call, shed
	}
	bet, shed := offer(homewardv1connect.BetServicePlaceBetProcedure)
	if !shed || h.server.usage.memory.inUse() == 0 {
		t.Fatalf("shed is %v, and %d bytes are charged", shed, h.server.usage.memory.inUse())
	}
	var r h2.Response
	bet.Respond(&r)
	bet.End(nil)
	if r.Header[0].Value != "429" || !strings.Contains(string(r.Body), "resource_exhausted") || h.server.usage.memory.inUse() != 0 {
		t.Errorf("it got %v %s, and %d bytes are still charged", r.Header, r.Body, h.server.usage.memory.inUse())
	}
	if _, shed := offer(homewardv1connect.BetServiceResolveBetProcedure); shed {
		t.Error("a resolve was shed")
	}
	s.queue.noteRead(100, 4096)
	if _, shed := offer(homewardv1connect.BetServicePlaceBetProcedure); shed {
		t.Error("a bet was shed after the socket had been emptied")
	}
}
