// Package words helps to write the sentences that operators read.
package words

import (
	"fmt"
	"strings"
)

// Count returns "1 shard" or "3 shards".
func Count(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return fmt.Sprintf("%d %s", n, noun)
}

// List returns "a", "a and b" or "a, b and c".
func List(items []string) string { return join(items, "and") }

// Either returns "a", "a or b" or "a, b or c".
func Either(items []string) string { return join(items, "or") }

func join(items []string, conjunction string) string {
	last := len(items) - 1
	if last < 1 {
		return strings.Join(items, "")
	}
	return strings.Join(items[:last], ", ") + " " + conjunction + " " + items[last]
}

// Agree picks the form of a verb that goes with n subjects.
func Agree(n int, one, many string) string {
	if n == 1 {
		return one
	}
	return many
}

// Sentence gives a leading "the" its capital. A node's name keeps its case.
func Sentence(text string) string {
	if rest, ok := strings.CutPrefix(text, "the "); ok {
		return "The " + rest
	}
	return text
}
