// Package schema says what can be asked of a ledger, and what it answers: requests, records and views, the
// checks that make a request valid, and the bytes in which requests and keys travel.
//
// It decides nothing and holds no state. The rules are in package ledger, which also stores records.
// The encodings of a key, a bet and a market's rules are part of that permanent format.
package schema
