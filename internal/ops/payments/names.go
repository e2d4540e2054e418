package payments

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A spreadsheet leaves text alone. But it takes a name such as 007, 4e2 or 3-12 for a value, and saves that in a form of
// its own, which depends on its maker, its language and the cell's format. Those forms cannot be listed.
// So we ask only whether a name is a value, and never which date or time it shows. Only numbers are compared.

var (
	thousands  = regexp.MustCompile(`^0*([1-9]\d{0,2})(\d{3})$`)
	numberForm = regexp.MustCompile(`^(-?)(\d*)\.?(\d*)(?:[eE](-?\d{1,3}))?$`)
	letters    = regexp.MustCompile(`[a-z]+`)
	numerals   = regexp.MustCompile(`\d+`)
	timeMarks  = []string{"t", "z", "am", "pm"}
	// These are dates with a month in any language, such as 12-mrt and okt-27.
	dayAndMonth  = regexp.MustCompile(`^\d\d?[-.][a-z]{3,5}\.?(?:[-.]\d+)?$`)
	monthAndYear = regexp.MustCompile(`^[A-Za-z]{3,5}\.?-\d\d$`)
	// wordAndYear is what a spreadsheet may read as a month in its own language.
	wordAndYear = regexp.MustCompile(`^(?:[a-z]{3,}[-.]{0,2}(?:20)?\d\d|20\d\d[-.]?[a-z]{3,})$`)
	// groupedByPoint is a fraction in English, and a whole number where points group thousands.
	groupedByPoint = regexp.MustCompile(`^-?\d+\.\d{3}$`)
	// capitalWord is how a spreadsheet writes a truth value in its own language, such as WAAR or FALSCH.
	capitalWord = regexp.MustCompile(`^[A-Z]{3,12}$`)
	// spreadsheetsOwn is the forms that a spreadsheet writes by default, and that a program hardly chooses as a name.
	spreadsheetsOwn = regexp.MustCompile(`^(?:TRUE|FALSE|\d\d?-` + shortMonth + `(?:-\d\d)?|` + shortMonth + `-\d\d)$`)
)

const shortMonth = `(?:Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec)`

// isValue reports whether a name could be read as a number, a date, a time or a truth value.
func isValue(name string) bool {
	name = strings.ToLower(name)
	if isTruth(name) || isNumber(name) || dayAndMonth.MatchString(name) {
		return true
	}
	isText := func(word string) bool {
		marksTime := slices.Contains(timeMarks, word) && !strings.HasPrefix(name, word)
		return !marksTime && !isMonth(word)
	}
	return numerals.MatchString(name) && !slices.ContainsFunc(letters.FindAllString(name, -1), isText)
}

func isTruth(name string) bool {
	return strings.EqualFold(name, "true") || strings.EqualFold(name, "false")
}

// isMonth reports whether a word begins the English name of a month.
func isMonth(word string) bool {
	for month := time.January; month <= time.December; month++ {
		if len(word) >= 3 && strings.HasPrefix(strings.ToLower(month.String()), word) {
			return true
		}
	}
	return false
}

// MayBeSaved reports whether a name could be what a spreadsheet has made of another.
func MayBeSaved(name string) bool {
	return isValue(name) || monthAndYear.MatchString(name) || capitalWord.MatchString(name)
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
	shownDigits = 15 // A spreadsheet saves so many digits of a long number, and writes zeros for the rest.
	floatDigits = 17 // No more than these survive in its floating point.
)

// roundings returns the number, and all that it could become by losing its last digits.
func (n number) roundings() []number {
	fewest := max(n.point, 1)
	if n.point > exactDigits {
		fewest = 3 // As in 1.23E+17.
	}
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
