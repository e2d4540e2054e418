// Package line is a node's rule for load. Every write from a client joins the line of the node that it enters at,
// and leaves it when its shard has room. So an excess waits here, in order and as bytes, and every queue
// behind the line stays short: those of the owner, the links and the disks.
//
//	line.go     joining, leaving and being answered
//	window.go   how many writes a shard is given at a time
//	queue.go     where writes wait
//	shares.go   whose writes leave
//	cancels.go  how a cancel stays behind its bet
//	spare.go    how many more a queue may send while its writes are prompt
//	flood.go    what a line earns, and when it shows a flood
//	refusal.go  when a refused write is asked back
//	markets.go  which markets are busy enough for a queue of their own
//	grant.go    how much a stream may send, so that it is not refused
//
// It promises that:
//
//   - a write does not wait here while its shard keeps up;
//   - a write never waits behind those of another shard or another priority, so no flood of bets holds up a stop;
//   - a write that waits for anything but its shard's work, such as a store or an owner, holds no place;
//   - each token can have an equal share of a shard, whatever it has sent before, and one market's surge leaves half of that to the token's other markets;
//   - a write is refused only if about [Longest] of work is ahead of it in its own queue, or half of its caller's patience, and then at once.
//
// It assumes that every write which leaves is answered, one way or another. It stores nothing.
package line
