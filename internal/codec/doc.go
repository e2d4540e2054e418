// Package codec turns the API's messages into bytes and back, for the gateway and
// the SDK alike, without reflection where most bets pass.
//
// It promises to read and write just what the protobuf libraries would, except
// that the binary format does not check strings for UTF-8. Fuzz tests hold it to
// that. It also spares the SDK the parsing of the usual head of an HTTP/1.1
// answer. It bounds nothing: that is for whoever reads the bytes from outside.
//
// Each format has a door and a shortcut behind it: binary.go and wire.go for
// protobuf's own, and json.go with reader.go and writer.go for JSON.
package codec
