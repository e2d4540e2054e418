// Package feed reads the logs of all of a cluster's shards as one resumable stream.
//
// # Promises
//
// A stream gives each released batch after its cursor once, in the order of its
// shard's log, and so each market's records in order of position. A cursor is good
// at every node, through any change of owner or of replicas. One that names
// entries which this cluster does not have is refused, and never skipped past, unless a
// recovery gave those up and they showed the reader nothing.
//
// # Assumptions
//
// Released entries are the same on every replica, and are kept for ever. Two logs
// that hold the same index with the same epoch are equal up to there. That holds
// across a recovery too, because its epoch is one that was never used. It fails for a
// second ledger, which may have used the same epochs, so a cursor also holds fingerprints.
//
// The cluster remembers nothing about its readers. The cursor is all the state there is.
//
//	cursor.go       a place in every shard's log
//	fingerprint.go  what tells that place from the same one in another ledger
//	fallback.go     going back over entries that showed nothing, and were given up
//	excerpt.go      one replica's answer to "what comes after this place?"
//	codec.go        those questions and answers between nodes
//	stream.go       asking again and again
package feed
