package message

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// Message goes from one replica of a shard to another. Nothing in it changes
// once it is sent.
type Message struct {
	Shard    topology.ShardID
	From, To topology.NodeID
	Boot     topology.Boot  // The sender's.
	Epoch    topology.Epoch // The sender's.
	Body     Body
}

// Body is one of the types below. There is no way to send Raft a snapshot, a
// proposal or a transfer, so no peer can make it do those things.
type Body interface {
	kind() byte
	append(b []byte) []byte
}

// Renewal is the owner's heartbeat. It asks a voter for a fresh promise, and carries the
// cursors.
type Renewal struct {
	lease.Renewal
	Cursors Cursors
	Open    bool       // The owner takes requests.
	Serving bool       // Its grant is released too, so its decisions can be answered.
	Full    bool       // It refuses bets for lack of disk, so none should be debited.
	Vouch   Vouch      // Zero unless the receiver is waiting to be vouched for.
	Trim    *TrimPoint // For the witness, and with Vouch for an empty replica. See replica/rebuild.go.
}

// Vouch tells a restarted replica which entry vouches for its boot. It may then follow the
// log again.
type Vouch struct {
	Boot  topology.Boot
	Index uint64
	// Shared is for a witness: the owner's place at the index that the witness has committed. See replica/fork.go.
	Shared shardlog.Place
}

// TrimPoint is a point that a majority of the voters holds without the witness. The
// witness may forget what comes before it, or start from it if it never had that much.
type TrimPoint struct {
	shardlog.Place
	Members   quorum.Members // As of that point.
	Grant     shardlog.Grant
	MembersAt uint64 // The entry that set Members.
}

// Cursors say how far the owner's log has come.
type Cursors struct {
	Committed uint64
	Released  uint64
	InBoth    uint64 // Released, and held in both regions.
	// The receiver may release entries up to Near once it has synced them, and up to Paired once
	// Partner has synced them too. See replica/near.go.
	Near, Paired uint64
	Partner      topology.NodeID
	PartnerWaits bool // Partner has calls waiting, so the receiver should acknowledge to it as well.
}

// Notice sends the cursors sooner than the next append or renewal would.
type Notice struct {
	Cursors Cursors
	// Spare means that no call needs it, unless the receiver's partner is late. The flag is not encoded.
	Spare bool
}

// Report describes a replica's log and promise. What concerns its whole node is in the heartbeat.
// It is the reply to a renewal. While
// there is no owner, the members send it to each other, in place of Raft's pre-vote.
type Report struct {
	Trust   lease.Trust
	Memory  lease.Memory
	End     shardlog.Point
	Settled shardlog.Point // A committed point, no earlier than the sender's last change of members.
	Floor   shardlog.Point // Zero if End reaches it. See trust.floor.
	// Committed is zero while the sender is vouched for and has an owner. See lease.Poll and followers.sharedWith.
	Committed shardlog.Point
	Stalled   bool
	Behind    bool
	Resting   bool
	Skipped   bool
	Unstored  uint64

	Holder   topology.NodeID // The node to which the sender has made a promise.
	BoundFor time.Duration   // How much longer that promise lasts.
	Accepted lease.Renewal   // The renewal that this answers, if it was accepted.

	Claims bool            // It owns the message's epoch, or stands for it.
	Heir   topology.NodeID // It has just given the shard up, to this replica.
	Asking bool            // It wants a report in return.

	Watched bool // A feed waits for its records. See announceReleases.
}

// VoteRequest asks for a vote in the message's epoch. End is the end of the candidate's log.
type VoteRequest struct {
	End    shardlog.Point
	Length time.Duration // Of the promise that goes with the vote.
	// Unanimous invites replicas that nobody has vouched for to vote too.
	Unanimous bool
	Recovery  bool // It means to do without some voters.
}

// Vote grants a VoteRequest. A voter that refuses sends nothing.
type Vote struct {
	For    topology.Boot // The candidate's boot, so that it cannot use the vote after a restart.
	Trust  lease.Trust
	Memory lease.Memory
	// The voter has synced a log that runs from Base to End. See followers.onVote.
	Base, End shardlog.Point
	Offer     *Offer // Nil if the vote was asked for.
}

// Offer stands for the request, in a vote that an heir gets unasked. See replica/offers.go.
type Offer struct {
	Log   shardlog.Point // The vote is for a log that ends here.
	Since lease.Instant  // The heir's own clock had shown this before the vote's promise began.
}

// Append carries the entries that follow Prev.
type Append struct {
	Prev shardlog.Point
	// PrevHash is sent, if it is at hand, when there are no entries. Otherwise the first one's link stands for it.
	PrevHash shardlog.Hash
	Entries  []shardlog.Entry
	Cursors  Cursors
	Trim     *TrimPoint // For the witness, if it was never sent the entries before these. See replica/holdback.go.
	// Bulk marks catch-up or a backlog, which uses a connection of its own so that it does not delay new
	// bets. The flag is not encoded.
	Bulk bool
}

// Ack says that the sender has synced the owner's log up to Index. If Rejected, its log does
// not match at Index, and the owner should retry from Hint.
type Ack struct {
	Index uint64
	// Base is where a witness's log starts. It does not hold the entries up to there, and may
	// never have been sent them, because a majority of the voters had them without it. It
	// cannot compare those with the owner's, so the owner checks that Base lies on its own log.
	Base     shardlog.Point
	Rejected bool
	Hint     shardlog.Point
}

// MaxForward bounds the requests of one Forward, and the keys of one Refusal.
const MaxForward = 1024

// Forward passes requests to the owner. Their answers come back in the log.
type Forward struct {
	Slabs   []*call.Slab // They hold at most MaxForward requests between them. The wire has only the requests, and which are Busy.
	Applied uint64       // The sender had applied this much, and found none of their keys.
	// SentAt is the sender's wall clock, as it read it after it had all of the requests. It is zero if none has a notAfter.
	SentAt schema.Micros
	Serial uint64 // It goes with SentAt, and rises by one for each. A boot begins at a random one.
}

// SecondWanted asks the sender's neighbour to second the Forward with a serial. It is sent with that.
type SecondWanted struct{ Serial uint64 }

// Second tells the owner the neighbour's wall clock, as it read it after it was asked.
type Second struct {
	Of     topology.NodeID
	Serial uint64
	Wall   schema.Micros
}

// DatedFrom is the first protocol in which a Forward may have a SentAt, and be seconded.
const DatedFrom protocol.Version = 14

// Len returns the number of requests.
func (m *Forward) Len() (n int) {
	for _, slab := range m.Slabs {
		n += slab.Len()
	}
	return n
}

// Drop takes out the requests for which unwanted returns true.
func (m *Forward) Drop(unwanted func(*schema.Request) bool) {
	var kept call.Sorter
	var c call.Call
	for _, slab := range m.Slabs {
		for ref := range slab.All() {
			if ref.Read(&c); !unwanted(&c.Request) {
				kept.AddEncoded(slab.Label, ref.Encoded())
			}
		}
	}
	m.Slabs = kept.Take()
}

// Refusal says that the owner has left some forwarded requests undecided.
type Refusal struct {
	Code    call.Code
	Subcode call.Subcode
	Keys    []schema.Key
	Detail  string
}

// Supersedes reports whether m acknowledges all that an earlier message of the same frame does, which can then be
// treated as lost. A cut that heals brings hundreds at once, and for each Raft would gather the follower's whole backlog.
func (m *Message) Supersedes(earlier *Message) bool {
	a, isAck := m.Body.(*Ack)
	b, wasAck := earlier.Body.(*Ack)
	if !isAck || !wasAck {
		return false
	}
	bothAccept := !a.Rejected && !b.Rejected
	sameLog := m.Shard == earlier.Shard && m.Epoch == earlier.Epoch
	return bothAccept && sameLog && a.Index >= b.Index
}
