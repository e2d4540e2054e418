// Package sdks holds the Go, TypeScript and Java SDKs to one set of scenarios.
//
// Each SDK has a driver: a program that takes a cluster.json and perhaps a region, and obeys
// commands on its standard input, any number at once. A command is a line that begins with an id,
// and so is each line of its answer.
//
//	ID place|resolve|get|create|escrow|suspend|suspend-many|halt PATIENCE_MS MARKET ACCOUNT REQUEST_ID STAKE
//	ID cancel|release|payout|reverse|remaining|amend|settle PATIENCE_MS MARKET ACCOUNT REQUEST_ID AMOUNT
//	ID deposit|withdraw|exclude|exclude-until|limit|settle-entry|balance|newest PATIENCE_MS MARKET ACCOUNT REQUEST_ID AMOUNT
//	ID read|read-pausing|follow|follow-all CURSOR
//	ID be-busy TURN_MS
//	ID go-on|close
//
// create takes several markets with commas between, and create-as-read is the same by the SDK's method for any read, if it has one.
// A cancel or a release names the bet whose id is its own, up to any colon, and a reversal likewise its payout. A release of 0 is of all
// that is left. limit sets the daily one on deposits, and amend the largest stake, at version 1. settle resolves the key that the SDK gave with the doubt about that request id,
// and so does settle-entry. follow-all asks for every kind of record, and for entries. read-pausing waits for go-on after its first page.
// exclude-until gives the exclusion an end, and newest is balance, read newest first.
// be-busy keeps a thread at work from then on. In TypeScript that is the only one, and it is held for so long at a time.
//
// In the environment, MAX_IN_FLIGHT sets that option, and ALL_ON_LOOPBACK has every host taken for 127.0.0.1. A JVM does that by a file of hosts.
//
// The answers are "record KEY OUTCOME POSITION LIABILITY", "entry KEY OUTCOME POSITION BALANCE", "doubt KEY", "error FAILURE", "created",
// "balance AMOUNT", "escrow AMOUNT", "remaining AMOUNT", "suspended", "halted", "busy", "going" and "closed". The feed gives records, "books SHARD", "cursor CURSOR" after each page, and then "end" or an error.
//
// The scenarios assert no speed. To measure the loss of a region, and hold it to its limits, use a quiet machine:
//
//	go test -C test/integration ./sdks -run 'TestSDKs/.*/RegionLoss' -parallel 1 -v -measure
//
// After a change to an SDK's connections, play NodesStop with -stops 200 -timeout 1h.
package sdks
