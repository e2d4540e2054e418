// Package keyed holds the hash tables that the core uses for every bet: a [Queue]
// for waiting calls and records in flight, a [Table] for markets, [Amounts] for accounts' totals, [Refs] for funded accounts, and a Bloom
// [Filter] for keys.
//
// They differ from a map in two ways. The caller hashes a key once, for all the
// tables that it will meet. And the memory for a group of keys can be prefetched,
// so that their cache misses overlap.
//
// Hashes must be keyed by a secret, so that a client cannot make them collide.
package keyed
