package peers

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/lease"
)

func TestOnlyHeavyLossMakesALinkLossy(t *testing.T) {
	for _, c := range []struct {
		what           string
		arrive         []time.Duration // The beats whose probes come, in their order,
		of             time.Duration   // out of every so many.
		starved, lossy bool
	}{
		{"half are lost", []time.Duration{0, 1}, 4, false, true},
		{"two in three are lost", []time.Duration{0}, 3, false, true},
		{"one in ten is lost", []time.Duration{0, 1, 2, 3, 4, 5, 6, 7, 8}, 10, false, false},
		{"the peer sends every other", []time.Duration{0}, 2, false, false},
		{"the peer is starved", []time.Duration{0, 1}, 4, true, false},
		{"they overtake each other", []time.Duration{0, 3, 1, 2}, 4, false, false},
		{"the cuts are long enough to make it late", []time.Duration{0, 1}, 10, false, false},
	} {
		now := lease.Instant(time.Hour)
		v := NewView(n1, settle, Time{Awake: now})
		p := v.Peer(s1)
		for range 100 {
			for _, beat := range c.arrive {
				p.link.losses.note(now.Add(beat*Beat), c.starved, true, now)
			}
			now = now.Add(c.of * Beat)
		}
		if v.now.Awake = now; v.lossy(p) != c.lossy {
			t.Errorf("%s: lossy is %v", c.what, !c.lossy)
		}
		if v.now.Awake = now.Add(lossyFor); v.lossy(p) {
			t.Errorf("%s: it is still lossy %v later", c.what, lossyFor)
		}
	}
}

func TestEveryOtherProbeIsLostUnlessThePeerMayHaveSentNoMore(t *testing.T) {
	for _, c := range []struct {
		what      string
		leg, gaps time.Duration // What the peer says of the link, and the time between its heartbeats.
		lossy     bool
	}{
		{"it calls the link quick", Beat, 2 * Beat, true},
		{"it calls the link slow", SilentAfter + Beat, 2 * Beat, false},
		{"it calls the link unfit", 0, 2 * Beat, false},
		{"all its heartbeats come another way", 0, Beat, true},
	} {
		v := NewView(n1, settle, Time{Awake: lease.Instant(time.Hour)})
		p := v.Peer(s1)
		for at := time.Duration(0); at < lossyFor; at += Beat {
			v.now.Awake = v.now.Awake.Add(Beat)
			if at%(2*Beat) == 0 {
				v.HeardProbe(p, Probe{SentAt: v.now.Awake})
			}
			if at%c.gaps == 0 {
				v.HeardVitals(p, &Vitals{Mono: v.now.Awake, Contacts: []Contact{{Node: n1, Leg: c.leg}}})
			}
		}
		if v.lossy(p) != c.lossy {
			t.Errorf("%s: lossy is %v", c.what, !c.lossy)
		}
	}
}
