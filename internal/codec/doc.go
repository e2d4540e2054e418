// Package codec reads a bet and writes its answer as JSON, without reflection,
// for the gateway and the export.
//
// It promises to read and write just what protojson would, and fuzz tests hold it
// to that. Start at json.go, which falls back to protojson for anything unusual.
// It bounds nothing: that is for whoever reads the bytes from outside.
package codec
