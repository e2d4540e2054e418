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
	series := s.series(values)
	isCopy := func(r row, original payment) bool {
		lostZeros := r.account == original.account && isNumber(r.requestID) && r.requestID == strings.TrimLeft(original.requestID, "0")
		return lostZeros || r.amount == original.amount && !s.showsTwo(r.key, original.key, series) && r.hasValuesOf(original)
	}
	repeatsPaid := func(r row, p payment) bool {
		return r.mayRepeat(p) && mayBeReformatted(p.requestID, r.requestID) && s.mayBeOne(r.key, p.key, series)
	}
	for _, i := range values {
		p := s.rows[i].payment()
		s.note(p, fewest(s.accounts.like(p.account), s.requestIDs.like(p.requestID)), isCopy)
		if s.rows[i].paid {
			s.note(p, fewest(s.mayPayAlike(p), s.requestIDs.reformatted(p.requestID)), repeatsPaid)
		}
	}
	if s.isCoincidence() {
		clear(s.found)
	} else if len(s.found) == 0 {
		s.noteIfDoubled(values, series)
	}
}

func (r row) payment() payment { return payment{r.key, r.amount} }

// showsTwo reports whether the market or the file proves that two keys are not one.
func (s *repeats) showsTwo(a, b key, series map[string]int) bool {
	twoBettors := a.account != b.account && s.bettors[a.account] && s.bettors[b.account]
	counted := a.requestID != b.requestID && series[a.requestID] != 0 && series[a.requestID] == series[b.requestID]
	outlined := s.heads(a, b, series) || s.heads(b, a, series)
	return twoBettors || counted || outlined || areTwoNumbers(a.account, b.account) || areTwoNumbers(a.requestID, b.requestID)
}

// heads reports whether a line stands once beside a run of its parts, as 1 does beside 1.1 and 1.2. A format would
// have made a 1 of each. But repeated lines may have been deleted since, so that clears no new line beside a paid part.
func (s *repeats) heads(whole, part key, series map[string]int) bool {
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
func (s *repeats) noteIfDoubled(values []int, series map[string]int) {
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
		if len(waiting) == 0 || !s.mayBeOne(s.rows[waiting[0]].key, r.key, series) {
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

func (s *repeats) mayBeOne(a, b key, series map[string]int) bool {
	if isoDate.MatchString(a.requestID) && isoDate.MatchString(b.requestID) {
		return false // Their parts are in one order, so their values have told them apart.
	}
	return (mayBecome(a.requestID, b.requestID) || mayBecome(b.requestID, a.requestID)) && !s.showsTwo(a, b, series)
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
