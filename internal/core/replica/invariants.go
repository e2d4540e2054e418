package replica

import "github.com/kestrel-odds/homeward/internal/base/invariant"

// checkInvariants stops the node if its parts disagree. It runs at the end of every Flush, before
// anything leaves the replica, so it only compares fields.
func (r *Replica) checkInvariants() {
	broken := r.outlook.brokenCursor()
	if broken == "" {
		broken = r.outlook.brokenRole()
	}
	if broken != "" {
		invariant.Fail("%v in epoch %d: %s. Its log runs from %d to %d, and is synced up to %d. Its state is %+v",
			r.cfg.Shard, r.raft.epoch, broken, r.log.base.Index, r.log.last, r.log.synced, r.state())
	}
}

// brokenCursor checks the order of the indexes that the parts keep.
func (o *outlook) brokenCursor() string {
	log, raft, release := o.log, o.raft, o.release
	switch {
	case log.synced > log.written || log.written > log.last:
		return "it has synced more than it wrote, or written more than it has"
	case !log.knows(raft.committed):
		return "its commit index lies outside its log"
	case raft.matched > log.last:
		return "it has acknowledged more than it has"
	case o.group.membersAt > raft.committed:
		return "its members are not committed"
	case log.end().Epoch > raft.epoch || raft.grant.Epoch > raft.epoch:
		return "it has an entry or a grant from a later epoch"
	case release.inBoth > release.released:
		return "it counts unreleased entries as in both regions"
	case log.base.Index > 0 && o.release.hasLedger():
		return "it has a ledger, and its log starts late"
	case o.release.hasLedger() && release.applied() > log.synced:
		return "it has applied entries that it has not synced"
	}
	return ""
}

// brokenRole checks that the replica leads, stands or follows, and does at most one of those.
func (o *outlook) brokenRole() string {
	t, f := o.tenure, o.following
	leads, stands, follows := t != nil, o.election.campaign != nil, f.owner != 0
	switch {
	case leads && stands || leads && follows || stands && follows:
		return "it has two roles"
	case (leads || stands) && o.raft.votedFor != o.cfg.Self:
		return "it claims an epoch in which it has not voted for itself"
	case follows && (f.promise.Holder != f.owner || f.promise.Epoch != o.raft.epoch):
		return "it follows an owner without a promise"
	case !follows && (f.open || f.serving):
		return "it would forward calls to nobody"
	case !leads:
		return ""
	case o.log.end().Epoch != o.raft.epoch || t.grantAt > o.log.last:
		return "it leads without a grant"
	case t.followers.own.match > o.log.synced:
		return "it counts its own copy before that is synced"
	case o.release.released > o.raft.committed:
		return "it has released entries that are not committed"
	case t.serving && o.release.released < t.grantAt:
		return "it serves before its grant is released"
	case t.serving && !t.open:
		return "it serves but takes no requests"
	}
	return ""
}
