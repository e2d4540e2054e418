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
	return nameIndex{map[string][]int{}, map[number][]int{}, map[string][]int{}, map[string]map[string][]int{}}
}

func (x nameIndex) add(name string, place int) {
	if n, numbered := parseNumber(asNumeral(name)); numbered {
		x.byNumber[n] = append(x.byNumber[n], place)
	} else {
		x.byText[name] = append(x.byText[name], place)
	}
	parts := partsIfDate(name)
	if parts == nil {
		return
	}
	date, form := strings.Join(parts, " "), formOf(name)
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
	parts := partsIfDate(was)
	found = append(found, x.byDate[strings.Join(parts, " ")])
	if moment, _, err := parseMoment(was); err == nil {
		rounded := partsIfDate(moment.Round(time.Second).Format(time.DateTime))
		found = append(found, x.byDate[strings.Join(rounded, " ")])
	}
	for _, part := range parts {
		others := maps.Clone(x.byPart[part])
		delete(others, formOf(was)) // Those are in byDate if they are the same, and may be very many.
		found = slices.AppendSeq(found, maps.Values(others))
	}
	return found
}

// formOf is pattern, but is the same for ISO times with and without a fraction of a second.
func formOf(name string) string {
	if isMoment(name) {
		return "ISO"
	}
	return pattern(name)
}
