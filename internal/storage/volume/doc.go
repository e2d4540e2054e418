// Package volume is the file that holds a range of one shard's committed log for good.
//
// A volume runs from one boundary of the log to the next. Boundaries follow from the
// entries alone (boundary.go), so every replica makes the same volumes without being told.
// A piece has the same format, and holds some of the entries since the last boundary.
//
// The package does no I/O but through the io.Writer and io.ReaderAt that it is given.
//
// # Promises
//
// A file describes itself: it names its shard, and the places on the hash chain between which it lies.
// It holds the entries unchanged, so the chain can be computed again from it alone.
//
// Each byte is covered by one checksum, and each checksum is stored in the part that refers to the
// bytes, up to the footer. So a read returns what was written or an error, even if a part of another
// file has landed in this one. A bad byte costs one block, unless it is in what locates blocks.
//
// Opening a file takes one read, and a range of entries two more. See format.go.
package volume
