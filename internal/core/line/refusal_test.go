package line

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/call"
)

// stubborn offers writes to one market, and sends each again just when its refusal says.
type stubborn struct {
	*client
	back  map[time.Duration]int // How many are due at each moment.
	asked []time.Duration       // What each refusal said.
}

func (s *stubborn) run(m *model, length time.Duration, rate int) {
	s.model = m
	for range length / ms {
		m.now += ms
		for range m.inThisMillisecond(rate) + s.back[m.now] {
			sent := call.Call{Ticket: call.Ticket{Caller: s.client, Tag: uint64(m.now)}}
			sent.Request.Op, sent.Request.Market = s.op, modelMarkets[0]
			if why := m.Join(&sent, call.Label{Token: s.token, Class: call.Class{Priority: s.priority}}, true); why != nil {
				s.back[m.now+why.RetryAfter]++
				s.asked = append(s.asked, why.RetryAfter)
			}
		}
		m.turn()
	}
}

func TestABacklogIsNotRefusedOverAndOverAgain(t *testing.T) {
	const capacity, burst, after = 20_000, 5 * time.Second, 15 * time.Second
	m, s := newModel(capacity, usualPath), &stubborn{client: bets(0), back: map[time.Duration]int{}}
	s.run(m, burst, capacity*5/2)
	s.run(m, after, capacity/3)
	m.drain()

	offered := capacity*5/2*int(burst/time.Second) + capacity/3*int(after/time.Second)
	t.Logf("%d offered, %d decided, %d refusals", offered, s.decided, len(s.asked))
	if s.decided != offered || len(s.asked) > offered {
		t.Error("want all decided, for less than one refusal each")
	}
	if first := s.asked[0]; first != pushback {
		t.Errorf("the first to be refused was asked back after %v", first)
	}
}

func TestASlightExcessIsAskedBackSoon(t *testing.T) {
	const capacity = 20_000
	m, s := newModel(capacity, usualPath), &stubborn{client: bets(0), back: map[time.Duration]int{}}
	s.run(m, 25*time.Second, capacity*6/5)
	if len(s.asked) == 0 {
		t.Fatal("the line never filled")
	}
	if soon := s.asked[:capacity/10]; soon[len(soon)-1] != pushback {
		t.Errorf("with only %d refused, one was asked back after %v", len(soon), soon[len(soon)-1])
	}
}
