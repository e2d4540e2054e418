package drill

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-odds/homeward/internal/survey"
)

// An outage may be over before a lease runs out, or last several leases. Even a
// few in a row stay well within the 30 s for which the load waits for an answer.
const (
	shortestOutage = 100 * time.Millisecond
	longestOutage  = 4 * time.Second
	longestCalm    = 4 * time.Second
	// cleanStart is load before the first fault, so that there is something to lose.
	cleanStart = 2 * time.Second
)

var diskFaults = []string{"wipe", "rollback", "damage"}

// storyteller draws episodes. Each begins and ends with nothing broken.
type storyteller struct {
	rand  *rand.Rand
	nodes []string
	now   time.Duration
	steps []Step
}

// chaos returns random faults that fill a duration. They keep to the fault
// model: any crashes, pauses, cuts and thin links, but bad disks in one site at a time.
func chaos(seed uint64, nodes []string, duration time.Duration) []Step {
	s := &storyteller{rand: rand.New(rand.NewPCG(seed, 0)), nodes: nodes, now: cleanStart}
	episodes := []func(){s.single, s.single, s.single, s.overlap, s.overlap, s.flap, s.crashLoop, s.blackout, s.badDisk, s.badDisk, s.grey, s.grey}
	for {
		told := len(s.steps)
		pick(s, episodes...)()
		if s.now > duration {
			return s.steps[:told]
		}
		s.wait(0, longestCalm)
	}
}

func (s *storyteller) single() {
	mend := s.outage()
	s.wait(shortestOutage, longestOutage)
	mend()
}

// overlap strikes again while the cluster is still dealing with a first fault.
func (s *storyteller) overlap() {
	mends := []func(){s.outage()}
	s.wait(0, longestOutage/2)
	mends = append(mends, s.outage())
	first := s.rand.IntN(2)
	s.wait(shortestOutage, longestOutage/2)
	mends[first]()
	s.wait(0, longestOutage/2)
	mends[1-first]()
}

// outage breaks one thing, and returns the way to mend it.
func (s *storyteller) outage() (mend func()) {
	kind := pick(s, [2]string{"kill", "start"}, [2]string{"kill", "start"}, [2]string{"pause", "resume"},
		[2]string{"slow", "resume"}, [2]string{"cut", "heal"}, [2]string{"cut", "heal"}, [2]string{"cut", "heal"}, [2]string{"thin", "heal"})
	target := s.target()
	switch kind[0] {
	case "thin":
		return s.thin(s.link())
	case "cut":
		target = s.link()
	}
	s.do(kind[0], target)
	return func() { s.do(kind[1], target) }
}

// thin caps a link. The peak needs more than any of these rates, and a small drill less.
func (s *storyteller) thin(link string) (mend func()) {
	s.do("thin", fmt.Sprintf("%s@%d", link, pick(s, 5, 10, 25)))
	return func() { s.do("heal", link) }
}

func (s *storyteller) starve(target string) (mend func()) {
	s.do("slow", target)
	return func() { s.do("resume", target) }
}

// grey thins a link or starves some nodes of a whole cluster, and may then kill a site too. A
// majority is left, so every shard must take bets. Nothing is mended until the time for that is up.
func (s *storyteller) grey() {
	first := len(s.steps)
	mend := pick(s,
		func() func() { return s.thin("north:south") },
		func() func() { return s.thin(s.link()) },
		func() func() { return s.starve(s.target()) },
	)()
	s.steps[first].WhenRedundant = true
	if s.rand.IntN(3) > 0 {
		site := pick(s, sites...)
		s.wait(time.Second, longestOutage)
		s.do("kill", site)
		defer s.do("start", site)
	}
	s.steps[len(s.steps)-1].MustServe = true
	s.now += survey.PromisedTakeover
	mend()
}

func (s *storyteller) flap() {
	link := s.link()
	for range 3 + s.rand.IntN(4) {
		s.do("cut", link)
		s.wait(shortestOutage, time.Second)
		s.do("heal", link)
		s.wait(shortestOutage, time.Second)
	}
}

// crashLoop kills a node or site again while it is still coming back.
func (s *storyteller) crashLoop() {
	target := s.target()
	for range 2 + s.rand.IntN(2) {
		s.do("kill", target)
		s.wait(0, time.Second)
		s.do("start", target)
		s.wait(shortestOutage, time.Second)
	}
}

// blackout kills every process, and brings the sites back one by one.
func (s *storyteller) blackout() {
	for _, i := range s.rand.Perm(len(sites)) {
		s.do("kill", sites[i])
	}
	for _, i := range s.rand.Perm(len(sites)) {
		s.wait(0, time.Second)
		s.do("start", sites[i])
	}
}

// badDisk waits until the last bad disk has been made good.
func (s *storyteller) badDisk() {
	action, target, first := pick(s, diskFaults...), s.target(), len(s.steps)
	if action == "rollback" {
		s.do("snapshot", target)
		s.wait(shortestOutage, longestOutage)
	}
	s.do(action, target)
	s.steps[first].WhenRedundant = true
	s.wait(shortestOutage, longestOutage)
	s.do("start", target)
}

func (s *storyteller) target() string {
	return pick(s, pick(s, s.nodes...), pick(s, sites...))
}

// link draws an isolation, a cut both ways, or a cut one way.
func (s *storyteller) link() string {
	a, b := s.target(), s.target()
	// A site overlaps its own nodes, and a link needs two distinct ends.
	if a == b || slices.Contains(sites, a) && strings.HasPrefix(b, a) || slices.Contains(sites, b) && strings.HasPrefix(a, b) {
		return a
	}
	return pick(s, a, a+":"+b, a+":"+b, a+">"+b, a+">"+b)
}

func (s *storyteller) do(action, target string) {
	s.steps = append(s.steps, Step{At: s.now, Action: action, Target: target})
}

func (s *storyteller) wait(least, most time.Duration) {
	s.now += (least + time.Duration(s.rand.Int64N(int64(most-least)))).Round(time.Millisecond)
}

func pick[T any](s *storyteller, choices ...T) T { return choices[s.rand.IntN(len(choices))] }
