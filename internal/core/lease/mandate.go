package lease

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
)

// Trust says how far a replica's disk may be believed in its present boot. A
// node cannot tell by itself that its disk is old, so every boot starts Suspect.
type Trust uint8

// The steps from a restart to voting again.
const (
	// Suspect may have forgotten a vote or an acknowledgement. It gives neither.
	Suspect Trust = iota
	// Rejoining has been told of an entry that vouches for its boot, so nothing that it forgot
	// can matter. It follows an owner, but does not vote: its log may still be so short that it
	// would accept a candidate that lacks committed entries.
	Rejoining
	// Vouched has synced the entry that vouches for its boot, and votes.
	Vouched
)

// Voter is what counts about a replica when votes are tallied.
type Voter struct {
	Node   topology.NodeID
	Trust  Trust
	Memory Memory
	// Parted means that its log has been through a recovery that the candidate's has not. Its vote then
	// does not show that the candidate holds what it holds, whichever has the higher epoch.
	Parted bool
}

// Memory says whether a replica is known to have lost data since it was last vouched for.
type Memory uint8

// The kinds of memory, best first.
const (
	Intact Memory = iota // As far as it can tell.
	// Old has been told by a peer that its disk was rolled back, in this boot or an earlier one.
	// It may still vote in a unanimous election, as it would have if nobody had noticed.
	Old
	// Lost was found empty or damaged, or has retired.
	Lost
)

// Amnesiac reports whether the replica is known to lack data that it once had.
func (v Voter) Amnesiac() bool { return v.Memory != Intact }

// Mandate says on what grounds a set of votes elects a candidate.
type Mandate uint8

// The mandates, from none to the ordinary one.
const (
	NoMandate Mandate = iota
	// Reseating elects nobody, but lets the candidate choose new voters. See Electorate.Reseats.
	Reseating
	// Recovery is what an operator permits: see Permission.
	Recovery
	// Unanimous needs every voter's vote. None has to be vouched for, so it works after all have
	// restarted, but none may have lost its data. Rolled-back disks are assumed to lie in one
	// site at most, so every past majority still includes a good disk.
	Unanimous
	// Majority needs a majority of voters that are vouched for.
	Majority
)

// Permission is an operator's statement, by homeward recover, that some nodes are lost for
// good, and that the others are still the cluster's members. The zero value permits nothing.
type Permission struct {
	Without []topology.NodeID
	// AcceptLoss allows an election even if a majority of the voters is dead or has lost
	// its data, and so may have held the only copies of acknowledged records.
	AcceptLoss bool
	// OnlyIn, unless it is empty, limits AcceptLoss to the shards that the operator was warned of.
	OnlyIn []topology.ShardID
	// Kept is where the operator was told that each shard's remaining log ends. See KeepsLess.
	Kept map[topology.ShardID]KeptLog
	// Beyond is an epoch that the shard is known to have reached, though its voters may all have forgotten it.
	Beyond topology.Epoch
	// Cluster lists every node that may be a voter of any shard. If it is empty, no recovery may choose new voters.
	Cluster []topology.NodeID
	// SetAside names logs that a node must give up, by their ends. If there are any, nothing else is permitted.
	SetAside map[topology.ShardID]LogEnd
}

// KeptLog is the least that a recovery may keep of one shard's log.
type KeptLog struct {
	LogEnd
	LeastEpoch topology.Epoch // A log that ends earlier is a deposed owner's, and its length means nothing.
}

// For returns the permission as it applies to one shard.
func (p Permission) For(shard topology.ShardID) Permission {
	p.AcceptLoss = p.AcceptLoss && (len(p.OnlyIn) == 0 || slices.Contains(p.OnlyIn, shard))
	p.OnlyIn = nil
	if !p.AcceptLoss {
		p.Cluster, p.Kept = nil, nil
	}
	return p
}

// Keep adds a shard to Kept.
func (p *Permission) Keep(shard topology.ShardID, end LogEnd, leastEpoch topology.Epoch) {
	if p.Kept == nil {
		p.Kept = map[topology.ShardID]KeptLog{}
	}
	p.Kept[shard] = KeptLog{end, leastEpoch}
}

// AddSetAside adds a shard to SetAside.
func (p *Permission) AddSetAside(shard topology.ShardID, end LogEnd) {
	if p.SetAside == nil {
		p.SetAside = map[topology.ShardID]LogEnd{}
	}
	p.SetAside[shard] = end
}

// KeepsLess reports whether a recovery from a log that ends at end would give up more than the operator has agreed to. Whichever
// node had the rest has failed since. A later owner's log may be shorter, since it lacks only what was never committed.
func (p Permission) KeepsLess(shard topology.ShardID, end LogEnd) bool {
	kept := p.Kept[shard]
	return end.Index < kept.Index && end.Epoch <= kept.Epoch || end.Epoch < kept.LeastEpoch
}

// Given reports whether there is a permission at all. One that names no node is for old disks in
// several sites: every node runs, and yet records are gone.
func (p Permission) Given() bool { return len(p.Without) > 0 || p.AcceptLoss }

// GivesUp reports whether an election need not wait for a node.
func (p Permission) GivesUp(n topology.NodeID) bool { return slices.Contains(p.Without, n) }

// Electorate is a shard's voters, and any permission to do without some of them.
type Electorate struct {
	Members quorum.Members
	Permission
	// Reseats means that the votes are those of the whole cluster, and that Members are the voters to be.
	Reseats bool
}

// SpeakForCluster reports whether the nodes that are present may choose new voters. All the others must have
// been given up, and be too few to fill most of the shard's seats. Otherwise they might be a majority of
// voters that nobody here knows of, and could go on with a second ledger when they return.
func (e Electorate) SpeakForCluster(present func(topology.NodeID) bool) bool {
	absent := slices.DeleteFunc(slices.Clone(e.Cluster), present)
	if len(e.Cluster) == 0 || slices.ContainsFunc(absent, func(n topology.NodeID) bool { return !e.GivesUp(n) }) {
		return false
	}
	filled := 0
	for _, seat := range e.Members.Voters {
		if i := slices.IndexFunc(absent, func(n topology.NodeID) bool { return n.Site() == seat.Site() }); i >= 0 {
			absent = slices.Delete(absent, i, i+1)
			filled++
		}
	}
	return 2*filled < len(e.Members.Voters)
}

// Tally returns the best mandate that votes give to candidate.
func (e Electorate) Tally(candidate topology.NodeID, votes []Voter) Mandate {
	votedAnd := func(ok func(Voter) bool) func(topology.NodeID) bool {
		return func(n topology.NodeID) bool {
			return slices.ContainsFunc(votes, func(v Voter) bool { return v.Node == n && ok(v) })
		}
	}
	voted := votedAnd(func(Voter) bool { return true })
	vouched := votedAnd(func(v Voter) bool { return v.Trust == Vouched })
	// The same voters must be both. Or an empty disk could make up the majority of a log that a recovery has given up.
	intact := votedAnd(func(v Voter) bool { return !v.Amnesiac() && !v.Parted })
	// A replica that has lost its data cannot be part of a unanimous election. It may have been
	// the only one of these voters to know that all were replaced long ago. If it counted, three
	// former voters (one wiped, one that missed the change, and one rolled back) could elect an
	// owner beside the real one, and start a second ledger.
	notLost := votedAnd(func(v Voter) bool { return v.Memory != Lost })
	var old topology.Sites
	for _, v := range votes {
		if v.Memory == Old && e.Members.IsVoter(v.Node) {
			old = old.With(v.Node.Site())
		}
	}

	// A campaign carries the permission only if it hopes for a recovery. So whatever rests on that must be called one.
	borneOut := e.Members.Majority(votedAnd(func(v Voter) bool { return !v.Parted }))

	switch m := e.Members; {
	case e.Reseats && voted(candidate) && e.SpeakForCluster(voted):
		return Reseating
	case e.Reseats || !voted(candidate) || !m.IsVoter(candidate):
		return NoMandate
	case !e.AcceptLoss && !borneOut:
		return NoMandate // A recovery may have given the candidate up, and gone on without its log.
	case vouched(candidate) && m.Majority(vouched) && borneOut:
		return Majority
	case m.Everyone(notLost) && old.Len() <= 1 && borneOut:
		return Unanimous
	case e.Given() && m.Everyone(func(n topology.NodeID) bool { return voted(n) || e.GivesUp(n) }) &&
		(m.Majority(intact) || e.AcceptLoss && m.Majority(voted)):
		return Recovery
	}
	return NoMandate
}

// Permitted reports whether the mandate rests on an operator's permission.
func (m Mandate) Permitted() bool { return m == Recovery || m == Reseating }

func (m Mandate) String() string {
	return [...]string{NoMandate: "no mandate", Reseating: "reseating", Recovery: "recovery", Unanimous: "unanimous", Majority: "majority"}[m]
}
