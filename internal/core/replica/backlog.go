package replica

// Backlog counts the work that the replica holds. See shard.Shard.Backlog.
func (r *Replica) Backlog(count func(what string, n int)) {
	count("writes in progress", r.saver.pending.Len())
	count("messages that wait for a write", len(r.saver.held))
	count("chunks of old entries", len(r.history.chunks))
	count("spare entries in the tail", max(0, r.log.tail.Len()-tailEntries))
	stray := r.log.tailBytes
	for i := range r.log.tail.Len() {
		stray -= len((*r.log.tail.At(i)).Data)
	}
	count("miscounted bytes of the tail", stray)
	if r.outlook.serving() { // A replica that has moved out may never learn that its last entry committed.
		count("uncommitted control entries", len(r.log.control))
	}
	if r.tenure == nil {
		return
	}
	count("stamps of the other region's lag", r.tenure.followers.lag.recent.Len()+r.tenure.followers.lag.unsynced.Len())
	count("failed elections", r.election.timeouts.Setbacks())
	for _, p := range r.tenure.followers.all() {
		count("appends held back", p.holdBack.held.Len())
	}
}
