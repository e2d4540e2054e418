package payments

import (
	"maps"
	"slices"
	"strings"
	"time"
)

// nameIndex finds the lines whose name may have the same value as another name, so that a long file is not compared pair by pair.
type nameIndex struct {
	byText   map[string][]int
	byNumber map[number][]int
	byDate   map[string][]int            // By all the parts of a date.
	byPart   map[string]map[string][]int // By each part of a date, and then by pattern.
	byForm   map[string][]int
	byPieces map[string][]int
}

// places is several lists of places in a file's rows. One may be in more than one list.
type places [][]int

func (p places) count() (n int) {
	for _, list := range p {
		n += len(list)
	}
	return n
}

func fewest(all ...places) places {
	return slices.MinFunc(all, func(a, b places) int { return a.count() - b.count() })
}

func newNameIndex() nameIndex {
	return nameIndex{map[string][]int{}, map[number][]int{}, map[string][]int{}, map[string]map[string][]int{}, map[string][]int{}, map[string][]int{}}
}

func (x nameIndex) add(name string, place int) {
	form, pieces := formOf(name), piecesOf(name)
	x.byForm[form], x.byPieces[pieces] = append(x.byForm[form], place), append(x.byPieces[pieces], place)
	if n, numbered := parseNumber(asNumeral(name)); numbered {
		x.byNumber[n] = append(x.byNumber[n], place)
	} else {
		x.byText[name] = append(x.byText[name], place)
	}
	parts := partsIfDate(name)
	if parts == nil {
		return
	}
	date := strings.Join(parts, " ")
	x.byDate[date] = append(x.byDate[date], place)
	for _, part := range parts {
		if x.byPart[part] == nil {
			x.byPart[part] = map[string][]int{}
		}
		x.byPart[part][form] = append(x.byPart[part][form], place)
	}
}

// like returns at least the places of every name for which sameValue(was, name) holds.
func (x nameIndex) like(was string) places {
	found := places{x.byText[was]}
	if n, numbered := parseNumber(asNumeral(was)); numbered {
		for _, rounded := range n.roundings() {
			found = append(found, x.byNumber[rounded])
		}
	}
	if fraction := grouped(was); fraction != was {
		n, _ := parseNumber(fraction)
		found = append(found, x.byNumber[n])
	}
	parts := partsIfDate(was)
	found = append(found, x.byDate[strings.Join(parts, " ")])
	if moment, _, err := parseMoment(was); err == nil {
		for _, rounded := range []string{moment.Round(time.Second).Format(time.DateTime), moment.Round(time.Minute).Format(isoMinute), moment.Format(isoMinute)} {
			found = append(found, x.byDate[strings.Join(partsIfDate(rounded), " ")])
		}
	}
	for _, part := range parts {
		others := maps.Clone(x.byPart[part])
		delete(others, formOf(was)) // Those are in byDate if they are the same, and may be very many.
		found = slices.AppendSeq(found, maps.Values(others))
	}
	return found
}

// reformatted returns the places of every name for which mayBeReformatted(was, name) holds.
func (x nameIndex) reformatted(was string) places {
	found, own := places{x.byPieces[piecesOf(was)]}, formOf(was)
	for form, list := range x.byForm {
		if form != own {
			found = append(found, list)
		}
	}
	return found
}

// mayBeReformatted reports whether two names differ in form, or only in the order of their parts. Any others can be compared by value.
func mayBeReformatted(a, b string) bool { return formOf(a) != formOf(b) || piecesOf(a) == piecesOf(b) }

func piecesOf(name string) string {
	return strings.Join(slices.Sorted(slices.Values(dateParts(name))), " ")
}

// formOf is pattern, but is the same for all numbers, and for ISO times with and without a fraction of a second.
func formOf(name string) string {
	switch {
	case isNumber(name):
		return "number"
	case isMoment(name):
		return "ISO"
	}
	return pattern(name)
}
