package convert

import (
	"strings"
	"unicode/utf8"

	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// A request over one of these counts is invalid, since sending it again cannot help.
const (
	MaxBatch   = 10_000 // Items in a stream's message, or markets in a CreateMarkets or a list.
	MaxChanges = 1000   // In a SetMarketStatuses. They go ahead of bets.
	// MaxListed bounds the messages in all the lists of a request. The markets of a list may be sent back with their suspensions.
	MaxListed = MaxBatch * (1 + schema.MaxStops)
)

const (
	MaxDetailBytes = 400
	MaxEchoBytes   = 128 // Longer than any part of a valid key.
)

// Truncate makes a client's own bytes safe to send back. One huge string, or one that
// is not UTF-8, would make the client drop every answer in the same message.
func Truncate(s string, bound int) string {
	if s = s[:min(len(s), bound)]; utf8.ValidString(s) {
		return s // Checking is many times faster than ToValidUTF8.
	}
	return strings.ToValidUTF8(s, "?")
}
