package replica

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/peers"
)

// Wait says why a shard takes no bets, as far as one replica can tell. The zero value means that it does.
type Wait struct {
	Reason Reason
	// NoRoom is for Refusing. Unlike a backlog, full disks do not pass by themselves.
	NoRoom bool

	// The rest is for NoOwner. The lists name the voters that stand between the shard and an election.
	Silent, Stalled, Full, Restarted, Amnesiac []topology.NodeID
	Cure                                       Cure
	// Informed is a peer that knows of later voters than these, so that its account is the one to go by.
	Informed topology.NodeID
}

// OwnerIsBlocked reports whether the owner refuses every bet until a disk has room or a region is back.
func (w *Wait) OwnerIsBlocked() bool { return w.NoRoom || w.Reason == AwaitsRegion }

// Reason is the kind of a Wait.
type Reason uint8

// The reasons. Up to Refusing, they are an owner's.
const (
	NotWaiting      Reason = iota
	AwaitsRegion           // The other region is away, and stand_in_after is never.
	LeaseLapsed            // No majority has renewed its lease.
	NoLedger               // It is rebuilding, and no replica that has a ledger can take over.
	LedgerStuck            // Its disk keeps its ledger from applying.
	AwaitsGrant            // Its grant has yet to be released.
	OwnerCatchingUp        // It has restarted, and has yet to sync the entry that vouches for it.
	Refusing               // It decides, but refuses bets, as for a full disk or a region that lags.
	DiskFull               // This replica's disk takes no entries.
	NoOwner                // This replica hears none.
	CatchingUp             // This replica has an owner, and has yet to be vouched for.
	AwaitsTakeover         // Its owner has yet to serve.
)

// Cure says what an operator must do about a shard that has no owner.
type Cure uint8

// The cures.
const (
	CureNone     Cure = iota // Nothing, or start what is silent.
	CureRecover              // Every voter answers. A recovery without the amnesiac ones would elect an owner.
	CureSalvage              // Every voter answers, and no election can keep all that was committed.
	CureAllEmpty             // No voter has anything of the log.
)

// whyWaiting explains an Unavailable answer.
func (o *outlook) whyWaiting() string {
	_, why := o.waitingFor()
	if why == "" {
		why = "its owner has not answered in time"
	}
	return fmt.Sprintf("shard %v, as %v sees it: %s", o.cfg.Shard, o.cfg.Self, why)
}

// waitingFor returns the wait, and the same in words.
func (o *outlook) waitingFor() (Wait, string) {
	because := func(r Reason, format string, args ...any) (Wait, string) {
		return Wait{Reason: r}, fmt.Sprintf(format, args...)
	}
	switch t := o.leading(); {
	case t != nil && o.cfg.StandInAfter == 0 && !t.followers.anyHealthy(o.cfg.Self.Site().Other()):
		return because(AwaitsRegion, awaitsRegion, o.cfg.Self.Site().Other())
	case t != nil && t.lapsed():
		return because(LeaseLapsed, "waiting for a majority to renew its lease")
	case t != nil && o.release.rebuilding():
		return because(NoLedger, "%v is still copying its history, and waits for a replica that has it", o.cfg.Self)
	case t != nil && o.release.stuck():
		return because(LedgerStuck, "the ledger of %v is stuck at entry %d, waiting for its disk", o.cfg.Self, o.release.applied())
	case t != nil && !t.serving:
		return because(AwaitsGrant, "waiting for its grant to be released")
	case t != nil && !o.trust.vouched():
		return because(OwnerCatchingUp, "its owner is catching up after a restart, at entry %d of %d", o.log.synced, o.trust.vouchedBy)
	case t != nil && t.whyRefusing() != "":
		return Wait{Reason: Refusing, NoRoom: t.room().whyFull() != ""}, "refusing bets, because " + t.whyRefusing()
	case t != nil:
		return Wait{}, ""
	case o.saver.exhausted:
		return because(DiskFull, "the disk of %v is full", o.cfg.Self)
	case o.following.owner == 0:
		w := o.waitingForVotes()
		return w, w.describeVotes()
	case !o.trust.vouched():
		return because(CatchingUp, "catching up after a restart, at entry %d of %d", o.log.synced, o.trust.vouchedBy)
	case !o.following.serving && o.cfg.StandInAfter == 0 && o.otherRegionIsSilent():
		return because(AwaitsTakeover, awaitsRegion, o.cfg.Self.Site().Other())
	case !o.following.serving:
		return because(AwaitsTakeover, "waiting for %v to take over", o.following.owner)
	}
	return Wait{}, ""
}

const awaitsRegion = "waiting for %v, because stand_in_after is never"

func (o *outlook) otherRegionIsSilent() bool {
	site := o.cfg.Self.Site()
	return site.IsRegion() && o.group.members.Everyone(func(n topology.NodeID) bool { return n.Site() != site.Other() || !o.group.node(n).Alive })
}

func (o *outlook) waitingForVotes() Wait {
	w := Wait{Reason: NoOwner}
	// A follower hears only its owner. The others are not silent until they have been asked.
	asked := o.now.Mono.Since(o.election.hadOwnerAt) >= peers.SilentAfter
	for _, n := range o.group.members.All() {
		p, st := o.group.peer(n), o.standing()
		if p != o.group.self {
			st = p.standing
		}
		switch {
		case !o.group.members.IsVoter(n):
		case p != o.group.self && !o.group.polled(p):
			if asked {
				w.Silent = append(w.Silent, n)
			}
		case st.Stalled && o.group.node(n).Full:
			w.Full = append(w.Full, n)
		case st.Stalled:
			w.Stalled = append(w.Stalled, n)
		case st.Amnesiac():
			w.Amnesiac = append(w.Amnesiac, n)
		case st.Trust != lease.Vouched:
			w.Restarted = append(w.Restarted, n)
		}
	}
	allAnswer := asked && len(w.Silent)+len(w.Stalled) == 0
	for _, n := range o.group.rank {
		if asked && n != o.cfg.Self && !o.group.members.IsVoter(n) && !o.group.polled(o.group.peer(n)) {
			w.Silent = append(w.Silent, n)
		}
	}
	switch informed := o.knowsOfLaterVoters(); {
	case o.group.ownerHeardOf || o.peerFollowsAStranger(): // An empty disk, for one, takes the first voters for the present ones until that owner reaches it.
	case o.allEmpty():
		w.Cure = CureAllEmpty
	case o.stranded() && (o.election.stuck(o.now.Awake) || o.election.permission.Given()):
		w.Cure = CureSalvage
	case informed != 0:
		w.Informed = informed
	case allAnswer:
		w.Cure = o.cureWithout(w.Amnesiac)
	}
	return w
}

// cureWithout is for a shard whose voters all answer. It goes by their logs and what they have lost, and not by their room.
func (o *outlook) cureWithout(amnesiac []topology.NodeID) Cure {
	poll := lease.Poll{Electorate: lease.Electorate{Members: o.group.members}, Standings: o.standings()}
	for i := range poll.Standings {
		poll.Standings[i].Stalled = false
	}
	if poll.Winnable() {
		return CureNone
	}
	if poll.Without = amnesiac; poll.Winnable() {
		return CureRecover
	}
	if len(amnesiac) == 0 && !o.election.stuck(o.now.Awake) {
		return CureNone // The reports may only be from different moments.
	}
	return CureSalvage
}

// seemsStuck reports whether no election can succeed for a reason that only the logs show.
func (o *outlook) seemsStuck() bool {
	if !o.seekingOwner() {
		return false
	}
	standings := o.standings()
	suffices := func(c lease.Standing) bool {
		return o.group.members.IsVoter(c.Node) && !slices.ContainsFunc(standings, func(v lease.Standing) bool { return v.KnowsMoreThan(c.End) })
	}
	return o.stranded() || !slices.ContainsFunc(standings, suffices)
}

// standings returns this replica's, and those of the peers that answer.
func (o *outlook) standings() []lease.Standing {
	standings := []lease.Standing{o.standing()}
	for _, p := range o.group.peers {
		if o.group.polled(p) {
			standings = append(standings, p.standing)
		}
	}
	return standings
}

func (w Wait) describeVotes() string {
	why := "waiting for an owner"
	note := func(what string, nodes []topology.NodeID) {
		if len(nodes) > 0 {
			why += "; " + what + ": " + joinNames(nodes, ", ")
		}
	}
	note("silent", w.Silent)
	note("disk stalled", w.Stalled)
	note("disk full", w.Full)
	note("restarted and not yet vouched for", w.Restarted)
	note("lost their data", w.Amnesiac)
	switch {
	case w.Informed != 0:
		why += fmt.Sprintf("; those may no longer be the voters, and %v knows better", w.Informed)
	case w.Cure == CureAllEmpty:
		why += "; none of them has anything of its log: start any nodes that are down, or else see homeward status"
	case w.Cure == CureSalvage:
		why += "; the remaining disks may lack entries that were committed: start any nodes that are down, or else only homeward salvage can go on"
	case w.Cure == CureRecover:
		why += "; nobody is left to vouch for those, and the cluster may have moved on to other nodes: start any that are down, or else run homeward recover --without " + joinNames(w.Amnesiac, ",")
	}
	return why
}

func joinNames(nodes []topology.NodeID, separator string) string {
	names := make([]string, len(nodes))
	for i, n := range nodes {
		names[i] = n.String()
	}
	return strings.Join(names, separator)
}

// peerFollowsAStranger reports whether a peer is promised to an owner that this replica does not count as a member.
func (o *outlook) peerFollowsAStranger() bool {
	return slices.ContainsFunc(o.group.peers, func(p *peer) bool {
		promise := p.standing.Promise
		known := promise.Holder == o.cfg.Self || o.group.members.Has(promise.Holder)
		return o.group.polled(p) && promise.Holder != 0 && promise.Left(o.now.Mono) > 0 && !known
	})
}

// allEmpty reports whether every voter has lost its data, and has nothing left of the log.
func (o *outlook) allEmpty() bool {
	if o.log.last > 0 && o.release.hasLedger() {
		return false
	}
	return o.group.members.Everyone(func(n topology.NodeID) bool {
		p := o.group.peer(n)
		if p == o.group.self {
			return o.trust.voter().Amnesiac() && o.log.last == 0
		}
		return o.group.polled(p) && p.standing.Amnesiac() && p.standing.End.Index == 0
	})
}

// knowsOfLaterVoters returns a peer that has committed a change of members which this replica
// lacks, or zero. An empty disk, for one, knows only the first voters, and must not ask an operator to
// recover without some of those. A witness reports how far it has trimmed instead, and such a change may be among those entries.
func (o *outlook) knowsOfLaterVoters() topology.NodeID {
	end := lease.LogEnd(o.log.end())
	for _, p := range o.group.peers {
		if (o.group.answering(p) || o.group.polled(p)) && !end.Covers(lease.LogEnd(p.settled)) {
			return p.node
		}
	}
	return 0
}
