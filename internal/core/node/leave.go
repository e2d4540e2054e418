package node

import "github.com/kestrel-odds/homeward/internal/core/shard"

// Leave readies the node to be stopped without anyone waiting for a lease, and then calls
// done. The node stops being ready, has its peers route calls elsewhere, and hands over
// its shards. It goes on answering and voting until it is stopped.
func (n *Node) Leave(done func()) {
	n.leaving, n.reporter.stale = true, true
	n.eachShard((*shard.Shard).Leave)
	n.asker.after(leaveNotice, func() {
		n.asker.await(n.cfg.Settle+leaveSlack-leaveNotice, n.handedOver, func(ok bool) {
			if ok {
				n.out.log(Info, "handed over every shard that another replica can take")
			} else {
				n.out.log(Warn, "stopping before every shard has another owner")
			}
			done()
		})
	})
}

// handedOver is false while any shard is yet to be handed over, or is being. The heir
// may need this node's vote, and its copy of the grant.
func (n *Node) handedOver() bool {
	handoverTime := n.cfg.Lease + 3*n.view.LongestLateTrip() // For the handover, the votes and the grant.
	for slot, r := range n.router.routes {
		status := n.replicas[slot].status
		if r.Owner == n.cfg.Self || status != nil && status.Owner == n.cfg.Self {
			if status != nil && status.Replaceable {
				return false
			}
		} else if r.Owner == 0 && r.hadOwnerWithin(handoverTime, n.now.Mono) {
			return false
		}
	}
	return true
}
