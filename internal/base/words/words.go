// Package words helps to write the sentences that operators read.
package words

import (
	"fmt"
	"strings"
	"time"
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

// Bytes returns "1.5 MiB".
func Bytes(n int64) string {
	size, units := float64(n)/1024, []string{"KiB", "MiB", "GiB", "TiB"}
	for size >= 1024 && len(units) > 1 {
		size, units = size/1024, units[1:]
	}
	return fmt.Sprintf("%.1f %s", size, units[0])
}

// Duration returns "90 s", "5 min", "3 h" or "40 days", rounded down.
func Duration(d time.Duration) string {
	switch {
	case d < 2*time.Minute:
		return fmt.Sprintf("%d s", d/time.Second)
	case d < 2*time.Hour:
		return fmt.Sprintf("%d min", d/time.Minute)
	case d < 48*time.Hour:
		return fmt.Sprintf("%d h", d/time.Hour)
	}
	return fmt.Sprintf("%d days", d/(24*time.Hour))
}
