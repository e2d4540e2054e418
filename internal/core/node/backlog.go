package node

// Backlog is shard.Shard.Backlog for a whole node. Even an idle node looks at its disk and its
// registry on every beat, so the counts need not all be zero at the same moment.
func (n *Node) Backlog(count func(what string, n int)) {
	count("turns whose writes are not synced", n.writes.Len())
	count("writes that wait to share a sync", len(n.held.writes))
	count("relayed calls", n.relay.calls.Len())
	count("relayed calls to repeat", n.relay.repeats.Len())
	count("groups of calls that were relayed here", len(n.guests))
	count("replicas to serve", len(n.scheduler.dirty))
	count("calls that the pacer has counted", n.pacer.calls)
	count("timers", len(n.asker.timers))
	count("calls of its own", len(n.asker.calls)+len(n.asker.open))
	count("reads for catch-up", n.jobs.catchUp.Len()+n.jobs.catchingUp)
	count("copy jobs", n.disk.copyJobs)
	count("lost neighbors", len(n.neighbors.lost))
	count("callers that wait for the registry", len(n.registrar.doubters))
	count("deposits that wait for the registry", len(n.deposits.waiting))
	count("changes to the registry", len(n.amender.queue))
	for what, busy := range map[string]bool{
		"inspections of the disk": n.disk.inspecting, "reclaims": n.disk.reclaiming, "saves of the registry": n.registrar.saving,
		"local reads of the registry": n.registrar.readingLocal, "confirmations of the registry": n.registrar.confirming,
	} {
		if busy {
			count(what, 1)
		}
	}
	count("frames kept for another path", n.view.Backlog())
	for _, r := range n.replicas {
		r.Backlog(count)
	}
}
