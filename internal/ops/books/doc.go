// Package books checks that no funded money has been made or lost, in a running cluster or in a copy of its logs.
//
// Two things must hold. Within a shard, the balances and the escrows are what its deposits, withdrawals and
// flows add up to. Between two shards, what one has sent is what the other has received, but for the
// transfers that are on their way. A flow has a hash of its transfers, so two errors cannot cancel out.
//
// The shards cannot be read at one moment. live.go and logs.go each say how they tell a transfer that is
// on its way from one that is lost. Either way the answer is exact: one missing penny is found under any load,
// and a check that cannot tell says so.
package books
