package payments

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

var (
	wordOrNumeral = regexp.MustCompile(`[a-z]+|\d+`)
	fullYear      = regexp.MustCompile(`^(?:19|20)(\d\d)$`)
	// dayZero is where a spreadsheet counts from, when it saves a date as five digits.
	dayZero = time.Date(1899, time.December, 30, 0, 0, 0, 0, time.UTC)
)

// monthOf returns the number of the month whose English name a word begins, or 0.
func monthOf(word string) int {
	for month := time.January; month <= time.December; month++ {
		if len(word) >= 3 && strings.HasPrefix(strings.ToLower(month.String()), word) {
			return int(month)
		}
	}
	return 0
}

// dateParts returns a name's numbers and words, each in one spelling: 3 for 03 or Mar, and 27 for 2027.
func dateParts(name string) []string {
	parts := wordOrNumeral.FindAllString(strings.ToLower(name), -1)
	for i, part := range parts {
		if month := monthOf(part); month != 0 {
			part = strconv.Itoa(month)
		}
		parts[i] = strings.TrimLeft(fullYear.ReplaceAllString(part, "$1"), "0")
	}
	return parts
}

// showsDate reports whether a name has every part of a date or a time, in any order.
func showsDate(name, date string) bool {
	if days, err := strconv.Atoi(name); err == nil && len(name) == 5 {
		name = dayZero.AddDate(0, 0, days).Format(time.DateOnly)
	}
	spare, wanted := dateParts(name), dateParts(date)
	for _, part := range wanted {
		at := slices.Index(spare, part)
		if month, _ := strconv.Atoi(part); at < 0 && month >= 1 && month <= 12 {
			// A word may be that month in another language.
			at = slices.IndexFunc(spare, func(word string) bool { return len(word) >= 3 && letters.MatchString(word) })
		}
		if at < 0 {
			return false
		}
		spare = slices.Delete(spare, at, at+1)
	}
	return len(wanted) > 1
}
