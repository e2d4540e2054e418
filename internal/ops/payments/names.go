package payments

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A spreadsheet takes a name such as 007 or 3-12 for a value, and saves it as 7 or 12-Mar, which is another key. So a file may have
// only text and whole numbers, which a spreadsheet leaves alone. Any other name needs the mark, and is then text too. A file and
// its saved copy therefore have the same keys, or one of them is refused (journal/names-in-files.md).

// verbatim is the mark: #007 stands for 007. No valid name has that character.
const verbatim = "#"

const (
	// months are as spreadsheets abbreviate them in the Latin alphabet. They take any longer beginning of a full name too.
	months = ` jan feb mar apr may jun jul aug sep oct nov dec mrt mei okt mrz mai dez maj des ene abr ago dic fev set out gen mag giu lug ott
		sty lut kwi cze lip sie wrz paz lis gru led bre dub kve cvn cvc srp pro oca nis haz tem eyl eki kas ara ian iun iul noi agu ags mac ogos dis `
	fullMonths = `january february march april august september october november december june july januari februari maart juni juli augustus
		augusti oktober dezember desember marts mars janvier fevrier avril juin juillet aout septembre octobre novembre decembre enero febrero marzo abril
		mayo junio julio agosto septiembre octubre noviembre diciembre gennaio febbraio aprile maggio giugno luglio settembre ottobre dicembre janeiro
		fevereiro marco maio junho julho setembro outubro novembro dezembro tammi helmi maalis huhti touko elokuu syys loka marras joulu
		stycznia lutego marca kwietnia maja czerwca lipca sierpnia listopada grudnia`
	truths = `true|false|waar|onwaar|wahr|falsch|vrai|faux|verdadero|verdadeiro|vero|falso|sant|sann|usann|sand|falskt?|tosi|prawda|(ne)?pravda|igaz|hamis`
	// weekdays may begin or end a date, cut to two letters or more.
	weekdays = `monday tuesday wednesday thursday friday saturday sunday maandag dinsdag woensdag donderdag vrijdag zaterdag zondag montag dienstag
		mittwoch donnerstag freitag samstag sonntag mandag tirsdag tisdag onsdag torsdag fredag lundi mardi mercredi jeudi vendredi samedi dimanche lunes
		martes miercoles jueves viernes sabado domingo lunedi martedi mercoledi giovedi venerdi sabato domenica segunda terca quarta quinta sexta luni marti
		miercuri joi vineri duminica maanantai tiistai keskiviikko torstai perjantai lauantai sunnuntai poniedzialek wtorek czwartek pt sobota niedziela st
		nedele pazartesi pzt persembe cumartesi cmt senin selasa rabu kamis jumat sabtu minggu isnin khamis ahad utery ctvrtek utorok lordag sondag`
)

var (
	// neverValue is the shapes with a digit that are text although no word in them says so: a UUID, and groups too long to be a day or a month.
	neverValue = regexp.MustCompile(`^([\da-f]{8}(-[\da-f]{4}){3}-[\da-f]{12}|\d{3,}(-\d{3,})+)$|_`)
	// wordyValue is the values with other words than months and marks: 4e2, the formula -A1, the sum of money RM1.50, and truth values.
	wordyValue = regexp.MustCompile(`^(-?[\d.]+e-?[\d.]+-?|([-:.]+[a-z]{0,3}\d+)+|[a-z]{1,3}\.?\d+\.\d\d|` + truths + `)$`)
	// withClock has a time of day, where the letters t, z, a and p are no words. In 64829a55 they are.
	withClock = regexp.MustCompile(`:\d|^\d{1,4}[-.]\w+[-.]\d{1,4}t\d|^\d{6,8}t\d{4,6}z?$`)
	// withDay has a date in digits, beside which a weekday is no word, as in fri2027-03-12.
	withDay = regexp.MustCompile(`(^|\D)\d{1,6}[-.]\d{1,2}[-.]`)
	// beyondYears has more digits than a spreadsheet takes for a year, so a month's name in it is only a word, as in SET-00012345.
	beyondYears = regexp.MustCompile(`\d{7}`)
	// priced is text, unless its letters are the spreadsheet's own currency, as RM is in Malaysia.
	priced = regexp.MustCompile(`^(?:[A-Za-z]{1,3}\.?(\d+)|(\d+)[A-Za-z]{1,3})$`)
	// compactTime is the whole numbers that a format can make of a date or a time: 2205, 46458, 20270312 or 20270312220540.
	compactTime = regexp.MustCompile(`^([1-9]\d{3,7}|[1-3]\d{9,13})$`)

	isMonth, isWeekday = beginnings(months+fullMonths, 3), beginnings(weekdays, 2)
)

func beginnings(words string, shortest int) map[string]bool {
	all := map[string]bool{}
	for _, word := range strings.Fields(words) {
		for end := shortest; end <= len(word); end++ {
			all[word[:end]] = true
		}
	}
	return all
}

func isDigits(name string) bool { return name != "" && strings.Trim(name, "0123456789") == "" }

// isValue reports whether a spreadsheet could read a name as a number, a date, a time or a truth value.
// A name with a digit is one, whatever its form, unless it has a shape or a word that no value has.
func isValue(name string) bool {
	if name = strings.ToLower(name); isDigits(name) || wordyValue.MatchString(name) {
		return true
	}
	hasMonth, hasWeekday := false, false
	for word := range strings.FieldsFuncSeq(name, func(r rune) bool { return r < 'a' || r > 'z' }) {
		ofTime := word == "am" || word == "pm" || slices.Contains([]string{"t", "z", "a", "p"}, word) && withClock.MatchString(name)
		switch {
		case isMonth[word] && !beyondYears.MatchString(name):
			hasMonth = true
		case isWeekday[word], len(word) > 2 && (word[:2] == "am" || word[:2] == "pm") && isWeekday[word[2:]]:
			hasWeekday = true
		case ofTime && (name[0] <= '9' || withDay.MatchString(name) && withClock.MatchString(name)):
		default:
			return false
		}
	}
	if hasWeekday && !hasMonth && !withDay.MatchString(name) {
		return false
	}
	return strings.ContainsAny(name, "0123456789") && !neverValue.MatchString(name)
}

func isWholeNumber(name string) bool { return isDigits(name) && (name[0] != '0' || name == "0") }

const (
	exactDigits = 11 // A longer number is saved as 1.23457E+11, which is no valid name, but may be given its digits back.
	shortDigits = 6  // It then has so many,
	shownDigits = 15 // and no format shows more than these. The rest are zeros.
)

// Names reads the names in one file. The zero value is ready for use.
//
// One true long number in ten ends in a zero, as a rounded one does. But a spreadsheet rounds a whole column, so that is judged as one.
type Names struct {
	rounded map[longColumn]int // The first line of each column that looks rounded, or 0 once a number there does not.
}

type longColumn struct {
	name string
	kept int // So many of its digits would have been left.
}

// Read returns the name that a cell stands for.
func (n *Names) Read(line int, column, cell string) (string, error) {
	if name, marked := strings.CutPrefix(cell, verbatim); marked {
		return name, nil
	} else if !isWholeNumber(cell) && isValue(cell) {
		return "", fmt.Errorf("its %s %s reads as a number, a date or a truth value, and a spreadsheet saves those under other spellings, which would be paid again: %s", column, cell, cure(column))
	} else if !isDigits(cell) || len(cell) <= exactDigits {
		return cell, nil
	}
	c := longColumn{column, shortDigits}
	if len(cell) > shownDigits {
		c.kept = shownDigits
	}
	if n.rounded == nil {
		n.rounded = map[longColumn]int{}
	}
	if len(strings.TrimRight(cell, "0")) > c.kept {
		n.rounded[c] = 0
	} else if _, seen := n.rounded[c]; !seen {
		n.rounded[c] = line
	}
	return cell, nil
}

// Err is for the end of the file.
func (n *Names) Err() error {
	for _, c := range slices.SortedFunc(maps.Keys(n.rounded), func(a, b longColumn) int { return n.rounded[a] - n.rounded[b] }) {
		if line := n.rounded[c]; line != 0 {
			return fmt.Errorf("line %d: its %s has only zeros after %d digits, like every one that long, so a spreadsheet may have rounded them: %s", line, c.name, c.kept, cure(c.name))
		}
	}
	return nil
}

func cure(column string) string {
	return "take the file as its maker wrote it, never a saved copy, and put " + verbatim + " before each " + column + ". That keeps the spelling, and is no part of the name"
}

const (
	// anyDay stands for the number that a date becomes if its cell is given another format, as 3-12 becomes 46458 or 20270312.
	anyDay = "?"
	// akin stands for every date, or with a whole number for the fractions near it. Somebody may have put the mark on a saved copy.
	akin = "~"
)

// asItIs returns a name, and what else would stand for it in the result of savedAs.
func asItIs(name string) []string {
	if compactTime.MatchString(name) {
		return []string{name, anyDay}
	} else if !isWholeNumber(name) && isValue(name) {
		return savedAs(name)[:2]
	}
	return []string{name}
}

// savedAs returns a name, and then what a spreadsheet may make of it.
func savedAs(name string) []string {
	forms, whole := []string{name}, cmp.Or(strings.TrimLeft(name, "0"), "0")
	if !isValue(name) {
		if sum := priced.FindStringSubmatch(name); sum != nil {
			return append(forms, cmp.Or(strings.TrimLeft(sum[1]+sum[2], "0"), "0"))
		}
		return forms
	} else if value, err := strconv.ParseFloat(name, 64); err != nil {
		return append(forms, akin, anyDay, "0", "1") // A truth value or a time of day is one of the last two.
	} else if !isDigits(name) {
		whole = strconv.FormatFloat(value, 'f', 0, 64)
	}
	forms = append(forms, akin+whole, whole, strings.ReplaceAll(name, ".", "")) // In places, points group thousands.
	for _, keep := range []int{3, shortDigits, shownDigits} {
		if len(whole) > max(keep, exactDigits) {
			head, _ := strconv.ParseUint(whole[:keep], 10, 64)
			zeros := strings.Repeat("0", len(whole)-keep)
			if forms = append(forms, whole[:keep]+zeros); whole[keep] >= '5' {
				forms = append(forms, fmt.Sprint(head+1)+zeros)
			}
		}
	}
	return forms
}
