// Package shard is one replica of one shard: its log, its lease, its ledger,
// and the rules that tie them together.
//
// It promises that an answer is given only for a record that has been released:
// committed by a majority, synced by the owner, and synced in a second site. It
// assumes that a synced write is kept, except that the disks of one site at a
// time may come back old or empty. Messages may be lost, repeated, delayed and
// reordered, and clocks may do anything.
//
// A Shard has no goroutine, lock, socket or clock. Its driver calls Submit,
// Receive, Synced, Seal and Tick as things happen, then Flush, and carries out
// the Effects. The server and the simulator drive the same code.
//
// Copying and repairing the log is left to etcd's Raft library (raft.go), which
// is never ticked and never starts anything by itself. The rest is ours:
//
//	calls.go, reads.go    a request's way from Submit to its answer
//	waiting.go            the calls that wait for a record under their key
//	decide.go             an owner making records, and sealing them into entries
//	congestion.go         turning bets away when the shard cannot keep up
//	release.go            when an entry may be shown, and the witness standing in
//	near.go               answering in the other region without waiting for the owner
//	owner.go, follower.go the two sides of an epoch
//	witness.go, spare.go  what the witness keeps, and what it is not even sent
//	election.go           finding the next owner
//	vouch.go              trusting a restarted replica again
//	handover.go           giving a shard away on purpose
//	members.go            moving a replica to another node
//	horizon.go            what may be read from the log, beside the replica
//	restore.go            a new cluster's first log, made from a backup
//
// The log, the vote and the members survive a crash. Promises, waiting calls
// and undecided batches do not.
package shard
