// Package credit is a node's side of the rule for load. Each write from a client needs a credit or a place before
// it joins any queue, and holds that until it is answered. So the credits bound every queue at once.
//
//	supply.go     how many credits the node has
//	pool.go       each token's allowance of those
//	need.go       what a write that waits for two shards needs
//	habit.go      what a token had before a surge
//	statement.go  each stream's grant, out of its token's allowance
//	pushback.go   when a refused write should come back
//	places.go     what a change holds instead of a credit
//
// Package admission then shares an allowance or a grant among markets and shards.
//
// It promises that a load is not refused for the length of its path, that no token or market can take
// the credits of a smaller one, and that writes which wait for a silent shard or a cold disk hold none.
// It assumes that every write is answered, one way or another. It stores nothing.
package credit

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/api/admission"
)

// reviewEvery is how often the supply is aged, and divided among the tokens.
const reviewEvery = 4 * time.Millisecond

// Pool holds one node's credits.
type Pool struct {
	supply supply
	trips  trips
	habits habits
	// accounts are by the hash of the token. One that holds nothing is dropped at the next review.
	accounts   map[uint16]*account
	held       int // By all of them.
	fairShare  int // What a token may hold, unless the others usually need it.
	reserved   int // The sum of the accounts'.
	reviewedAt time.Duration
	roundEnds  time.Duration // See admission.Account.EndRound.

	places map[holder]int // Those that are taken.

	turnedAway map[uint16]time.Duration // By token: how long until the last write that was refused is due back.

	silent       []bool   // By shard.
	silentShards []uint32 // The same as a list, which statements share.
}

// account is one token's.
type account struct {
	*admission.Account
	answers              int           // Since the last review.
	usualShare, reserved int           // See reviewHabits.
	surgesUntil          time.Duration // See TurnAway.
}

// Loan is what a write holds. The zero Loan is none, and repaying it does nothing.
type Loan struct {
	credit admission.Credit
	holder // Its kind is zero unless the loan is a place.
}

// NewPool is for a cluster of so many shards.
func NewPool(shards int) *Pool {
	p := &Pool{supply: newSupply(), accounts: map[uint16]*account{}, turnedAway: map[uint16]time.Duration{}, silent: make([]bool, shards)}
	p.places = map[holder]int{}
	p.habits.byToken = map[uint16]habit{}
	p.fairShare = p.supply.credits()
	return p
}

// Lend returns a loan for one write, or false if the write must be refused.
//
// It allows a token half as much again as the token's streams are told. Their grants are always a
// little out of date, and a client that keeps to its grant should not be refused.
func (p *Pool) Lend(token uint16, f admission.Flow) (Loan, bool) {
	a := p.accounts[token]
	if a == nil {
		a = &account{Account: admission.NewAccount(len(p.silent))}
		p.accounts[token] = a
	}
	before, allowance := a.Held(), p.allowance(a)*3/2
	// Parking lets a usual load wait out a failover. A token that surges has more to send than any owner can decide.
	// If it too got more credits once its writes were parked, each owner's stumble would treble the next one's burst.
	if p.reviewedAt < a.surgesUntil && a.Backlogged(f, allowance) {
		return Loan{}, false
	}
	c, ok := a.Take(f, allowance, p.silent[f.Shard])
	if !ok {
		return Loan{}, false
	}
	p.held += a.Held() - before
	return Loan{c, holder{token: token}}, true
}

// allowance is what the other tokens leave, or else a token's fair share, or its usual one. One that holds nothing may have no account.
func (p *Pool) allowance(a *account) int {
	free := p.supply.credits() - p.held
	if a == nil {
		return max(free, p.fairShare)
	}
	unreserved := p.supply.credits() - (p.reserved - a.reserved)
	return max(min(max(free+a.Held(), p.fairShare), unreserved), p.fairShare/newcomersPart, a.usualShare)
}

// Repay ends a loan. Only a write that got a final answer shows what the node can do.
func (p *Pool) Repay(l Loan, final bool) {
	if l == (Loan{}) {
		return
	} else if l.kind != 0 {
		p.freePlace(l.holder)
		return
	}
	a := p.accounts[l.token]
	p.held -= a.Held()
	a.Return(l.credit, final)
	p.held += a.Held()
	if final {
		p.supply.earn()
		a.answers++
	}
}

// SetPath says how long one trip would take if it met no queue. Zero means that nobody can tell, and changes nothing.
func (p *Pool) SetPath(path time.Duration) {
	p.trips.one = cmp.Or(path, p.trips.one)
	p.supply.setPath(p.trips.path())
}

// SetSilent lists the shards that have no owner. It keeps the slice.
func (p *Pool) SetSilent(shards []uint32) {
	p.silentShards = shards
	clear(p.silent)
	for _, shard := range shards {
		p.silent[shard] = true
	}
	p.eachAccount(func(a *admission.Account) {
		for _, shard := range shards {
			a.Park(int(shard))
		}
	})
}

// eachAccount makes a change to every account, in no fixed order.
func (p *Pool) eachAccount(change func(*admission.Account)) {
	p.held = 0
	for _, a := range p.accounts {
		change(a.Account)
		p.held += a.Held()
	}
}

// Silent reports whether a flow's shard has no owner.
func (p *Pool) Silent(f admission.Flow) bool { return p.silent[f.Shard] }

// Tick lets time pass. It counts from any fixed moment.
func (p *Pool) Tick(now time.Duration) {
	elapsed := now - p.reviewedAt
	if elapsed < reviewEvery {
		return
	}
	p.reviewedAt = now
	p.callBack(elapsed)
	if now >= p.roundEnds {
		p.trips.endRound()
		p.supply.setPath(p.trips.path())
		p.roundEnds = now + p.supply.horizon()
		lead := 0
		p.eachAccount(func(a *admission.Account) { lead += a.EndRound(p.supply.credits()) })
		if lead > 0 { // Most writes are quick. If the mean wait is long all the same, no queue is the cause.
			p.supply.regrow(p.supply.horizon())
		}
	}
	p.supply.age(elapsed, p.held)
	p.reviewHabits(now)
	holdings := make([]int, 0, 8)
	for token, a := range p.accounts {
		if a.Held()+a.Parked() == 0 {
			delete(p.accounts, token)
		} else {
			holdings = append(holdings, a.Held())
		}
	}
	p.fairShare = fairShare(p.supply.credits(), holdings)
}

// fairShare divides credits by max-min fairness. The small holders keep what they have, and the rest get equal parts of what is left.
//
// It is never under half of the largest holding. At the start of a surge the supply falls far below what the
// flood has taken. The others then wait in its queue, and hold more than usual through no fault of theirs.
func fairShare(credits int, holdings []int) int {
	if len(holdings) == 0 {
		return credits
	}
	slices.Sort(holdings)
	for len(holdings) > 1 && holdings[0] < credits/len(holdings) {
		credits -= holdings[0]
		holdings = holdings[1:]
	}
	return max(credits/len(holdings), holdings[len(holdings)-1]/2)
}

// Usage describes a pool.
type Usage struct {
	Credits, Held, Parked int
	Places                int // Those that changes hold.
	Path                  time.Duration
	SparePercent          int  // How much is left of the credits for a burst.
	Queueing              bool // Writes wait for most of the horizon.
}

// Usage returns how the pool stands.
func (p *Pool) Usage() Usage {
	u := Usage{Credits: p.supply.credits(), Held: p.held, Path: p.supply.path, SparePercent: min(100*p.supply.spare.whole()/mostSpare, 100)}
	u.Queueing = p.held > leastCredits/2+p.supply.earned.whole()*3/4
	for _, a := range p.accounts {
		u.Parked += a.Parked()
	}
	for _, taken := range p.places {
		u.Places += taken
	}
	return u
}
