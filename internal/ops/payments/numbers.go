package payments

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// A spreadsheet takes a name such as 007 or 1.10 for a number, and saves it as 7 or 1.1. That is another key, so a
// file that was paid once would be paid again. Nothing in the file shows it: 7 is a good request id. So each
// payment with such a name is checked against the ledger, for a twin that is the same number spelt in another way.

const (
	// keptDigits is how many digits of a whole number a spreadsheet keeps. It turns the rest into zeros.
	keptDigits = 15
	// spellings goes up to so many digits before the point, and so many zeros after the last digit.
	maxWidth, maxTrailingZeros = 24, 3
)

func isNumber(name string) bool {
	whole, fraction, _ := strings.Cut(name, ".")
	return whole != "" && strings.Trim(whole+fraction, "0123456789") == ""
}

// shortest returns the parts of a number, without the zeros that add nothing to its value.
func shortest(number string) (whole, fraction string) {
	whole, fraction, _ = strings.Cut(number, ".")
	return cmp.Or(strings.TrimLeft(whole, "0"), "0"), strings.TrimRight(fraction, "0")
}

func spell(whole, fraction string) string { return strings.TrimSuffix(whole+"."+fraction, ".") }

// asSaved returns what a spreadsheet makes of a name. It is the same for twins.
func asSaved(name string) string {
	if !isNumber(name) {
		return name
	}
	whole, fraction := shortest(name)
	if len(whole) > keptDigits {
		return whole[:keptDigits] + strings.Repeat("0", len(whole)-keptDigits)
	}
	return spell(whole, fraction)
}

// spellings returns the likely twins of a number, and perhaps the number itself.
func spellings(number string) []string {
	whole, fraction := shortest(number)
	all := []string{asSaved(number)}
	for padded := whole; len(padded) <= maxWidth; padded = "0" + padded {
		all = append(all, spell(padded, fraction))
	}
	for zeros := range maxTrailingZeros {
		all = append(all, spell(whole, fraction+strings.Repeat("0", 1+zeros)))
	}
	return slices.Compact(all)
}

// checkRounding refuses a file whose long request ids have all lost their last digits. There are too many twins to look for.
func (f *file) checkRounding() error {
	var first *row
	for i, r := range f.rows {
		switch whole, _ := shortest(r.requestID); {
		case !isNumber(r.requestID) || len(whole) <= keptDigits:
		case asSaved(whole) != whole:
			return nil
		case first == nil && !r.paid:
			first = &f.rows[i]
		}
	}
	if first == nil {
		return nil
	}
	return f.mangled(*first, fmt.Sprintf("its request id %s has only zeros after %d digits, as has every long one in the file", first.requestID, keptDigits))
}

func (f *file) hasTwin(r row, twin key) error {
	return f.mangled(r, fmt.Sprintf("its request id is %s, and %s already has the request id %s", r.requestID, twin.account, twin.requestID))
}

func (f *file) mangled(r row, sign string) error {
	return fmt.Errorf("line %d: %s. A spreadsheet changes numbers in that way, and the %s could be made twice: "+
		"export the file again, with the column as text. If the line is right, send it by itself with --request-id, and then run this again", r.line, sign, f.noun)
}
