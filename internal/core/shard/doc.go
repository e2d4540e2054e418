// Package shard is one replica of one shard: its log, its lease, its ledger,
// and the rules that tie them together. docs/glossary.md defines the terms.
//
// It promises that an answer is given only for a record that has been released:
// committed by a majority, synced by the owner, and synced in a second site. It
// assumes that a synced write is kept, except that the disks of one site at a
// time may come back old or empty. Messages may be lost, repeated, delayed and
// reordered, and clocks may do anything.
//
// The log, the epoch, the vote and the members survive a crash. Promises, waiting
// calls and unsealed batches do not.
//
// # Driving a replica
//
// A Shard has no goroutine, lock, socket or clock, and after New it never blocks on
// the disk. In each turn, its node:
//
//  1. tells it what has happened, with Submit, Receive, Synced, Finish and Tick;
//  2. has it work through its queue with TakeCalls, and append the decisions with Seal;
//  3. calls Flush, and passes on the Effects: writes, messages, replies and reads.
//
// The server and the simulator drive the same code.
//
// # Parts
//
// These types have state of their own, and reach the rest of the replica only through small
// interfaces, so each can be read and tested alone:
//
//	calls       calls.go    a call's way from the queue to its answer
//	            waiting.go  the calls that wait for a record under their key
//	            reads.go    reads of a market, and the wait of an owner read
//	lookups     lookups.go  the calls that wait for a disk read
//	limiter     limiter.go  admission control: which calls may enter the queue
//	replicaLog  log.go      the log, with its newest entries in memory
//	history     history.go  older entries, read in the background
//	replicator  raft.go     copying and repairing the log, with etcd's Raft library
//	election    election.go when to stand, whom to vote for, and who has won
//
// Shard (shard.go) joins them. Its other methods are grouped by subject:
//
//	serve.go              taking calls, deciding them, and sealing the decisions into entries
//	release.go            when an entry may be shown, the witness standing in, and applying
//	near.go               releasing in the other region without waiting for the owner
//	state.go              what is saved, and the messages that wait for an fsync
//	owner.go, follower.go the two sides of an epoch
//	peer.go               what a replica knows of the others, from their reports
//	succession.go         the messages of an election
//	handover.go           giving a shard away on purpose
//	vouch.go              trusting a restarted replica again
//	members.go            moving a replica to another node
//	witness.go            what the witness may trim
//	holdback.go           the entries that the witness is not even sent
//	clock.go, space.go    refusing to decide with a disputed clock, or a full disk
//	recover.go            electing an owner without some nodes, when an operator says so
//	restore.go            a new cluster's first log, made from a backup
//	describe.go           the replica's status, and why it is waiting
//	backlog.go            the counts that must return to zero at rest
//
// The types at the boundary are in call.go, effects.go, message.go (encoded in codec.go),
// storage.go, status.go and config.go. Every fixed duration is in timing.go.
package shard
