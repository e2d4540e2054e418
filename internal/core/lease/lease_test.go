package lease

import (
	"math/bits"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
)

var (
	n1, n2 = topology.Node(topology.North, 1), topology.Node(topology.North, 2)
	s1, s2 = topology.Node(topology.South, 1), topology.Node(topology.South, 2)
	w1     = topology.Node(topology.Witness, 1)
	five   = quorum.Members{Voters: []topology.NodeID{n1, n2, s1, s2, w1}}
)

func ms(n int) Instant { return Instant(time.Duration(n) * time.Millisecond) }

func TestALeaseRunsFromWhenItsRenewalWasSent(t *testing.T) {
	l := Begin(n1, time.Second, Renewal{Length: time.Second}, ms(0))
	r := l.Renew(ms(500))
	if l.Accept(five, n2, r, ms(510)); l.Left(ms(900)) != 0 || l.Confirmed(r.Round) {
		t.Fatal("two of five renewed the lease")
	}
	if l.Accept(five, w1, r, ms(550)); l.Left(ms(900)) != 500*time.Millisecond || !l.Confirmed(r.Round) {
		t.Fatalf("after a majority, %v is left", l.Left(ms(900)))
	}
	if next := l.Renew(ms(500)); l.Confirmed(next.Round) {
		t.Fatal("a frozen clock let an old round confirm a new one")
	}
}

// Voters that have promised only for an earlier round are free to elect another when that ends.
func TestALeaseEndsWithTheMajoritysPromisesAndNotTheNewest(t *testing.T) {
	for _, order := range [][]topology.NodeID{{n2, w1}, {w1, n2}} {
		l := Begin(n1, time.Second, Renewal{Length: time.Second}, ms(0))
		accepted := map[topology.NodeID]Renewal{n2: l.Renew(ms(100)), w1: l.Renew(ms(500))}
		for _, voter := range order {
			l.Accept(five, voter, accepted[voter], ms(550))
		}
		if left := l.Left(ms(900)); left != 100*time.Millisecond {
			t.Errorf("after %v accepted, %v is left", order, left)
		}
	}
}

func TestALeaseFollowsItsSlowestRecentRoundAndNeverEndsEarlier(t *testing.T) {
	const shortest = 400 * time.Millisecond
	l := Begin(n1, shortest, Renewal{Length: shortest}, ms(50))
	var last Renewal
	round := func(sent, took int) time.Duration {
		r := l.Renew(ms(sent))
		if r.SentAt.Add(r.Length) < last.SentAt.Add(last.Length) {
			t.Fatalf("%+v ends before %+v", r, last)
		}
		last = r
		l.Accept(five, n2, r, ms(sent+took))
		l.Accept(five, w1, r, ms(sent+took))
		return r.Length
	}
	if round(50, 50) != shortest || round(100, 550) != shortest || l.Left(ms(650)) != 0 {
		t.Fatal("a round that took longer than its promise gave a lease")
	}
	if length := round(650, 50); length < time.Second || length > 1200*time.Millisecond || l.Left(ms(700)) == 0 {
		t.Fatalf("after a wait of 600 ms, it asked for %v and has %v", length, l.Left(ms(700)))
	}
	if round(700, 9000); round(9700, 50) > Longest {
		t.Fatal("it asks for more than a restarted voter allows for")
	}
	for sent := 9750; sent < 40_000; sent += 50 {
		round(sent, 50)
	}
	if last.Length != shortest {
		t.Errorf("half a minute later it still asks for %v", last.Length)
	}
}

func TestALateRenewalDoesNotShortenAPromise(t *testing.T) {
	p := Promise{Holder: n1, Boot: 7, Epoch: 3, Until: ms(900)}
	if p.Extend(n1, 7, 3, ms(500)).Until != ms(900) || p.Extend(s1, 7, 4, ms(500)).Until != ms(500) {
		t.Error("it should last as long as any renewal of the same owner asks")
	}
}

func TestAPromiseBindsUntilItEndsOrItsHolderLetsGo(t *testing.T) {
	p := Promise{Holder: n1, Boot: 7, Epoch: 3, Until: ms(600)}
	if !p.Binds(ms(599), s1) || p.Binds(ms(600), s1) || p.Binds(ms(0), n1) {
		t.Error("it should bind against others only, until it ends")
	}
	if p.WaivedBy(n1, 7, 3, true) || p.WaivedBy(n1, 7, 2, false) || p.WaivedBy(s1, 7, 4, false) {
		t.Error("it was waived without the holder's consent")
	}
	if !p.WaivedBy(n1, 7, 3, false) || !p.WaivedBy(n1, 7, 4, true) {
		t.Error("it outlived the holder's claim")
	}
	if p.WaivedBy(n1, 6, 3, false) || !p.BindsBoot(ms(0), n1, 6) || p.BindsBoot(ms(0), n1, 7) {
		t.Error("another boot spoke for the holder")
	}
	if !AtBoot(ms(0), time.Second).Binds(ms(999), n1) {
		t.Error("a restarted voter is free at once")
	}
}

func TestMandates(t *testing.T) {
	vouched := func(n topology.NodeID) Voter { return Voter{Node: n, Trust: Vouched} }
	restarted := func(n topology.NodeID) Voter { return Voter{Node: n} }
	wiped := func(n topology.NodeID) Voter { return Voter{Node: n, Memory: Lost} }
	old := func(n topology.NodeID) Voter { return Voter{Node: n, Memory: Old} }
	without := func(nodes ...topology.NodeID) Permission { return Permission{Without: nodes} }
	var none Permission
	for _, c := range []struct {
		name    string
		votes   []Voter // The first is the candidate's.
		allowed Permission
		want    Mandate
	}{
		{"a region and the witness", []Voter{vouched(s1), vouched(s2), vouched(w1)}, none, Majority},
		{"a region alone", []Voter{vouched(s1), vouched(s2)}, none, NoMandate},
		{"one of them restarted", []Voter{vouched(s1), restarted(s2), vouched(w1)}, none, NoMandate},
		{"one of them is catching up", []Voter{vouched(s1), {Node: s2, Trust: Rejoining}, vouched(w1)}, none, NoMandate},
		{"the candidate restarted", []Voter{restarted(n1), vouched(s1), vouched(s2), vouched(w1)}, none, NoMandate},
		{"a total power cut", []Voter{restarted(s1), restarted(s2), restarted(w1), restarted(n1), restarted(n2)}, none, Unanimous},
		{"and a region's old disks", []Voter{restarted(s1), restarted(s2), restarted(w1), old(n1), old(n2)}, none, Unanimous},
		{"and old disks in two sites", []Voter{restarted(s1), restarted(s2), old(w1), old(n1), restarted(n2)}, none, NoMandate},
		{"of which one is no voter's", []Voter{restarted(s1), restarted(s2), old(w1), restarted(n1), restarted(n2), old(n2 + 1)}, none, Unanimous},
		{"and one empty disk", []Voter{restarted(s1), restarted(s2), restarted(w1), restarted(n1), wiped(n2)}, none, NoMandate},
		{"which is given up on", []Voter{restarted(s1), restarted(s2), restarted(w1), restarted(n1), wiped(n2)}, without(n2), Recovery},
		{"most disks lost", []Voter{restarted(s1), restarted(s2), wiped(w1), wiped(n1), wiped(n2)}, none, NoMandate},
		{"and given up on", []Voter{restarted(s1), restarted(s2), wiped(w1), wiped(n1), wiped(n2)}, without(w1, n1, n2), NoMandate},
		{"north given up on", []Voter{vouched(s1), restarted(s2), vouched(w1)}, without(n1, n2), Recovery},
		{"and a third copy gone", []Voter{vouched(s2), wiped(s1), vouched(w1)}, without(n1, n2, s1), NoMandate},
		{"or rolled back", []Voter{vouched(s2), old(s1), vouched(w1)}, without(n1, n2), NoMandate},
		{"an intact majority, and an empty candidate", []Voter{wiped(n2), restarted(s1), restarted(s2), restarted(w1)}, without(n1, n2), NoMandate},
		{"never a minority", []Voter{vouched(s1), vouched(s2)}, without(n1, n2, w1), NoMandate},
	} {
		if got := (Electorate{Members: five, Permission: c.allowed}).Tally(c.votes[0].Node, c.votes); got != c.want {
			t.Errorf("%s: got %v, want %v", c.name, got, c.want)
		}
	}
}

func TestOnlyWhoCanWinStands(t *testing.T) {
	poll := func(ends ...uint64) Poll {
		p := Poll{Electorate: Electorate{Members: five}, Rank: five.Voters}
		for i, n := range []topology.NodeID{s1, s2, w1} {
			p.Standings = append(p.Standings, Standing{Voter: Voter{Node: n, Trust: Vouched}, End: LogEnd{ends[i], 1}, Hears: []topology.NodeID{s1, s2, w1}})
		}
		return p
	}
	first := func(p Poll) (nodes []topology.NodeID) {
		for _, c := range p.Standings {
			if p.Prospect(c) != NoMandate && p.Ahead(c) == 0 {
				nodes = append(nodes, c.Node)
			}
		}
		return nodes
	}
	resting := poll(8, 9, 9)
	if resting.Standings[1].Resting = true; !slices.Equal(first(resting), []topology.NodeID{s2}) {
		t.Errorf("%v stand first, and the witness should leave it to a resting replica", first(resting))
	}
	for want, p := range map[topology.NodeID]Poll{s1: poll(9, 9, 9), s2: poll(8, 9, 9), w1: poll(8, 8, 9)} {
		if got := first(p); len(got) != 1 || got[0] != want {
			t.Errorf("%v stand first, want only %v", got, want)
		}
	}
	apart := poll(8, 8, 9)
	apart.Standings[0].Hears = []topology.NodeID{w1}
	if got := first(apart); got != nil {
		t.Errorf("%v stands, though no successor could win", got)
	}
}

func TestOnlyAClockThatAMajorityAgreesWithCounts(t *testing.T) {
	clock := func(n topology.NodeID, offset time.Duration) WallClock { return WallClock{Node: n, Offset: offset} }
	clocks := WallClocks{clock(n1, time.Hour), clock(n2, time.Hour), clock(s1, 0), clock(s2, ClockTolerance), clock(w1, ClockTolerance/2)}
	if clocks.Agreed(five, n1) || !clocks.Outvoted(five, n1) || !clocks.Agreed(five, s1) || clocks.Outvoted(five, s2) {
		t.Error("a whole region's clocks outweighed the other three")
	}
	if got := clocks.Reached(five, 5); got != ClockTolerance+5 {
		t.Errorf("the median is %v", got)
	}
	if split := clocks[:4]; split.Agreed(five, s1) || split.Outvoted(five, n1) || split.Reached(five, 0) != ClockTolerance {
		t.Error("two against two is no majority")
	}
	slow := WallClocks{clock(n1, 0), clock(n2, 0), {Node: s1, Offset: -time.Second, Delay: time.Second}}
	if !slow.Agreed(five, n1) {
		t.Error("a slow link passed for a wrong clock")
	}
}

func TestNoMinorityOfFastClocksDatesARecord(t *testing.T) {
	nodes := []topology.NodeID{n1, n2, s1, s2, w1}
	for fast := range uint(1 << len(nodes)) {
		for read := range uint(1 << len(nodes)) {
			if bits.OnesCount(fast) > 2 || bits.OnesCount(read) < 3 { // An owner hears a majority.
				continue
			}
			var clocks WallClocks
			for i, n := range nodes {
				if read>>i&1 == 1 {
					clocks = append(clocks, WallClock{Node: n, Offset: time.Duration(fast>>i&1) * time.Hour})
				}
			}
			if got := clocks.Reached(five, 0); got != 0 {
				t.Errorf("%v give a time that is %v ahead", clocks, got)
			}
		}
	}
}

func TestTheClockToleranceIsTheOneThatWePromise(t *testing.T) {
	for ahead, want := range map[time.Duration]bool{-251: false, -250: true, 250: true, 251: false} {
		clocks := WallClocks{{Node: n1, Offset: ahead * time.Millisecond}, {Node: s1}, {Node: s2}, {Node: w1}}
		if got := clocks.Agreed(five, n1); got != want {
			t.Errorf("a clock %d ms ahead: agreed is %v", int(ahead), got)
		}
	}
}

func TestAnAcceptanceThatArrivesLateTakesNothingBack(t *testing.T) {
	l := Begin(n1, time.Second, Renewal{Length: time.Second}, ms(0))
	first, second := l.Renew(ms(100)), l.Renew(ms(200))
	l.Accept(five, n2, second, ms(210))
	l.Accept(five, n2, first, ms(220))
	if l.Accept(five, w1, second, ms(230)); !l.Confirmed(second.Round) {
		t.Error("a majority accepted the second round, and it is not confirmed")
	}
}

// A voter that restarts forgets its promise, and is bound only by the next that it makes.
func TestARenewalNeverEndsBeforeTheLastOrLastsBeyondTheLongest(t *testing.T) {
	l := Begin(n1, 400*time.Millisecond, Renewal{Length: Longest}, ms(0))
	if r := l.Renew(ms(50)); r.SentAt.Add(r.Length) != Instant(Longest) {
		t.Errorf("after a long request for votes, it asked for %v", r.Length)
	}
	l = Begin(n1, 400*time.Millisecond, Renewal{}, ms(1900))
	if r := l.Renew(ms(1900)); r.Length != Longest {
		t.Errorf("after a slow election, it asked for %v", r.Length)
	}
}

func TestOneFastRoundDoesNotShortenALease(t *testing.T) {
	l := Begin(n1, 400*time.Millisecond, Renewal{SentAt: ms(1000)}, ms(1800))
	var r Renewal
	for sent := 1800; sent < 2000; sent += 50 {
		r = l.Renew(ms(sent))
		l.Accept(five, n2, r, ms(sent+1))
		l.Accept(five, w1, r, ms(sent+1))
	}
	if r = l.Renew(ms(3500)); r.Length < time.Second {
		t.Errorf("it asks for only %v", r.Length)
	}
}

func TestNobodyIsElectedWithoutItsOwnVoteOrASeat(t *testing.T) {
	var all []Voter
	for _, n := range five.Voters {
		all = append(all, Voter{Node: n, Trust: Vouched})
	}
	learner := topology.Node(topology.South, 3)
	if got := (Electorate{Members: five}).Tally(learner, append(all, Voter{Node: learner, Trust: Vouched})); got != NoMandate {
		t.Errorf("a learner has the mandate %v", got)
	}
	if got := (Electorate{Members: five, Permission: Permission{Without: []topology.NodeID{n1}}}).Tally(n1, all[1:]); got != NoMandate {
		t.Errorf("a candidate that has not synced its own vote has the mandate %v", got)
	}
}

// The one that has not voted may have the only remaining copy of a record.
func TestARecoveryNeedsEveryVoterThatIsNotGivenUp(t *testing.T) {
	e := Electorate{Members: five, Permission: Permission{Without: []topology.NodeID{n1}}}
	if got := e.Tally(s1, []Voter{{Node: s1}, {Node: s2}, {Node: w1}}); got != NoMandate {
		t.Errorf("without north-2 the mandate is %v", got)
	}
}

func TestWhoMakesTheBetterOwner(t *testing.T) {
	at := func(n topology.NodeID) Voter { return Voter{Node: n} }
	p := Poll{Rank: []topology.NodeID{w1, s2, s1}}
	bestFirst := []Standing{
		{Voter: at(s2)}, {Voter: at(s1)}, {Voter: at(n1)}, {Voter: at(n2)},
		{Voter: at(s2), Stalled: true}, {Voter: at(s1), Behind: true}, {Voter: at(s2), Resting: true}, {Voter: at(w1)},
	}
	for i, a := range bestFirst {
		for j, b := range bestFirst {
			if p.Prefers(a, b) != (i < j) {
				t.Errorf("%+v before %+v is %v", a, b, i >= j)
			}
		}
	}
}

func TestAWitnessWithNoSuccessorStandsOnlyInAUnanimousElection(t *testing.T) {
	p := Poll{Electorate: Electorate{Members: five}, Standings: []Standing{{Voter: Voter{Node: w1}, Hears: five.Voters}}}
	for _, n := range five.Voters[:4] {
		p.Standings = append(p.Standings, Standing{Voter: Voter{Node: n}, Hears: []topology.NodeID{w1}})
	}
	if got := p.Prospect(p.Standings[0]); got != Unanimous {
		t.Errorf("its prospect is %v", got)
	}
}

func TestAClockIsOffIfEitherRunsFarFasterThanTheOther(t *testing.T) {
	for _, c := range []struct {
		theirs, ours int
		off          bool
	}{{200, 200, false}, {200, 100, false}, {200, 0, true}, {0, 200, true}, {199, 0, false}} {
		var p Pace
		p.Compare(ms(50_000), ms(0), 200*time.Millisecond)
		if p.Compare(ms(50_000+c.theirs), ms(c.ours), 200*time.Millisecond); p.Off() != c.off {
			t.Errorf("%+v: off is %v", c, p.Off())
		}
	}
}

// The regions are apart, and one replica in each has restarted. Only the witness can win.
func TestAWitnessStandsForASuccessorThatNeedsRestartedVoters(t *testing.T) {
	vouched := func(n topology.NodeID) Voter { return Voter{Node: n, Trust: Vouched} }
	p := Poll{Electorate: Electorate{Members: five}, Standings: []Standing{
		{Voter: vouched(w1), Hears: five.Voters},
		{Voter: vouched(n1), Hears: []topology.NodeID{n2, w1}},
		{Voter: Voter{Node: n2}, Hears: []topology.NodeID{n1, w1}},
		{Voter: vouched(s1), Hears: []topology.NodeID{w1}},
	}}
	if got := p.Prospect(p.Standings[0]); got != Majority {
		t.Errorf("its prospect is %v", got)
	}
	p.Standings[2].Stalled = true
	if got := p.Prospect(p.Standings[0]); got != NoMandate {
		t.Errorf("with nobody to hand over to, its prospect is %v", got)
	}
}

// A voter that restarts may by then have any setting, and waits only Longest before a recovery.
func TestAnOwnerNeverReliesOnMoreThanTheLongestLease(t *testing.T) {
	l := Begin(n1, time.Minute, Renewal{Length: time.Minute}, ms(0))
	r := l.Renew(ms(100))
	l.Accept(five, n2, r, ms(110))
	l.Accept(five, w1, r, ms(150))
	if left := l.Left(ms(100)); r.Length != time.Minute || left >= Longest {
		t.Errorf("it asked for %v, and relies on %v", r.Length, left)
	}
}

func TestNobodyWinsWithALogThatFallsShortOfAFloor(t *testing.T) {
	for floor, want := range map[uint64]Mandate{9: Unanimous, 10: NoMandate} {
		p := Poll{Electorate: Electorate{Members: five}}
		for _, n := range five.Voters {
			p.Standings = append(p.Standings, Standing{Voter: Voter{Node: n}, End: LogEnd{9, 2}, Hears: five.Voters})
		}
		p.Standings[1].End, p.Standings[1].Floor = LogEnd{}, LogEnd{floor, 2}
		if got := p.Prospect(p.Standings[0]); got != want || p.Winnable() != (want != NoMandate) {
			t.Errorf("with a floor at %d, a log of 9 entries has the prospect %v", floor, got)
		}
	}
}

// Two disks are old unnoticed, and the one that is damaged is the only proof of it.
func TestNoRecoveryGoesOnWithoutAnEntryThatAnyReplicaKnowsToBeCommitted(t *testing.T) {
	for committed, want := range map[uint64]Mandate{9: Recovery, 10: NoMandate} {
		p := Poll{Electorate: Electorate{Members: five, Permission: Permission{Without: []topology.NodeID{n1}}}}
		for _, n := range []topology.NodeID{s1, s2, w1, n2} {
			p.Standings = append(p.Standings, Standing{Voter: Voter{Node: n}, End: LogEnd{9, 2}, Hears: five.Voters})
		}
		p.Standings = append(p.Standings, Standing{Voter: Voter{Node: n1, Memory: Lost}, End: LogEnd{20, 2}, Committed: LogEnd{committed, 2}})
		if got := p.Prospect(p.Standings[0]); got != want || p.Winnable() != (want != NoMandate) {
			t.Errorf("with entry %d committed, a log of 9 entries has the prospect %v", committed, got)
		}
	}
}

func TestAReplicaAcceptsNoLogThatIsShortOfItsFloor(t *testing.T) {
	emptied := Standing{Floor: LogEnd{7, 2}}
	for end, want := range map[LogEnd]bool{{6, 2}: false, {9, 1}: false, {7, 2}: true, {8, 3}: true} {
		if emptied.Accepts(end) != want {
			t.Errorf("a log that ends at %v: got %t", end, !want)
		}
	}
}
