package sim

import (
	"maps"
	"slices"
)

// leakStep is the time between two looks. It is out of step with every beat of a node.
const leakStep = 13 * ms

// requireNoLeaks checks that a cluster at rest has given back every place in its queues. No run
// is long enough to reach the bounds on those, so a leak would otherwise show only in production.
// Each count must be zero at one look or another.
func (c *cluster) requireNoLeaks() {
	began := c.now
	for _, n := range c.members() {
		held := n.backlog()
		for len(held) > 0 && c.violation == nil {
			if c.now-began > patience {
				what := slices.Min(slices.Collect(maps.Keys(held)))
				c.fail("nothing leaks", "%v has been at rest for %v, and its count of %s is %d", n.id, patience, what, n.backlog()[what])
			}
			c.runFor(leakStep)
			still := n.backlog()
			maps.DeleteFunc(held, func(what string, _ int) bool { return still[what] == 0 })
		}
	}
}

// backlog returns those of the node's counts that are not zero.
func (n *machine) backlog() map[string]int {
	held := map[string]int{}
	if n.up() {
		n.process.host.Backlog(func(what string, count int) {
			if count != 0 {
				held[what] = count
			}
		})
	}
	return held
}
