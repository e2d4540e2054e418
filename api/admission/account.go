// Package admission shares out the credits that a node grants to a stream. A write holds one from
// when it is sent until it is answered, and one that finds none waits in its client.
//
// A client keeps an Account for each stream, which divides the grant among markets and shards. So
// a surge on one market, or a shard that has stopped, holds back none of the client's other bets.
//
// The package is pure: it has no lock and no clock.
package admission

import "slices"

// Flow says where a write is going.
type Flow struct {
	Market  uint16 // A hash of its id.
	Shard   uint16 // Counted from 0, North's first.
	Resolve bool
}

// Credit is what one write holds. The zero Credit is none, and returning it does nothing.
type Credit struct {
	round         uint32 // Of its shard, when it was taken.
	market, shard uint16
	class         class
}

// class sorts writes by how they compete. While credits are short, each class can count on a part of
// the allowance, whatever the others hold. That overdraws the account for a moment, and the class
// which is over its part then gets nothing until the debt is paid. No credit ever lies idle in a reserve.
type class uint8

const (
	none class = iota
	// modest writes are for a market that holds little.
	modest
	// heavy writes are for a market that holds over a heavyPart of the allowance, as one in a surge soon does.
	heavy
	// resolving writes end the doubt about a key, which must get its turn however many bets are offered.
	resolving
	classes
)

// guaranteed is the part of the allowance that each class can count on.
var guaranteed = [classes]int{modest: 2, heavy: 2, resolving: 4}

const (
	// heavyPart means that it takes sixteen surging markets, on one node, to crowd out the quiet ones.
	heavyPart = 16
	// parkedPerCredit bounds the parked writes. It follows the allowance, because they may all have
	// to be decided at once in the end, and because an overloaded owner may pass for a silent one.
	parkedPerCredit = 2
)

// Account counts the credits that one sender holds.
//
// A write that waits for something other than its turn is parked: it holds no credit, since holding
// the others back would not speed it up. Either its shard is silent, or newer writes keep overtaking it,
// as they do a retry that waits for a cold disk.
type Account struct {
	held    counts
	parked  int
	shards  []shardAccount
	markets sketch
	lead    int // How many more young writes than old ones have ended in this round.
}

type counts [classes]int

func (c *counts) sum() int { return c[modest] + c[heavy] + c[resolving] }

// shardAccount counts one shard's writes. The young are those of the present round.
type shardAccount struct {
	young, old, parked counts
	round, oldestHeld  uint32
}

// NewAccount is for a cluster of so many shards.
func NewAccount(shards int) *Account { return &Account{shards: make([]shardAccount, shards)} }

// Held returns how many credits are out.
func (a *Account) Held() int { return a.held.sum() }

// Parked returns how many writes are parked.
func (a *Account) Parked() int { return a.parked }

// Take returns a credit, or false if the write must not go ahead. silent says that its shard has no owner.
func (a *Account) Take(f Flow, allowance int, silent bool) (Credit, bool) {
	shard := &a.shards[f.Shard]
	c := Credit{round: shard.round, market: f.Market, shard: f.Shard, class: a.classOf(f, allowance)}
	switch {
	case silent && a.parked < parkedPerCredit*allowance:
		c.round = shard.oldestHeld - 1
		shard.parked[c.class]++
		a.parked++
	case !silent && a.hasRoom(c, allowance), a.withinShardsOwn(c, allowance, silent):
		shard.young[c.class]++
		a.held[c.class]++
	default:
		return Credit{}, false
	}
	a.count(c, 1)
	return c, true
}

// Backlogged reports whether a flow's shard has parked writes of the same class, and together with those that hold credits they fill the allowance.
func (a *Account) Backlogged(f Flow, allowance int) bool {
	if a.parked == 0 {
		return false
	}
	shard, class := &a.shards[f.Shard], a.classOf(f, allowance)
	return shard.parked[class] > 0 && shard.parked[class]+shard.old[class]+shard.young[class] >= allowance
}

// IsHeavy reports whether a market holds so much that it competes apart from the others.
func (a *Account) IsHeavy(market uint16, allowance int) bool {
	return a.markets.estimate(market) > allowance/heavyPart
}

func (a *Account) classOf(f Flow, allowance int) class {
	switch {
	case f.Resolve:
		return resolving
	case a.IsHeavy(f.Market, allowance):
		return heavy
	}
	return modest
}

// hasRoom goes by what the largest class holds, if the allowance has fallen below that. The others wait in its queue meanwhile.
func (a *Account) hasRoom(c Credit, allowance int) bool {
	if a.Held() < allowance {
		return true
	}
	return a.held[c.class] < max(allowance, slices.Max(a.held[:]))/guaranteed[c.class]
}

// withinShardsOwn gives each shard a few credits that no other can take. Shards that are slow, and not
// silent, would otherwise end up with them all. It is at least one, so a sender always gets to hear from each shard.
func (a *Account) withinShardsOwn(c Credit, allowance int, silent bool) bool {
	shard := &a.shards[c.shard]
	own := shard.young[c.class] + shard.old[c.class]
	if silent { // Whatever it takes is about to be parked, and must not come free for more.
		own += shard.parked[c.class]
	}
	return own <= allowance/guaranteed[c.class]/len(a.shards)
}

// Return ends a write. final is false if it was left undecided: a refusal is quick, however long the queue is.
func (a *Account) Return(c Credit, final bool) {
	if c.class == none {
		return
	}
	a.count(c, -1)
	lead := 0
	switch shard := &a.shards[c.shard]; {
	case c.round == shard.round:
		shard.young[c.class]--
		a.held[c.class]--
		lead = 1
	case int32(c.round-shard.oldestHeld) >= 0: // Rounds wrap around.
		shard.old[c.class]--
		a.held[c.class]--
		lead = -1
	default:
		shard.parked[c.class]--
		a.parked--
	}
	if final {
		a.lead += lead
	}
}

// EndRound parks the writes that have outlasted a whole round, if most of those that ended in it were young.
// In a queue they are not, since that is served in order. A round should be about as long as a write may wait.
// It returns how many more of them were young than old.
func (a *Account) EndRound(allowance int) (lead int) {
	lead, a.lead = a.lead, 0
	overtaken := lead > 0
	for i := range a.shards {
		shard := &a.shards[i]
		if overtaken && a.parked < parkedPerCredit*allowance {
			a.parkOld(shard)
		}
		shard.endRound()
	}
	return lead
}

// Park frees the credits of a shard that has gone silent. Its writes must still be returned.
func (a *Account) Park(shard int) {
	if s := &a.shards[shard]; s.young.sum()+s.old.sum() > 0 {
		s.endRound()
		a.parkOld(s)
	}
}

func (s *shardAccount) endRound() {
	for class, n := range s.young {
		s.old[class] += n
	}
	s.young = counts{}
	s.round++
}

func (a *Account) parkOld(s *shardAccount) {
	for class, n := range s.old {
		s.parked[class] += n
		a.parked += n
		a.held[class] -= n
	}
	s.old, s.oldestHeld = counts{}, s.round
}

func (a *Account) count(c Credit, change int32) {
	if c.class != resolving {
		a.markets.add(c.market, change)
	}
}

// sketch counts each market's writes in fixed space: a count-min sketch, with a row for
// each byte of the hash. A market is taken for another only if both bytes are the same.
type sketch [2][256]int32

func (s *sketch) add(hash uint16, change int32) {
	s[0][byte(hash)] += change
	s[1][byte(hash>>8)] += change
}

func (s *sketch) estimate(hash uint16) int { return int(min(s[0][byte(hash)], s[1][byte(hash>>8)])) }
