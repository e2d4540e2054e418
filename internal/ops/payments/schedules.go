package payments

import (
	"fmt"
	"slices"
	"strconv"
	"time"
)

// 01.02.2027 may be a copy of 02.01.2027, whose day and month have changed places. But a file that goes through its days or its batches
// in even steps has both of its own accord. Copies would have fallen between the steps, or beyond them.

// column names one account's request ids of one form.
type column struct{ account, form string }

func columnOf(k key) column { return column{k.account, formOf(k.requestID)} }

// schedules reports, for each column whose parts could have changed places, whether every id is in step.
func (s *repeats) schedules(values []int) map[column]bool {
	columns := map[column][]string{}
	for _, i := range values {
		if k := s.rows[i].key; isValue(k.requestID) && !isNumber(k.requestID) && !yearFirst.MatchString(k.requestID) {
			c := columnOf(k)
			columns[c] = append(columns[c], k.requestID)
		}
	}
	scheduled := map[column]bool{}
	for c, ids := range columns {
		scheduled[c] = isSchedule(ids)
	}
	return scheduled
}

// fewestSteps is how many ids it takes to show a schedule. Any two are in step, and three often are by chance.
const fewestSteps = 4

func isSchedule(ids []string) bool {
	if len(ids) < fewestSteps {
		return false
	}
	all := make([][]int, len(ids))
	for i, id := range ids {
		for _, part := range slices.DeleteFunc(dateParts(id), isWord) {
			n, err := strconv.Atoi("0" + part)
			if err != nil {
				return false
			}
			all[i] = append(all[i], n)
		}
		if len(all[i]) < 2 {
			return false
		}
	}
	for at := range all[0] {
		if countsBatches(all, at) {
			return true
		}
	}
	return countsDays(all, 0, 1) || countsDays(all, 1, 0)
}

// countsDays reports whether the ids are dates at equal distances, or are working days with none left out.
func countsDays(ids [][]int, day, month int) bool {
	var days []time.Time
	for _, id := range ids {
		year := 1 // Without one, February has 28 days.
		if len(id) > 2 {
			year = id[2]
		}
		date := time.Date(2000+year, time.Month(id[month]), id[day], 0, 0, 0, 0, time.UTC)
		if date.Day() != id[day] || int(date.Month()) != id[month] {
			return false
		}
		days = append(days, date)
	}
	slices.SortFunc(days, time.Time.Compare)
	days = slices.Compact(days) // Further parts tell the payments of one day apart.
	even, working := true, true
	for i := 1; i < len(days); i++ {
		even = even && days[i].Sub(days[i-1]) == days[1].Sub(days[0])
		working = working && days[i].Equal(nextWorkingDay(days[i-1]))
	}
	return len(days) >= fewestSteps && (even || working)
}

func nextWorkingDay(day time.Time) time.Time {
	for {
		if day = day.AddDate(0, 0, 1); day.Weekday() != time.Saturday && day.Weekday() != time.Sunday {
			return day
		}
	}
}

// countsBatches takes the ids that differ only in one part for a batch. It reports whether each counts from 1 with no gap,
// and has an id whose parts no other has, so that it cannot be all copies.
func countsBatches(ids [][]int, at int) bool {
	pieces := func(id []int) string { return fmt.Sprint(slices.Sorted(slices.Values(id))) }
	uses := map[string]int{}
	for _, id := range ids {
		uses[pieces(id)]++
	}
	counts, original := map[string][]int{}, map[string]bool{}
	for _, id := range ids {
		batch := fmt.Sprint(id[:at], id[at+1:])
		counts[batch] = append(counts[batch], id[at])
		original[batch] = original[batch] || uses[pieces(id)] == 1
	}
	for batch, numbers := range counts {
		slices.Sort(numbers)
		for i, n := range numbers {
			if n != i+1 || !original[batch] {
				return false
			}
		}
	}
	return true
}
