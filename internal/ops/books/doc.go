// Package books proves from the logs that no funded money has been made or lost:
//
//	deposits − withdrawals = balances + funded escrow + in transit
//
// It shares no arithmetic with the ledger. Each statement and escrow is summed again, and held
// against what its records state. Then each bet and payout is matched by key with its other half,
// in another shard, so two errors cannot cancel out and each is named.
//
// The logs must be a closed cut, as a backup gives them. Money is then in transit only while
// its own shard's log says that the transfer is open, and any other difference is a finding.
//
// Memory grows with the accounts, markets and findings. The keys go to temporary files.
//
//	check.go   one pass over the logs
//	legs.go    the halves of transfers, on disk until they are matched
//	match.go   what one key's legs must add up to
//	report.go  the totals and findings
//	freeze.go  stopping the accounts that were named
package books
