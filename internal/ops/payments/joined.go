package payments

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// A file may have been joined from an original and a copy that a spreadsheet saved. Once the original is paid, it counts as any
// payment in the ledger does. Until then there are two signs: a line that shows the same values as another,
// and, whatever the spellings, a file that lists most of its payments twice.

// findCopies takes the places of the lines that have a name which a spreadsheet may have written.
func (s *repeats) findCopies(values []int) {
	order := numbering{s.series(values), s.schedules(values)}
	isCopy := func(r row, original payment) bool {
		lostZeros := r.account == original.account && isNumber(r.requestID) && r.requestID == strings.TrimLeft(original.requestID, "0")
		return lostZeros || r.amount == original.amount && !s.showsTwo(r.key, original.key, order) && r.hasValuesOf(original)
	}
	repeatsPaid := func(r row, p payment) bool {
		return r.mayRepeat(p) && !s.showsTwo(r.key, p.key, order)
	}
	for _, i := range values {
		p := s.rows[i].payment()
		s.note(p, s.requestIDs.narrow(s.accounts.like(p.account), p.requestID), isCopy)
		if s.rows[i].paid {
			s.note(p, s.suspects(p), repeatsPaid)
		}
	}
	if s.isCoincidence() {
		clear(s.found)
	} else if len(s.found) == 0 {
		s.noteIfDoubled(values, order)
	}
}

func (r row) payment() payment { return payment{r.key, r.amount} }

// numbering is what the whole of a file shows about how its request ids were chosen.
type numbering struct {
	series    map[string]int
	scheduled map[column]bool
}

// counts reports whether the file counts through both of two request ids.
func (n numbering) counts(a, b key) bool {
	if a.requestID == b.requestID {
		return false
	} else if run := n.series[a.requestID]; run != 0 && run == n.series[b.requestID] || numberedWithin(a.requestID, b.requestID) || numberedWithin(b.requestID, a.requestID) {
		return true
	}
	c := columnOf(a)
	return n.scheduled[c] && c == columnOf(b) && !slices.Equal(dateParts(a.requestID), dateParts(b.requestID))
}

// numberedWithin reports whether an id is a count within a year, a month or a day, as 2027-01-09-2 is, and another id is a count within the same, or is that day.
// Neither has a time of day that a spreadsheet could have read.
func numberedWithin(id, other string) bool {
	c, counts := counterOf(id)
	d, _ := counterOf(other)
	return counts && isoDate.MatchString(id) && strings.Trim(id, "0123456789-") == "" && (c.stem == d.stem || c.stem == other+"-" && dayOf(other) == other)
}

// showsTwo reports whether the market or the file proves that two keys are not one.
func (s *repeats) showsTwo(a, b key, order numbering) bool {
	twoBettors := a.account != b.account && s.bettors[a.account] && s.bettors[b.account]
	outlined := s.heads(a, b, order) || s.heads(b, a, order)
	return twoBettors || order.counts(a, b) || outlined || areTwoNumbers(a.account, b.account) || areTwoNumbers(a.requestID, b.requestID)
}

// heads reports whether a line stands once beside a run of its parts, as 1 does beside 1.1 and 1.2. A format would
// have made a 1 of each. But repeated lines may have been deleted since, so that clears no new line beside a paid part.
func (s *repeats) heads(whole, part key, order numbering) bool {
	series := order.series
	run := series[part.requestID]
	if run == 0 || series[whole.requestID] == 0 {
		return false
	}
	hasParts := series[whole.requestID+".1"] == run && series[whole.requestID+".2"] == run
	mayRepeatPart := s.rows[s.byKey[part]].paid && !s.rows[s.byKey[whole]].paid
	return hasParts && !mayRepeatPart
}

// noteIfDoubled pairs each line with the first unpaired one before it that pays its account the same, if either request id may be the other's copy.
// One such pair is usual where ids come from two providers. But not if it is most of the file, and there are more, or the ledger has one of its lines.
func (s *repeats) noteIfDoubled(values []int, order numbering) {
	type transfer struct {
		account string
		amount  int64
	}
	unpaired, suspects := map[transfer][]int{}, map[int]payment{}
	pairs, anyPaid := 0, false
	for _, i := range values {
		r := s.rows[i]
		t := transfer{strings.TrimLeft(r.account, "0"), r.amount}
		waiting := unpaired[t]
		if len(waiting) == 0 || !s.mayBeOne(s.rows[waiting[0]].key, r.key, order) {
			unpaired[t] = append(waiting, i)
			continue
		}
		first := s.rows[waiting[0]]
		suspects[i], suspects[waiting[0]] = first.payment(), r.payment()
		unpaired[t], pairs, anyPaid = waiting[1:], pairs+1, anyPaid || first.paid || r.paid
	}
	if mostLines := 2*pairs > len(s.rows)/2; !mostLines || pairs == 1 && !anyPaid {
		return
	}
	for _, i := range slices.Sorted(maps.Keys(suspects)) {
		if !s.rows[i].paid && len(s.found) <= maxNamed {
			s.found[i] = suspects[i]
		}
	}
}

func (s *repeats) mayBeOne(a, b key, order numbering) bool {
	return (mayBecome(a.requestID, b.requestID) || mayBecome(b.requestID, a.requestID)) && !s.showsTwo(a, b, order)
}

// counter is a request id read as a count, such as line 12 of batch 7 for 7.12.
type counter struct {
	stem  string
	count uint64
}

// counterOf leaves leading zeros in the stem, so no two ids have one counter.
func counterOf(id string) (_ counter, ok bool) {
	digits := strings.TrimLeft(id[len(strings.TrimRight(id, "0123456789")):], "0")
	count, err := strconv.ParseUint(digits, 10, 64)
	return counter{strings.TrimSuffix(id, digits), count}, err == nil
}

func (c counter) compare(d counter) int {
	return cmp.Or(cmp.Compare(len(c.stem), len(d.stem)), cmp.Compare(c.stem, d.stem), cmp.Compare(c.count, d.count))
}

// series numbers, from 1, the runs of request ids through which the file counts with no gap and no repeat.
// A file that has each id from 7.1 to 7.12 once has not made the first of the last: 7.10 and 7.11 would be 7.1 too.
func (s *repeats) series(values []int) map[string]int {
	ids := map[counter][]string{}
	for _, i := range values {
		id := s.rows[i].requestID
		// A longer one may have been rounded up, to the very next number.
		if c, ok := counterOf(id); ok && len(id) <= shownDigits {
			ids[c] = append(ids[c], id)
		}
	}
	series, run := map[string]int{}, 0
	var next counter
	for _, c := range slices.SortedFunc(maps.Keys(ids), counter.compare) {
		if len(ids[c]) > 1 {
			continue
		} else if c != next {
			run++
		}
		series[ids[c][0]], next = run, counter{c.stem, c.count + 1}
	}
	return series
}

// isCoincidence reports whether all that was found is one unpaid pair such as 7.1 and 7.12, in a file whose ids rise from first to last.
// That is how a batch with gaps is numbered.
func (s *repeats) isCoincidence() bool {
	var pair []int
	for i, p := range s.found {
		pair = append(pair, i, s.byKey[p.key])
	}
	if pair = slices.Compact(slices.Sorted(slices.Values(pair))); len(pair) != 2 {
		return false
	}
	count := func(r row) counter {
		c, _ := counterOf(r.requestID)
		return c
	}
	short, long := s.rows[pair[0]], s.rows[pair[1]]
	oneBatch := count(short).stem == count(long).stem && len(long.requestID) <= exactDigits
	onlyPadded := strings.TrimRight(short.requestID, "0") == strings.TrimRight(long.requestID, "0")
	rising := slices.IsSortedFunc(s.rows, func(a, b row) int { return count(a).compare(count(b)) })
	return oneBatch && rising && !onlyPadded && !short.paid && !long.paid
}
