package peer

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/descriptors"
)

// Anybody who can reach the peer port can start a handshake, so these bound what
// callers that have not yet authenticated can take from the node.
const (
	maxHandshakes     = 1024
	maxHandshakeBytes = 32 << 10 // A peer sends about 3 KB.
	// Answering a ClientHello costs a key exchange and a signature, so answers are
	// rate-limited. Callers with the cluster's hint have a limit of their own.
	hintedEvery   = time.Millisecond
	unhintedEvery = 20 * time.Millisecond
)

// handshakes holds the inbound connections that have not yet authenticated.
//
// A new one is never made to wait for room, or stalled callers could keep a peer
// in the kernel's backlog for ever. Instead one is evicted from the largest group
// of similar callers, so that a flood displaces its own connections.
type handshakes struct {
	hintedTurn, unhintedTurn <-chan time.Time
	limit                    int

	mu     sync.Mutex
	groups map[callerGroup][]*handshake
	count  int
}

// callerGroup is all that is known of a caller before it authenticates.
type callerGroup struct {
	host   string
	hinted bool // Its ClientHello has the hint: see [credentials.Folder.Hint].
}

type handshake struct {
	group callerGroup
	abort func()
}

func newHandshakes() *handshakes {
	return &handshakes{
		hintedTurn: time.Tick(hintedEvery), unhintedTurn: time.Tick(unhintedEvery),
		limit: descriptors.Share(maxHandshakes), groups: map[callerGroup][]*handshake{},
	}
}

// begin adds a handshake, whose abort is called if it is evicted.
func (hs *handshakes) begin(host string, abort func()) *handshake {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	if hs.count == hs.limit {
		victim := hs.victim()
		hs.remove(victim)
		victim.abort()
	}
	h := &handshake{callerGroup{host: host}, abort}
	hs.add(h)
	return h
}

// victim picks at random within the largest group. If it picked the oldest, a fast
// enough flood from a peer's own address would evict that peer every time.
func (hs *handshakes) victim() *handshake {
	var largest []*handshake
	for _, group := range hs.groups {
		if len(group) > len(largest) {
			largest = group
		}
	}
	return largest[rand.IntN(len(largest))]
}

// awaitTurn returns when h's ClientHello may be answered, or ctx has ended.
func (hs *handshakes) awaitTurn(ctx context.Context, h *handshake, hinted bool) error {
	turn := hs.unhintedTurn
	if hinted {
		hs.markHinted(h)
		turn = hs.hintedTurn
	}
	select {
	case <-turn:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (hs *handshakes) markHinted(h *handshake) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	if hs.remove(h) {
		h.group.hinted = true
		hs.add(h)
	}
}

// end forgets h, which is not aborted after that.
func (hs *handshakes) end(h *handshake) {
	hs.mu.Lock()
	defer hs.mu.Unlock()
	hs.remove(h)
}

func (hs *handshakes) add(h *handshake) {
	hs.groups[h.group] = append(hs.groups[h.group], h)
	hs.count++
}

// remove returns false if h has been evicted already.
func (hs *handshakes) remove(h *handshake) bool {
	group := hs.groups[h.group]
	i := slices.Index(group, h)
	if i < 0 {
		return false
	}
	if hs.groups[h.group] = slices.Delete(group, i, i+1); len(group) == 1 {
		delete(hs.groups, h.group)
	}
	hs.count--
	return true
}
