// Package service is a replica's work for clients. It holds their calls, decides them while the replica owns
// the shard, forwards them while another does, and applies released entries to the ledger, which answers them.
//
// Every call gets exactly one answer, and no answer shows a record that has not been released. Nothing here survives
// a crash. It sees its replica only through a replica.View and a replica.Tenure. Package shard drives the two.
//
// Service is in service.go, its steps in a turn are in turn.go, and what it hears from its replica is in listener.go. Its parts are:
//
//	calls       queue.go      the slabs of calls that have yet to be looked at
//	            calls.go      a call's way from there to its answer
//	            waiting.go    the calls that wait for a record under their key
//	            dispatch.go   getting their requests to the owner
//	            reads.go      reads of a market, and the wait of an owner read
//	            deadlines.go  the wait of a bet with a notAfter, for a check of the clock
//	            payments.go   the calls that wait for a debit or a credit in another shard
//	            parked.go     the requests that are short only of money that is held
//	reconciler  reconcile.go  an owner's repair of the transfers that a loss has cut in half
//	sweeper     sweeper.go    an owner's pursuit of its open transfers
//	lookups     lookups.go    the calls that wait for a disk read
//	errands     errands.go    its own calls to other shards
//	limiter     limiter.go    the rule for load: which writes may wait for a record
//
// Some subjects have a file of their own, so that all sides of one rule can be read together:
//
//	aside.go     the writes that give up their places in a window while they wait
//	policy.go    how each operation meets load, deadlines and a full disk
//	one_trip.go  the funded bets that take one round trip
//	ration.go    what is still taken while the disks are full
//	timing.go    the fixed durations
package service
