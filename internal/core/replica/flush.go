package replica

// Flush is the end of a replica's turn. It comes in steps, since the service has work to do between them:
// BeginFlush, Applied, Announce and Save, each once and in that order.
type Flush struct{ r *Replica }

// BeginFlush releases what it can. The service may then apply that.
func (r *Replica) BeginFlush(now Time) Flush {
	r.Observe(now)
	r.considerBid()
	r.trust.catchUp(min(r.raft.committed, r.raft.matched, r.log.synced))
	if r.tenure != nil {
		r.tenure.followers.releaseSynced()
	} else {
		r.following.releaseNear()
	}
	return Flush{r}
}

// Applied says that the ledger has had its chance to apply. It reports whether the replica
// leads, and has news for which it should renew at once.
func (f Flush) Applied() (news bool) {
	r, t := f.r, f.r.tenure
	r.release.watchLedger(r.now.Awake)
	r.release.watchStretch(r.following.hearsOwner(), r.now.Awake)
	if t == nil {
		return false
	}
	news = t.followers.allowRejoins(t.grantAt)
	if t.beginServing() {
		r.election.onServing()
		news = true
	}
	return news
}

// Announce has a leader tell the others how far its log has come, and finish a hand-over if it can.
func (f Flush) Announce() {
	if t := f.r.tenure; t != nil {
		t.followers.notify()
		t.followers.flushHeldBack(t.serving)
		f.r.part(t.tryHandOver())
	}
}

// Save adds the turn's write to the Effects, and reports whether more is left to save.
func (f Flush) Save() (more bool) {
	r := f.r
	r.deliver(r.saver.save(r.parts.state))
	r.log.evict(r.release.applied(), r.raft.committed)
	r.checkInvariants()
	return r.saver.hasWork()
}
