package payments

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// anyFormat puts a cell's format together from parts, so that the tests meet forms which nobody listed.
func anyFormat(dice *rand.Rand) string {
	date := oneOf(dice, "2006-01-02", "2006-01-02", "2006-1-2", "2006-02-01", "2006.01.02", "20060102", "02.01.2006", "01-02-06", "2-Jan-06")
	if dice.IntN(5) == 0 {
		return date
	}
	return date + oneOf(dice, "T", "-", ".", "") + oneOf(dice, "15:04:05", "15:04", "03:04:05PM", "3:04PM", "1504", "150405", "15.04", "15")
}

func TestACopyThatIsRefusedAloneIsRefusedBesideItsOriginal(t *testing.T) {
	const seeds = 3000
	refused := 0
	for seed := range uint64(seeds) {
		dice := rand.New(rand.NewPCG(seed, 4))
		moment := time.Unix(1_800_000_000+dice.Int64N(3e7), 0).UTC()
		format := oneOf(dice, "2006-01-02T15:04:05", "2006-01-02T15:04:05Z", isoMinute, time.DateOnly, "02.01.2006", "01-02-06")
		was := moment.Format(format)
		moment, _ = time.Parse(format, was)
		now := moment.Round(oneOf(dice, time.Second, time.Minute, time.Hour)).Format(anyFormat(dice))
		if copyRanFirst := dice.IntN(2) == 0; copyRanFirst {
			was, now = now, was
		}
		if refusal(t, paid500(was), Options{}, 500, now) == nil {
			continue
		}
		refused++
		if refusal(t, paid500(was), Options{}, 500, was, now) == nil || refusal(t, paid500(was), Options{}, 500, "a", now, "b", was, "c") == nil {
			t.Fatalf("seed %d: %s is paid again as %s", seed, was, now)
		}
	}
	if refused < seeds*9/10 {
		t.Errorf("only %d of %d copies are refused alone", refused, seeds)
	}
}

func TestTheIndexesLeaveOutNoLineThatMayRepeatAPayment(t *testing.T) {
	for seed := range uint64(12) {
		dice := rand.New(rand.NewPCG(seed, 8))
		ids := []string{"12001", "12.001", "win-7", "win-27", "2027-01-09T10:20:59.96", "2027-01-09T10:21:00.0", "2027-01-09T10:20"}
		if seed == 0 {
			for was, forms := range savedAs {
				ids = append(append(ids, was), validIDs(forms)...)
			}
		}
		moment := time.Unix(1_800_000_000+dice.Int64N(3e7), 0).UTC()
		for range 10 {
			was, now := reformatted(dice, dice.Uint64N(1000))
			ids = append(ids, was, now, moment.Format(anyFormat(dice)))
		}
		text, accounts := Header, [][]string{{"ana"}, {"3-12", "12-Mar", "884120"}, {"007", "7"}}[seed%3]
		for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
			text += "\n" + oneOf(dice, accounts...) + "," + id + ",500"
		}
		f, err := readEither(text, false, Options{})
		if err != nil {
			t.Fatal(err)
		}
		s := f.findRepeats(nil)
		for _, paid := range s.rows {
			for _, p := range []payment{{paid.key, 500}, {paid.key, 550}} {
				suspects := slices.Concat(s.suspects(p)...)
				for i, r := range s.rows {
					if r.key != p.key && !slices.Contains(suspects, i) && r.mayRepeat(p) {
						t.Errorf("seed %d: %s is not held against %d under %s", seed, r.requestID, p.amount, p.requestID)
					}
				}
			}
		}
	}
}

// scheduled returns the ids of regular payments, and each with its first two parts in each other's place, if it can be read so.
func scheduled(dice *rand.Rand) (ids, swapped []string) {
	formats := oneOf(dice, [2]string{"02.01.2006", "01.02.2006"}, [2]string{"01-02-06", "02-01-06"}, [2]string{"2.1.2006", "1.2.2006"})
	next := oneOf(dice, nextWorkingDay, func(day time.Time) time.Time { return day.AddDate(0, 0, 1) }, func(day time.Time) time.Time { return day.AddDate(0, 0, 7) })
	day := time.Date(2027, time.January, dice.IntN(365), 0, 0, 0, 0, time.UTC)
	for range 35 + dice.IntN(100) {
		day = next(day)
		if ids = append(ids, day.Format(formats[0])); day.Day() <= 12 {
			swapped = append(swapped, day.Format(formats[1]))
		}
	}
	return ids, swapped
}

func allPaid(ids []string) map[key]int64 {
	paid := map[key]int64{}
	for _, id := range ids {
		paid[key{"north.ana", id}] = 500
	}
	return paid
}

func TestAScheduleIsFinishedAfterAnyInterruption(t *testing.T) {
	for seed := range uint64(100) {
		dice := rand.New(rand.NewPCG(seed, 5))
		ids, _ := scheduled(dice)
		if seed%4 == 0 {
			ids = nil
			lines := 2 + dice.IntN(10)
			for n := range lines * (2 + dice.IntN(10)) {
				ids = append(ids, fmt.Sprint(1+n/lines, "-", 1+n%lines))
			}
		}
		if dice.IntN(2) == 0 {
			dice.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
		}
		for _, paid := range []int{0, dice.IntN(len(ids)), len(ids) - 1} {
			if err := refusal(t, allPaid(ids[:paid]), Options{}, 500, ids...); err != nil {
				t.Fatalf("seed %d, after %d lines: %v", seed, paid, err)
			}
		}
	}
}

func TestAPaidScheduleJoinedToItsSwappedCopyIsRefused(t *testing.T) {
	for seed := range uint64(200) {
		ids, swapped := scheduled(rand.New(rand.NewPCG(seed, 6)))
		swapped = slices.DeleteFunc(swapped, func(id string) bool { return slices.Contains(ids, id) })
		if len(swapped) > 0 && refusal(t, allPaid(ids), Options{}, 500, slices.Concat(ids, swapped)...) == nil {
			t.Fatalf("seed %d: %q are paid beside %q", seed, swapped, ids)
		}
	}
}

func TestAnyTwoKindsOfIdAreCheckedWithWorkInProportionToTheirNumber(t *testing.T) {
	at := func(start, step int64, format string) func(int64) string {
		return func(n int64) string { return time.Unix(start+step*n, 0).UTC().Format(format) }
	}
	kinds := map[string]func(int64) string{
		"numbers":  func(n int64) string { return fmt.Sprint(100_000 + n) },
		"texts":    func(n int64) string { return fmt.Sprintf("x%x", rand.NewPCG(uint64(n), 7).Uint64()) },
		"times":    at(1_800_000_000, 97, "2006-01-02T15:04:05"),
		"ISO days": at(1_802_000_000, 86_400, time.DateOnly),
		"days":     at(3_800_000_000, 86_400, "02.01.2006"),
	}
	for old, oldID := range kinds {
		for fresh, freshID := range kinds {
			if old == fresh {
				continue
			}
			work := func(half int64) float64 {
				var lines []string
				paid := map[key]int64{}
				for n := range half {
					paid[key{"north.ana", oldID(n)}] = 1 + n
					lines = append(lines, fmt.Sprintf("north.ana,%s,%d", oldID(n), 1+n), fmt.Sprintf("north.ana,%s,%d", freshID(n), 50_000+n))
				}
				return testing.AllocsPerRun(1, func() {
					if err := judge(t, lines, paid, Options{}); err != nil {
						t.Fatal(err)
					}
				})
			}
			if growth := work(100) / work(25); growth > 6 {
				t.Errorf("paid %s and new %s: four times the lines take %.1f times the work", old, fresh, growth)
			}
		}
	}
}
