package client

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/kestrel-odds/homeward/api/admission"
)

// firstGrant is what a stream may send before the node's first answer has told it. An idle node grants more.
const firstGrant = 4096

var errHeldBack = fmt.Errorf("%w: the cluster is overloaded, so this was not sent", ErrBusy)

// credits keeps one stream to what its node has granted. A write that finds none
// waits in the Client, where that costs the cluster nothing, and not in a socket's buffer.
type credits struct {
	mu        sync.Mutex
	grant     int
	silent    []uint32           // The shards for which the node hears no owner, in order.
	account   *admission.Account // Nil until the first write.
	shards    int                // That the account was made for.
	roundEnds instant
	lines     map[lineID][]*pendingCall // See lines.go.
}

func (c *credits) granted() int { return cmp.Or(c.grant, firstGrant) }

// claim is what an attempt asks of a stream's credits.
type claim struct {
	admission.Flow
	shards int // In the cluster. Zero means that the attempt needs no credit.
	// spareOnly is for an attempt that may well be wasted, as a hedge is. If half
	// of the credits are in use, the node has better things to do.
	spareOnly bool
}

// take returns false if the attempt must not be sent just now.
func (c *credits) take(want claim) (admission.Credit, bool) {
	if want.shards == 0 {
		return admission.Credit{}, true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.account == nil {
		c.account, c.shards = admission.NewAccount(want.shards), want.shards
	}
	grant := c.granted()
	if want.spareOnly && 2*c.account.Held() >= grant {
		return admission.Credit{}, false
	}
	_, silent := slices.BinarySearch(c.silent, uint32(want.Shard))
	want.Shard = uint16(int(want.Shard) % c.shards) // Another cluster may have taken over the node's URL.
	return c.account.Take(want.Flow, grant, silent)
}

// giveBack is called once the node has answered an attempt, or never will.
func (c *credits) giveBack(credit admission.Credit, final bool) {
	if credit == (admission.Credit{}) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.account.Return(credit, final)
}

// granting is a message of answers that also says how the stream stands.
type granting interface {
	GetCredits() uint32
	GetSilentShards() []uint32
}

// update takes a message that has just come. A round of the account lasts for HedgeAfter.
func (c *credits) update(m granting, now, round instant) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.grant, c.silent = int(m.GetCredits()), m.GetSilentShards()
	if c.account == nil {
		return
	}
	if now >= c.roundEnds {
		c.roundEnds = now + round
		c.account.EndRound(c.grant)
	}
	for _, shard := range c.silent {
		c.account.Park(int(shard) % c.shards)
	}
}
