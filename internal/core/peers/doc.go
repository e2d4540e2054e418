// Package peers is a node's one view of the other nodes: which are alive, which are slow, what
// their clocks say, and by which path to reach each. The shards, the routes, the status and
// /readyz all read it, and nothing else judges a peer.
//
// It serves one rule: a slow part is never worse than a dead one.
//
//   - A link that is late, whether it is cut, thin or long, is left for a path with one node
//     between. Nothing above this package knows which way a frame went.
//   - A node that is much slower than another, for any reason, says so and steps aside.
//
// The view is hearsay, and a wrong one only costs time. The exception is the wall clocks, which
// decide whether an owner may judge a deadline: see lease.WallClocks.
//
//	view.go      the record of each peer, and the Facts that others read
//	vitals.go    what a heartbeat says of its sender
//	link.go      probing the direct link to a peer
//	loss.go      finding that a link loses frames, although it is not late
//	path.go      choosing the path to a peer
//	congestion.go  finding that frames queue on a path
//	ration.go    how many bets a narrow path is given
//	sequence.go  keeping frames in order when their path changes
//	speed.go     how a node finds that it is slow
//	tide.go      whether its load is a burst
//	shaky.go     which nodes have links too poor to be given a shard
//	timing.go    every duration
//
// The package is pure, and nothing in it survives a crash. Its instants are of Time.Awake unless
// they say otherwise, so a node does not blame its peers for its own pauses.
package peers
