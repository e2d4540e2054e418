// Package message is what one replica of a shard says to another, and its encoding.
//
// A Forward and a Refusal pass between services. The rest are the replicas' own.
package message
