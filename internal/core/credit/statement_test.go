package credit

import "testing"

func TestStreamsShareTheirTokensAllowance(t *testing.T) {
	for name, c := range map[string]struct {
		spare, held int
		Message
		want int
	}{
		"alone":                                     {0, 0, Message{Streams: 1}, 1000},
		"among idle ones":                           {900, 0, Message{Streams: 100}, 50},
		"bursting among idle ones":                  {900, 50, Message{Streams: 100, InNode: 50, Final: 50}, 200},
		"at the end of that burst":                  {900, 400, Message{Streams: 100, InNode: 400}, 500},
		"beside one that has burst":                 {900, 400, Message{Streams: 25, Final: 90}, 100},
		"the only busy one":                         {0, 600, Message{Streams: 100, Final: 1000}, 1000},
		"a newcomer beside a large one":             {0, 1000, Message{Streams: 2}, 500},
		"one of ten, just after a bunch of answers": {0, 0, Message{Streams: 10, Final: 100}, 100},
		"one of too many":                           {0, 1000, Message{Streams: 5000}, 1},
		"refused as it bursts":                      {900, 50, Message{Streams: 100, InNode: 50, Final: 50, Refused: 1}, 100},
		"refused, with less than an equal part":     {900, 0, Message{Streams: 10, Refused: 900}, 100},
	} {
		c.FinalToAll = 1000
		if got := new(Stream).Grant(Statement{Allowance: 1000, Held: c.held, Spare: c.spare}, c.Message); got != c.want {
			t.Errorf("%s: it is granted %d, want %d", name, got, c.want)
		}
	}
}

func TestMostOfWhatTwentyStreamsMaySendAtOnceIsTaken(t *testing.T) {
	const streams = 20
	m, surge := newModel(50_000, 45*ms), new(sender)
	for range streams * new(Stream).Grant(m.Statement(0), Message{Streams: streams}) {
		m.offer(surge)
	}
	if surge.refused > surge.offered/2 {
		t.Errorf("%d of %d were refused", surge.refused, surge.offered)
	}
}
