package payments

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

var (
	wordOrNumeral     = regexp.MustCompile(`[a-z]+|\d+`)
	fullYear          = regexp.MustCompile(`^(?:19|20)(\d\d)$`)
	isoDate           = regexp.MustCompile(`^(?:19|20)\d\d-\d`)
	serialDate        = regexp.MustCompile(`^(?:\d{5}(?:\.\d+)?|0\.\d+)$`)
	fractionOfASecond = regexp.MustCompile(`(:\d\d)\.\d+`)
	timeMarks         = []string{"t", "z", "am", "pm"}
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

// asDate returns the date or the time for which a spreadsheet saves a number: days since dayZero, and a fraction of a day, or else 20270312. It leaves other names alone.
func asDate(name string) string {
	if day, err := time.Parse("20060102", name); err == nil {
		return day.Format(time.DateOnly)
	}
	if !serialDate.MatchString(name) {
		return name
	}
	days, _ := strconv.ParseFloat(name, 64) // It has the form of one.
	moment := dayZero.Add(time.Duration(days * float64(24*time.Hour))).Round(time.Second)
	switch {
	case days < 1:
		return moment.Format(time.TimeOnly)
	case !strings.Contains(name, "."):
		return moment.Format(time.DateOnly)
	}
	return moment.Format(time.DateTime)
}

// partsIfDate returns the parts of the date or the time that a name may show, or nil.
func partsIfDate(name string) []string {
	if name = asDate(name); strings.Trim(name, "0123456789") == "" || !mayBeSaved(name) {
		return nil
	}
	name = fractionOfASecond.ReplaceAllString(name, "$1")
	parts := slices.DeleteFunc(dateParts(name), func(part string) bool { return slices.Contains(timeMarks, part) })
	tooLarge := func(part string) bool { return len(part) > 2 && !isWord(part) }
	if len(parts) < 2 || slices.ContainsFunc(parts, tooLarge) {
		return nil
	}
	return parts
}

func isWord(part string) bool { return part >= "a" }

func isMonth(part string) bool {
	month, _ := strconv.Atoi(part) // A word is 0.
	return month >= 1 && month <= 12
}

// sameDate reports whether one name has every part of the other's date or time. A spreadsheet may add a year or seconds, or leave some parts out.
func sameDate(was, now string) bool {
	// Only its year tells okt-27 from text such as win-27.
	if monthAndYear.MatchString(now) && !isValue(now) && len(dateParts(was)) > 2 && !strings.Contains(was, "20"+now[len(now)-2:]) {
		return false
	}
	a, b := partsIfDate(was), partsIfDate(now)
	switch {
	case isMoment(was) && isMoment(now):
		return sameMoment(was, now)
	case a == nil || b == nil:
		return false
	case pattern(was) == pattern(now):
		return slices.Equal(a, b)
	case isoDate.MatchString(was) && isoDate.MatchString(now):
		return extendsDate(was, now) || extendsDate(now, was)
	}
	return hasParts(a, b) || hasParts(b, a)
}

// extendsDate takes two dates whose parts are in the same order. It reports
// whether the first is the second, but for its day or its time.
func extendsDate(long, short string) bool {
	parts := func(name string) []string {
		return numerals.FindAllString(fractionOfASecond.ReplaceAllString(name, "$1"), -1)
	}
	a, b := parts(long), parts(short)
	if len(a) > len(b) && (len(a) == 3 || strings.Contains(long, ":")) {
		a = a[:len(b)]
	}
	return slices.EqualFunc(a, b, func(x, y string) bool { return strings.TrimLeft(x, "0") == strings.TrimLeft(y, "0") })
}

// hasParts reports whether a date has all the wanted parts, in any order. A word may be a month in another language.
func hasParts(date, wanted []string) bool {
	spare := slices.Clone(date)
	take := func(fits func(string) bool) bool {
		at := slices.IndexFunc(spare, fits)
		if at >= 0 {
			spare = slices.Delete(spare, at, at+1)
		}
		return at >= 0
	}
	var missing []string
	for _, part := range wanted {
		if !take(func(other string) bool { return other == part }) {
			missing = append(missing, part)
		}
	}
	if len(missing) != 1 {
		return len(missing) == 0
	}
	return isMonth(missing[0]) && take(isWord) || isWord(missing[0]) && take(isMonth)
}

const isoMinute = "2006-01-02T15:04"

// parseMoment reads a date and a time in ISO's form. unit is what its last digit counts.
func parseMoment(name string) (moment time.Time, unit time.Duration, err error) {
	name = strings.TrimSuffix(name, "Z")
	if moment, err := time.Parse(isoMinute, name); err == nil {
		return moment, time.Minute, nil
	}
	_, fraction, _ := strings.Cut(name, ".")
	moment, err = time.Parse("2006-01-02T15:04:05", name) // This takes a fraction too.
	return moment, time.Duration(math.Pow10(9 - len(fraction))), err
}

func isMoment(name string) bool {
	_, _, err := parseMoment(name)
	return err == nil
}

// sameMoment takes two moments, and reports whether they are equal but for rounding.
func sameMoment(a, b string) bool {
	x, xUnit, _ := parseMoment(a)
	y, yUnit, _ := parseMoment(b)
	if xUnit > yUnit {
		return sameMoment(b, a)
	}
	return y.Equal(x.Truncate(yUnit)) || y.Equal(x.Round(yUnit))
}
