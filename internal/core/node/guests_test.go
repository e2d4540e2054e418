package node

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestACopyOfARelayedCallIsStartedOnlyOnceTheCallHasBeenAnswered(t *testing.T) {
	c := newRigs(t)
	owner, senders := c[0], c[2:4]
	c = append(slices.Clone(c[1:]), owner) // What it sends is then still among the others' events after a tick.
	owner.offer(3)
	resolves := owner.events.Slabs
	owner.events.Slabs = nil
	relayFrom := func(sender *nodeRig) {
		r := relay{firstID: 62, outbox: &sender.effects.Outbox}
		for _, slab := range resolves {
			r.send(n1, slab, 0, 0)
		}
	}
	answersIn := func(d time.Duration) string {
		answers := make([]int, len(senders))
		for range d / tickEvery {
			c.run(tickEvery)
			for i, sender := range senders {
				for _, p := range sender.events.Packets {
					for _, f := range p.Frames {
						answers[i] += len(f.Answers)
					}
				}
			}
		}
		return fmt.Sprint(answers)
	}

	relayFrom(senders[0])
	relayFrom(senders[1])
	owner.want("answers at first", answersIn(tickEvery), "[0 0]")
	relayFrom(senders[0])
	owner.want("answers to two nodes' calls, and to the copies of one's", answersIn(relayAgainAfter), "[3 3]")
	relayFrom(senders[0])
	owner.want("answers to copies whose answers were lost", answersIn(relayAgainAfter), "[3 0]")
	owner.want("groups of ids that are left", len(owner.guests), 0)
}
