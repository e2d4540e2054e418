// Package replica is one copy of one shard's log: Raft, the lease, trust, release, hand-overs and rebuilds.
// It decides who may write the log, and how much of it may be shown. Package shard drives it, and says what it promises.
//
// It has no calls, and writes no record. Those are the service's, which sees it through view.go and
// view_tenure.go, and hears from it through listener.go.
//
// # Parts
//
// A replica is made of parts. Each is the only writer of its state, and calls only those above it
// in this list. What concerns a part further down, it returns to its caller.
//
//	replicaLog  log.go        the log, with its newest entries in memory
//	history     history.go    older entries, read in the background
//	saver       saver.go      writes to the disk, and the messages that wait for an fsync
//	trust       vouch.go      whether this replica's disk may be believed after a restart
//	group       group.go      the members, and what each has reported of itself
//	replicator  raft.go       the epoch, the vote and the commit index, with etcd's Raft library
//	release     release.go    how much of the log may be shown
//	following   follower.go   the promise to an owner, and taking its entries
//	election    election.go   when to stand, whom to vote for, and who has won
//	followers   followers.go  a leader's account of each replica's log, and sending it entries
//	tenure      tenure.go     a leader's lease, and when it gives the epoch up
//	outlook     outlook.go    what follows from all of those: reports, prospects and status. It only reads
//
// Replica joins the parts, and has no other state. Its methods are in replica.go (events), flush.go
// (the end of a turn), succession.go (elections) and control.go (what its node tells it and asks).
// invariants.go checks that the parts agree.
//
// Some subjects have a file of their own, so that all sides of one rule can be read together:
//
//	vouch.go     trusting a restarted replica again
//	near.go      releasing in the other region without waiting for the owner
//	witness.go   what the witness may trim
//	rebuild.go   an empty replica that votes before it has its history
//	loan.go      borrowing from the witness what such a replica needs, if no store answers
//	former.go    freeing a replica that its shard has left
//	holdback.go  the entries that the witness is not even sent
//	lag.go       when the witness stands in
//	ahead.go     asking for votes before a promise ends
//	offers.go    voting for an heir before it asks
//	handover.go  giving a shard away on purpose
//	members.go   moving a replica to another node
//	space.go     refusing bets for a full disk
//	recover.go   electing an owner without some nodes, when an operator says so
//	fork.go      stopping for a second ledger that used the same epochs
//	start.go     entering a generation, and what a salvage asks of a replica
//	wait.go      why a shard takes no bets, and the cure
//
// The types at the boundary are in packages shardlog and message, and in effects.go, books.go,
// upkeep.go, status.go and config.go. Every fixed duration is in timing.go.
package replica
