// Package archive keeps a copy of every shard's log in a region's store: a folder, or a bucket of S3.
//
//	CLUSTER/store.json                               whose store it is
//	CLUSTER/volumes/north-0/NAME.volume              the replicas' volumes, byte for byte
//	CLUSTER/pieces/north-0/BOUNDARY/NAME.piece       the entries since the volume that ends at BOUNDARY
//	CLUSTER/receipts/north-0.GENERATION.NODE.json    how far a replica has found the store to be whole
//
// # Promises
//
// A NAME holds the places on the hash chain between which a file lies, and the SHA-256 of its bytes. A name is
// only ever written with those bytes. So replicas need no lock, and a history that a salvage gave up cannot
// take the place of the one that it kept. Nothing is ever deleted.
//
// A receipt is written only once the store has listed files that lead from the start of the log to the place that it
// names. Whoever wrote each file has read it back.
//
// Nothing in a node waits for an Archiver, and the log says nothing of stores.
//
// A node evicts a volume from its own disk only after it has read all of it from its own region's store (evict.go).
// From then on it reads that volume through a Library, from either region's.
//
// # Assumptions
//
// A store may hang, fail, lose files and return wrong bytes. Once it stops, the replicas make it whole again.
// Whoever can write to it can also forge a whole history. Only heads that are kept elsewhere can show that.
package archive
