package payments

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A spreadsheet leaves text alone. But it takes a name such as 007, 4e2 or 3-12 for a value, and saves that in a form of
// its own, which depends on its maker, its language and the cell's format. Those forms cannot be listed.
// So any two names that read as values count as one, unless they can be shown to differ.

// mayBecome reports whether a spreadsheet could have saved one name as another.
func mayBecome(was, now string) bool {
	switch {
	case was == now:
		return true
	case isNumber(was) && isNumber(now):
		return sameNumber(was, now) || grouped(was) == now
	case isMoment(was) && isMoment(now):
		return sameMoment(was, now)
	case inOneSeries(was, now) || !isValue(was):
		return false
	case isValue(now):
		return true
	}
	// Only its year tells okt-27 from text such as win-27.
	parts := dateParts(was)
	return monthAndYear.MatchString(now) && len(parts) > 1 && slices.Contains(parts, dateParts(now)[1])
}

// sameValue asks more than mayBecome does: the new name must show the old one's number or date.
func sameValue(was, now string) bool {
	if was == now || grouped(was) == now || sameNumber(asNumeral(was), asNumeral(now)) {
		return true
	}
	return layout(was) != layout(now) && mayBecome(was, now) && sameDate(was, now)
}

// asNumeral returns the number for which a truth value stands. It leaves other names alone.
func asNumeral(name string) string {
	switch {
	case strings.EqualFold(name, "true"):
		return "1"
	case strings.EqualFold(name, "false"):
		return "0"
	}
	return name
}

// grouped returns 12.001 for 12001, and leaves alone any name that would not read as a fraction with its thousands set apart.
func grouped(name string) string { return thousands.ReplaceAllString(name, "$1.$2") }

var (
	thousands  = regexp.MustCompile(`^0*([1-9]\d{0,2})(\d{3})$`)
	numberForm = regexp.MustCompile(`^(-?)(\d*)\.?(\d*)(?:[eE](-?\d{1,3}))?$`)
	letters    = regexp.MustCompile(`[a-z]+`)
	numerals   = regexp.MustCompile(`\d+`)
	yearFirst  = regexp.MustCompile(`^\d{4}\D`)
	// These are dates with a month in any language, such as 12-mrt and okt-27.
	dayAndMonth  = regexp.MustCompile(`^\d\d?[-.][a-z]{3,5}\.?(?:[-.]\d+)?$`)
	monthAndYear = regexp.MustCompile(`^[A-Za-z]{3,5}\.?-\d\d$`)
	// spreadsheetsOwn is the forms that a spreadsheet writes by default, and that a program hardly chooses as a name.
	spreadsheetsOwn = regexp.MustCompile(`^(?:TRUE|FALSE|\d\d?-` + shortMonth + `(?:-\d\d)?|` + shortMonth + `-\d\d)$`)
)

const shortMonth = `(?:Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec)`

// isValue reports whether a name could be read as a number, a date, a time or a truth value.
func isValue(name string) bool {
	name = strings.ToLower(name)
	if name == "true" || name == "false" || isNumber(name) || dayAndMonth.MatchString(name) {
		return true
	}
	isText := func(word string) bool {
		marksTime := slices.Contains(timeMarks, word) && !strings.HasPrefix(name, word)
		return !marksTime && monthOf(word) == 0
	}
	return numerals.MatchString(name) && !slices.ContainsFunc(letters.FindAllString(name, -1), isText)
}

// mayBeSaved reports whether a name could be what a spreadsheet has made of another.
func mayBeSaved(name string) bool { return isValue(name) || monthAndYear.MatchString(name) }

// layout returns a name with 0 for each digit.
func layout(name string) string {
	return strings.Map(func(r rune) rune {
		if r >= '0' && r <= '9' {
			return '0'
		}
		return r
	}, name)
}

// pattern is like layout, but is the same for 3-9 and 3-10, and for 31-Mar and 1-Apr.
func pattern(name string) string {
	return wordOrNumeral.ReplaceAllStringFunc(strings.ToLower(name), func(part string) string {
		switch {
		case monthOf(part) != 0:
			return "M"
		case isWord(part):
			return part
		case fullYear.MatchString(part):
			return "Y"
		}
		return "0"
	})
}

// inOneSeries reports whether two different names are different values in one form, as 31.03.27 and 1.04.27 are.
// A new form of the same value would have another pattern, or the same numbers. A day and a month may have changed places, as none do after a year.
func inOneSeries(a, b string) bool {
	var x, y []string
	switch {
	case layout(a) == layout(b):
		x, y = numerals.FindAllString(a, -1), numerals.FindAllString(b, -1)
	case pattern(a) == pattern(b):
		x, y = dateParts(a), dateParts(b)
	}
	if !yearFirst.MatchString(a) {
		slices.Sort(x)
		slices.Sort(y)
	}
	return !slices.Equal(x, y)
}

// number is the value 0.digits × 10^point. Its digits neither begin nor end with 0, so equal values are equal numbers.
type number struct {
	sign, digits string
	point        int
}

func newNumber(sign, digits string, point int) number {
	significant := strings.TrimLeft(digits, "0")
	if significant == "" {
		return number{}
	}
	return number{sign, strings.TrimRight(significant, "0"), point - len(digits) + len(significant)}
}

func parseNumber(name string) (_ number, ok bool) {
	parts := numberForm.FindStringSubmatch(name)
	if parts == nil || parts[2]+parts[3] == "" {
		return number{}, false
	}
	exponent, _ := strconv.Atoi(parts[4]) // None is 0.
	return newNumber(parts[1], parts[2]+parts[3], len(parts[2])+exponent), true
}

func isNumber(name string) bool {
	_, ok := parseNumber(name)
	return ok
}

const (
	exactDigits = 11 // A whole number of up to so many digits is never rounded.
	floatDigits = 17 // No more than these survive in a spreadsheet's floating point.
)

// roundings returns the number, and all that it could become by losing its last digits.
func (n number) roundings() []number {
	if n.point > exactDigits {
		return n.roundingsTo(3) // As in 1.23E+17.
	}
	return n.roundingsTo(max(n.point, 1))
}

// roundingsTo returns the number, and its roundings that keep at least so many digits.
func (n number) roundingsTo(fewest int) []number {
	all := []number{n}
	for keep := fewest; keep < len(n.digits) && keep <= floatDigits; keep++ {
		kept, _ := strconv.ParseUint(n.digits[:keep], 10, 64)
		all = append(all, newNumber(n.sign, n.digits[:keep], n.point))
		if n.digits[keep] >= '5' {
			all = append(all, newNumber(n.sign, fmt.Sprintf("%0*d", keep+1, kept+1), n.point+1))
		}
	}
	return all
}

// sameNumber reports whether two names are numbers, and are equal but for rounding.
func sameNumber(a, b string) bool {
	x, isX := parseNumber(a)
	y, isY := parseNumber(b)
	return isX && isY && (slices.Contains(x.roundings(), y) || slices.Contains(y.roundings(), x))
}

// areTwoNumbers reports whether both names are numbers, and no cell shows either as the other.
func areTwoNumbers(a, b string) bool {
	return isNumber(a) && isNumber(b) && !mayShow(a, b) && !mayShow(b, a)
}

// exponentDigits is how many digits a spreadsheet leaves of a number that it saves with an exponent.
const exponentDigits = 6

// mayShow takes two numbers. A cell's format may cut a fraction anywhere. A whole number keeps
// 15 digits, unless it has an exponent, or had one when it was saved before.
func mayShow(was, now string) bool {
	if grouped(was) == now {
		return true
	}
	x, _ := parseNumber(was)
	y, _ := parseNumber(now)
	hadExponent := strings.ContainsAny(now, "eE") || len(y.digits) <= exponentDigits
	if hasFraction := len(x.digits) > x.point; hasFraction || hadExponent {
		return slices.Contains(x.roundings(), y)
	}
	return slices.Contains(x.roundingsTo(shownDigits), y)
}
