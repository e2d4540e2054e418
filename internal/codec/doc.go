// Package codec reads and writes a bet and its answer as JSON, without reflection,
// for the gateway, the export and the load.
//
// It promises to read and write just what protojson would, and fuzz tests hold it
// to that. Start at json.go, which falls back to protojson for anything unusual.
// head.go lets the load match the usual head of an HTTP/1.1 answer without parsing it.
// It bounds nothing: that is for whoever reads the bytes from outside.
package codec
