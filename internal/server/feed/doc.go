// Package feed reads the logs of all of a cluster's shards as one resumable stream.
//
// # Promises
//
// A stream gives each released batch after its cursor once, in the order of its shard's log, and so
// each market's records in order of position. A cursor is a place on each shard's hash chain. It is good
// at every node whose chains hold those places, in any generation, and refused at every other.
//
// On the chain, a cursor moves only to an entry that showed its reader something. So a salvage that cuts off an
// election, and no record that was read, costs that reader nothing.
//
// # Assumptions
//
// Within a generation, released entries are the same on every replica, and are kept for ever.
// An entry from before the chain has no hash of its data. Two of those with the same index and epoch
// are taken for one, if they come down from the same upgraded cluster.
//
// The cluster remembers nothing about its readers. The cursor is all the state there is.
//
//	cursor.go   a place in every shard's log
//	filter.go   which markets a reader is shown, and so which shards it reads
//	excerpt.go  one replica's answer to "what comes after this place?"
//	reader.go   a node's answers, from its own disk
//	books.go    a shard's funded money, at the place where a stream begins
//	fetcher.go  asking whichever node has the shard
//	publisher.go, tail.go   new entries, pushed to the nodes whose readers follow them
//	codec.go    all of those messages between nodes
//	stream.go   one reader's pass: its start, its rounds and its end
//	pages.go    what goes on a page, and when that is sent
package feed
