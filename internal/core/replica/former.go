package replica

import (
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// A replica that its shard has left gets no more renewals, so it asks the owner whether it may forget its log.
//
// One in a region forgets as the witness does, and is then like one that has skipped. It keeps its epoch, its vote and the
// end of its log, so elections cannot tell that anything is gone. If the shard comes back, it is rebuilt. See rebuild.go.

// AskToTrim reports whether it has asked.
func (r *Replica) AskToTrim(owner topology.NodeID) bool {
	if r.Upkeep().FullyTrimmed() {
		return false
	}
	r.out.send(owner, r.outlook.report())
	return true
}

// FullyTrimmed reports whether the replica keeps no entry that it knows to be committed.
func (u Upkeep) FullyTrimmed() bool { return u.log.base.Index >= u.raft.committed }

// tellFormerMember answers AskToTrim. A full copy is given up only while every present member has its own.
func (t *tenure) tellFormerMember(p *peer) {
	hasItAll := func(n topology.NodeID) bool {
		return t.complete(n) && (!n.Site().IsRegion() || t.followers.match(n) >= p.standing.Committed.Index)
	}
	if p.node.Site().IsRegion() && !(t.serving && t.group.members.Everyone(hasItAll)) {
		return
	}
	if trim := t.followers.trimPoint(); trim != nil {
		if shared, ready := t.followers.sharedWith(t.followers.of(p.node)); ready {
			t.out.send(p.node, &message.Append{Prev: shared.Point, PrevHash: shared.Hash, Trim: trim})
		}
	}
}

// AllowForgetting says whether the node has seen the shard do without this replica for long enough.
func (u Upkeep) AllowForgetting(allowed bool) { u.following.allowForgetting(allowed) }

func (f *following) allowForgetting(allowed bool) { f.mayForget = allowed }

// forgetHistory takes the owner's answer in a region. shared is the owner's place at this replica's commit index.
//
// The answer may be late, and the replica a member again. Then it either holds later entries, and
// keeps all, or has yet to acknowledge the entry that adds it, which will tell the owner what it lacks.
func (u Upkeep) forgetHistory(shared shardlog.Place, trim *message.TrimPoint) {
	unused := u.following.mayForget && u.tenure == nil && u.listener.Idle()
	superseded := !trim.Members.Has(u.cfg.Self) && u.log.last <= trim.Index && shared == u.log.place(u.raft.committed)
	if !unused || !superseded || shared.Index > u.log.synced || shared.Index == u.log.base.Index {
		return
	}
	u.out.event(EventForgot, "up to entry %d", shared.Index)
	u.setLedger(nil)
	u.log.forget(shared)
}
