package payments

import (
	"math/bits"
	"slices"
	"strconv"
	"strings"
	"time"
)

// nameIndex finds the lines whose name may have the same value as another name, so that a long file is not compared pair by pair.
type nameIndex struct {
	byValue, byRounding map[any][]int               // By what valuesOf returns.
	byDate              map[string][]int            // By all the parts of a date.
	byPart              map[string]map[string][]int // By each part of a date, and then by pattern.
	parts               map[int]partSet             // For each place whose name is a date.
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
	return nameIndex{map[any][]int{}, map[any][]int{}, map[string][]int{}, map[string]map[string][]int{}, map[int]partSet{}}
}

// valuesOf returns what a name stands for, which is a number, a moment to the second or else its text, and what that could be rounded to.
func valuesOf(name string) (own any, rounded []any) {
	if n, numbered := parseNumber(asNumeral(name)); numbered {
		for _, shorter := range n.roundings()[1:] {
			rounded = append(rounded, shorter)
		}
		return n, rounded
	} else if moment, _, err := parseMoment(name); err == nil {
		return moment.Unix(), []any{moment.Round(time.Second).Unix(), moment.Round(time.Minute).Unix(), moment.Truncate(time.Minute).Unix()}
	}
	return name, nil
}

func (x nameIndex) add(name string, place int) {
	own, rounded := valuesOf(name)
	x.byValue[own] = append(x.byValue[own], place)
	for _, value := range rounded {
		x.byRounding[value] = append(x.byRounding[value], place)
	}
	parts := partsIfDate(name)
	if parts == nil {
		return
	}
	date, form := strings.Join(parts, " "), formOf(name)
	x.byDate[date], x.parts[place] = append(x.byDate[date], place), partSetOf(parts)
	for _, part := range parts {
		addUnder(x.byPart, part, form, place)
	}
}

// like returns at least the places of every name for which sameValue(was, name) holds, but for those of roundedTo.
func (x nameIndex) like(was string) places { return append(x.equal(was), x.sharingAPart(was)...) }

// equal returns the places of the names that have a name's value or a rounding of it, or its date's parts in the same order.
func (x nameIndex) equal(was string) places {
	own, rounded := valuesOf(was)
	found := places{x.byValue[own], x.byDate[strings.Join(partsIfDate(was), " ")]}
	for _, value := range rounded {
		found = append(found, x.byValue[value])
	}
	if fraction := grouped(was); fraction != was {
		n, _ := parseNumber(fraction)
		found = append(found, x.byValue[n])
	}
	return found
}

// roundedTo returns the places of the names of which one may be a rounding.
func (x nameIndex) roundedTo(name string) places {
	own, _ := valuesOf(name)
	return places{x.byRounding[own]}
}

// sharingAPart returns the places of the dates in other forms that have any part of one.
func (x nameIndex) sharingAPart(was string) (found places) {
	own := formOf(was)
	for _, part := range partsIfDate(was) {
		found = found.withOthers(x.byPart[part], own)
	}
	return found
}

// narrow returns at least those of some places that like must return, and as few others as it cheaply can.
func (x nameIndex) narrow(among places, was string) places {
	equal := x.equal(was)
	if among.count() <= equal.count() {
		return among
	}
	return append(equal, x.withDateOf(was, fewest(among, x.sharingAPart(was))))
}

// withDateOf keeps those of some places whose name may show the same date as one. All the dates of a year share a part, so they may be very many.
func (x nameIndex) withDateOf(was string, candidates places) (kept []int) {
	own := partSetOf(partsIfDate(was))
	for _, list := range candidates {
		for _, place := range list {
			if other, isDate := x.parts[place]; isDate && (own.mayHave(other) || other.mayHave(own)) {
				kept = append(kept, place)
			}
		}
	}
	return kept
}

// partSet is a date's parts, in a form that is quick to compare.
type partSet struct {
	numbers [2]uint64 // A bit for each of 0 to 99.
	hasWord bool
}

func partSetOf(parts []string) (set partSet) {
	for _, part := range parts {
		if n, err := strconv.Atoi("0" + part); err == nil {
			set.numbers[n/64] |= 1 << (n % 64)
		} else {
			set.hasWord = true
		}
	}
	return set
}

// mayHave holds whenever hasParts does.
func (s partSet) mayHave(wanted partSet) bool {
	missing := bits.OnesCount64(wanted.numbers[0]&^s.numbers[0]) + bits.OnesCount64(wanted.numbers[1]&^s.numbers[1])
	return missing == 0 || missing == 1 && s.hasWord
}

// formIndex finds the lines whose name may be another name in a form that does not show its value.
type formIndex struct {
	byPieces map[string][]int
	byForm   map[string][]int
	byDay    map[string]map[string][]int // By dayOf, and then by form.
}

func newFormIndex() *formIndex {
	return &formIndex{map[string][]int{}, map[string][]int{}, map[string]map[string][]int{}}
}

func (x *formIndex) add(name string, place int) {
	pieces := piecesOf(name)
	x.byPieces[pieces] = append(x.byPieces[pieces], place)
	if mayBeSaved(name) {
		form := formOf(name)
		x.byForm[form] = append(x.byForm[form], place)
		addUnder(x.byDay, dayOf(name), form, place)
	}
}

// reformatted returns at least the places of every name for which mayBecome(was, name) holds, and which has another form or the same parts. Any others can be compared by value.
func (x *formIndex) reformatted(was string) places {
	if x == nil {
		return nil
	}
	found := places{x.byPieces[piecesOf(was)]}
	if !isValue(was) {
		return found
	}
	own, day := formOf(was), dayOf(was)
	if day == "" {
		return found.withOthers(x.byForm, own)
	}
	for _, day := range append(daysLike(day), "") {
		found = found.withOthers(x.byDay[day], own)
	}
	return found
}

func addUnder(index map[string]map[string][]int, key, form string, place int) {
	if index[key] == nil {
		index[key] = map[string][]int{}
	}
	index[key][form] = append(index[key][form], place)
}

// withOthers adds the places of every form but one. Names of one form are compared by value, and may be very many.
func (p places) withOthers(byForm map[string][]int, own string) places {
	for form, list := range byForm {
		if form != own {
			p = append(p, list)
		}
	}
	return p
}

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
