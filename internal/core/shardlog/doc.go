// Package shardlog is a shard's log as data: its entries and their hash chain, the state that a replica
// saves beside them, and the interfaces through which a disk keeps both.
//
// Storage, backups and the feed need only this. Package shard decides what goes into the log.
package shardlog
