package generation

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/placement"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// Plan says how a generation begins. Every disk of the generation keeps it for good, and it never changes.
type Plan struct {
	Summary
	// Earlier are the generations that this one came from, oldest first. Only the last maxEarlier are kept.
	Earlier []Summary `json:",omitempty"`

	Registry *registry.Registry // The first, to which the generation's own changes are applied.
	Signers  []Signer           `json:",omitempty"`

	// The rest is for a generation that inherits a ledger. Each shard's opening entry is in Epoch. It halts
	// the shard under the id Halt, and raises every market's version by Leap. See ledger.Opening.
	Epoch  topology.Epoch `json:",omitzero"`
	Halt   schema.HaltID  `json:",omitzero"`
	Leap   uint64         `json:",omitzero"`
	Shards []ShardPlan    `json:",omitempty"` // In the order of topology.Shards.
}

// Summary is what the status tells of a generation, and of its ancestors.
type Summary struct {
	Generation topology.Generation
	Kind       Kind
	Parent     topology.Generation `json:",omitzero"`
	At         schema.Micros       `json:",omitzero"`
	By         string              `json:",omitzero"`
	Without    []topology.NodeID   `json:",omitempty"` // The nodes that a salvage gave up.
	Note       string              `json:",omitzero"`  // What a restore says of its backup.
	Seed       uint64              `json:",omitzero"`  // Random, so that no two plans are the same.
	// Through and Newest are the earliest and the latest ShardPlan.Through that is not zero.
	Through, Newest schema.Micros `json:",omitzero"`
	// Bare counts the shards for which it is zero. Nothing is known of what those held, so Through does not speak for them.
	Bare int `json:",omitzero"`
	// Safeguards are those of its first registry. They are here so that every backup and store has them.
	Safeguards registry.Safeguards `json:",omitzero"`
}

// Kind says how a generation began. The words are stored.
type Kind string

// The kinds.
const (
	KindUpgraded Kind = "upgraded"
	KindFounded  Kind = "founded"
	KindSalvaged Kind = "salvaged"
	KindRestored Kind = "restored"
)

// Signer is a disk that has saved the plan before any applied it. Its replicas start out intact.
type Signer struct {
	Node        topology.NodeID
	Incarnation topology.Incarnation
}

// ShardPlan says where one shard's inherited log ends, and who goes on with it.
type ShardPlan struct {
	Shard topology.ShardID
	End   shardlog.Place
	// Through is the time of the newest record up to End that dates the log, or zero if none was found. Any later record may be lost. See NewestRecord.
	Through schema.Micros `json:",omitzero"`
	// Missing is the least number of entries that some disk knows to have been committed, and that the log lacks.
	Missing uint64 `json:",omitzero"`

	Voters   []topology.NodeID
	Restarts []topology.NodeID `json:",omitempty"` // See shard.Start.Restart.
	InBoth   shardlog.Place
	Dropped  []shardlog.Point `json:",omitempty"` // See shard.Start.Dropped.
}

// Cluster is what a plan needs to know of the configuration.
type Cluster struct {
	ID              string
	ShardsPerRegion int
	Founding        placement.Layout
	Safeguards      registry.Safeguards // Those that a founded or a restored ledger begins with.
}

// Occasion says when a generation is begun, by whom, and with what first token.
type Occasion struct {
	At    schema.Micros
	By    string
	Seed  uint64 // Random.
	Token registry.Token
}

const (
	// maxEarlier bounds Plan.Earlier, since every segment of the log repeats the plan.
	maxEarlier = 64
	// A new generation's epochs leap by this much, and up to as much again at random. The lost history may have
	// gone on for a while, and an epoch in a record should name one ownership only. It also tells whose a store's files are.
	epochLeap = 1_000_000
)

// Leaps reports whether a generation must have begun between two epochs. One shard would otherwise have had half a million elections.
func Leaps(earlier, later topology.Epoch) bool { return later > earlier+epochLeap/2 }

// Upgraded returns the plan of a cluster from before there were generations. Every node derives it from its configuration.
func Upgraded(c Cluster, firstProtocol protocol.Version) *Plan {
	first := registry.Founding(c.ID, c.Founding.Nodes)
	first.Protocol = firstProtocol
	return &Plan{Summary: Summary{Generation: OfUpgraded(c.ID), Kind: KindUpgraded}, Registry: first}
}

// OfUpgraded returns the generation of Upgraded, which is the hash of the cluster's id.
func OfUpgraded(cluster string) topology.Generation { return hashOf([]byte(cluster)) }

// Found returns the plan of a new ledger.
func Found(c Cluster, signers []Signer, o Occasion) *Plan {
	return FoundUnder(protocol.Newest, c, signers, o)
}

// FoundUnder is Found with some version of the protocol in force.
func FoundUnder(version protocol.Version, c Cluster, signers []Signer, o Occasion) *Plan {
	p := newPlan(KindFounded, registry.Founding(c.ID, c.Founding.Nodes), o)
	p.Signers, p.Registry.Protocol = signers, version
	if version >= registry.SafeguardsSince {
		p.Registry.Safeguards = registry.Strictest(c.Safeguards)
	}
	return p.seal()
}

// Restore returns the plan of a cluster whose founders' disks have just been formatted, and those in the regions given
// a backup's logs. Only Shard, End and Through need be set in ends. earlier is the backup's generation, after its ancestors.
func Restore(c Cluster, ends []ShardPlan, earlier []Summary, note string, o Occasion) *Plan {
	p := newPlan(KindRestored, registry.Founding(c.ID, c.Founding.Nodes), o)
	p.Note, p.Registry.Safeguards = note, c.Safeguards
	for _, n := range c.Founding.Nodes {
		p.Signers = append(p.Signers, Signer{Node: n})
	}
	var newest topology.Epoch
	for _, s := range ends {
		s.InBoth = s.End
		s.Voters = c.Founding.Replicas(s.Shard)
		s.Restarts = slices.DeleteFunc(slices.Clone(s.Voters), func(n topology.NodeID) bool { return n.Site().IsRegion() })
		p.Shards = append(p.Shards, s)
		newest = max(newest, s.End.Epoch)
	}
	p.inherit(earlier, newest)
	return p.seal()
}

func newPlan(kind Kind, from *registry.Registry, o Occasion) *Plan {
	first := from.Successor(o.Token)
	first.Inherited = kind != KindFounded
	return &Plan{Summary: Summary{Kind: kind, At: o.At, By: o.By, Seed: o.Seed}, Registry: first}
}

// inherit makes p the successor of a history whose epochs are known to have reached newest.
func (p *Plan) inherit(earlier []Summary, newest topology.Epoch) {
	if len(earlier) > 0 {
		p.Parent = earlier[len(earlier)-1].Generation
	}
	p.Earlier = earlier[max(0, len(earlier)-maxEarlier):]
	random := uint64(hashOf(binary.BigEndian.AppendUint64(nil, p.Seed)))
	p.Epoch = newest + epochLeap + topology.Epoch(random%epochLeap)
	p.Leap = ledger.LeapFrom(random)
}

// seal names the generation, by the hash of all else in the plan.
func (p *Plan) seal() *Plan {
	for _, s := range p.Shards {
		if s.Through != 0 {
			p.Through, p.Newest = min(cmp.Or(p.Through, s.Through), s.Through), max(p.Newest, s.Through)
		} else {
			p.Bare++
		}
	}
	p.Safeguards = p.Registry.Safeguards
	p.Generation = hashOf(mustMarshal(p))
	p.Registry.Generation = p.Generation
	if p.Epoch != 0 {
		p.Halt = HaltOf(p.Kind, p.Generation.String())
	}
	return p
}

// HaltOf returns the halt that a generation which inherits a ledger begins with.
func HaltOf(kind Kind, generation string) schema.HaltID {
	return schema.HaltID(string(kind) + "-" + generation)
}

func hashOf(b []byte) topology.Generation {
	sum := sha256.Sum256(b)
	return max(topology.Generation(binary.BigEndian.Uint64(sum[:])), 1)
}

// Name returns the plan's generation, or zero if there is no plan.
func (p *Plan) Name() topology.Generation {
	if p == nil {
		return 0
	}
	return p.Generation
}

// IsFor reports whether there is a plan, and it is whole enough to say that it is one of this cluster's.
func (p *Plan) IsFor(cluster string) bool {
	return p.Name() != 0 && p.Registry != nil && p.Registry.Cluster == cluster
}

// DescendsFrom reports whether a generation is among this one's ancestors.
func (p *Plan) DescendsFrom(g topology.Generation) bool {
	return slices.ContainsFunc(p.Earlier, func(s Summary) bool { return s.Generation == g })
}

// LeftBehind reports whether a node of an earlier generation may not know of this one. A signer has saved the plan, and
// has only yet to begin it. But one that is also in Without signed on an empty disk, and its old disk may run on.
func (p *Plan) LeftBehind(n topology.NodeID, its topology.Generation) bool {
	hasSaved := its == p.Parent && p.signedBy(n) && !slices.Contains(p.Without, n)
	return p.DescendsFrom(its) && !hasSaved
}

// Lineage returns the generation's summary, after those of its ancestors.
func (p *Plan) Lineage() []Summary { return append(slices.Clone(p.Earlier), p.Summary) }

// Unfilled lists the voters that are no signers. Each shard that has one needs a recovery without them for its first election.
func (p *Plan) Unfilled() (nodes []topology.NodeID) {
	for _, s := range p.Shards {
		nodes = append(nodes, slices.DeleteFunc(slices.Clone(s.Voters), p.signedBy)...)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// shardPlan finds none unless there is a plan, and it inherits a ledger.
func (p *Plan) shardPlan(id topology.ShardID) (_ ShardPlan, found bool) {
	if p != nil {
		if i := slices.IndexFunc(p.Shards, func(s ShardPlan) bool { return s.Shard == id }); i >= 0 {
			return p.Shards[i], true
		}
	}
	return ShardPlan{}, false
}

func (p *Plan) signedBy(n topology.NodeID) bool {
	return slices.ContainsFunc(p.Signers, func(s Signer) bool { return s.Node == n })
}

// Saved is what a disk keeps of generations.
type Saved struct {
	Current *Plan `json:",omitempty"` // Nil on an empty disk.
	Next    *Plan `json:",omitempty"` // Saved, and not yet applied.
	// Joined means that the disk was empty when it took Current from an owner.
	Joined bool `json:",omitzero"`
	// Brought has the hashes of the configured tokens with which it joined, and of which the salvage that began Current
	// knew nothing. Any may have been revoked in an earlier generation, so this node doubts them too.
	Brought []string `json:",omitempty"`
	// PassedOver names a plan that the disk once applied, and of which it may still have a copy outside the log. A repair took
	// the log back too far to apply that again, and this state is from after the repair. See node.RecallPlan.
	PassedOver topology.Generation `json:",omitzero"`
	// Trusted is only in an owner's offer, and never on a disk. It has the hashes of the configured tokens that
	// the owner does not doubt. Those can administer the cluster already, so to doubt them elsewhere protects nothing.
	Trusted []string `json:",omitempty"`
}

// Joining returns what an empty node saves as it takes an owner's offer, given the hashes in its configuration.
func Joining(offer Saved, configured []string) Saved {
	plan := offer.Current
	s := Saved{Current: plan, Joined: true}
	if plan.Kind != KindSalvaged {
		return s
	}
	for _, t := range plan.Registry.Accepted(configured) {
		if t.Role == registry.Steward && !slices.Contains(offer.Trusted, t.Hash) {
			s.Brought = append(s.Brought, t.Hash)
		}
	}
	return s
}

// Slot is the id under which the log keeps Saved, as if it were a replica's state. No shard has it.
// So it is written in order with the replicas' own writes, and damage cannot part it from them.
const Slot topology.ShardID = 0

// Write returns the write that saves s.
func (s Saved) Write() shardlog.Write { return shardlog.Write{Shard: Slot, State: mustMarshal(s)} }

// DecodeSaved is the inverse of Write, for its State.
func DecodeSaved(state []byte) (s Saved, err error) {
	if err := json.Unmarshal(state, &s); err != nil {
		return s, fmt.Errorf("the plan of a generation cannot be read: %w", err)
	}
	return s, nil
}

// Start returns one replica's part of the current plan.
func (s Saved) Start(id topology.ShardID, self topology.NodeID) shard.Start {
	p := s.Current
	if p == nil {
		return shard.Start{Joined: true}
	}
	start := shard.Start{Generation: p.Generation, Epoch: p.Epoch, Joined: s.Joined}
	if i := slices.IndexFunc(p.Signers, func(s Signer) bool { return s.Node == self }); i >= 0 {
		start.Incarnation = p.Signers[i].Incarnation
	}
	if own, inherits := p.shardPlan(id); inherits {
		start.End, start.InBoth, start.Voters, start.Dropped = own.End, own.InBoth, own.Voters, own.Dropped
		start.Opening = ledger.Opening(id, p.Halt, p.Leap, p.At)
		start.Restart = !s.Joined && slices.Contains(own.Restarts, self)
	}
	return start
}

func mustMarshal(v any) []byte {
	encoded, err := json.Marshal(v)
	invariant.Must(err) // Its types are all ours.
	return encoded
}
