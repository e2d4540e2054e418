// Package call is what passes between a client's gateway and a shard's replica: slabs of requests on their way in,
// and answers on their way out. It is data, and decides nothing. Start at [Slab].
package call
