package payments

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// reformatted returns a request id, and a copy in a format that the seed picks.
func reformatted(dice *rand.Rand, seed uint64) (was, now string) {
	formats := []string{"20060102", "060102", "02012006", "3:04", "2006.002", "1504", "Jan-06", "04:05.0"}
	switch pick := int(seed / 3); seed % 3 {
	case 0:
		n := float64(1000+dice.IntN(90_000)*10+1+dice.IntN(9)) / 1000
		return fmt.Sprintf("%.3f", n), fmt.Sprintf("%.*f", pick%3, n)
	case 1:
		n := 200_000_000_001 + dice.Int64N(1e5)*1e6 + dice.Int64N(400_000)
		return fmt.Sprint(n), fmt.Sprint(n / 1e6 * 1e6) // It was saved with an exponent, and then without.
	default:
		moment := time.Unix(1_800_000_000+dice.Int64N(1e7), 0).UTC()
		return moment.Format("2006-01-02T15:04:05"), moment.Format(formats[pick%len(formats)])
	}
}

// isPaidUnderTheTotalOf reports whether some lines get past the total that was made for others.
func isPaidUnderTheTotalOf(original, lines []string) bool {
	_, err := readEither(textOf(lines), true, Options{Total: totalOf(original)})
	return !namesALine.MatchString(fmt.Sprint(err))
}

func TestAFileJoinedToItsReformattedCopyPaysNothing(t *testing.T) {
	for seed := range uint64(600) {
		dice := rand.New(rand.NewPCG(seed, 1))
		var original, copied []string
		ledger := paid{}
		for n := range 2 + dice.IntN(5) {
			account, amount := fmt.Sprint("north.c", n), 1+dice.Int64N(3)
			was, now := reformatted(dice, seed)
			ledger[key{account, was}] = amount
			original, copied = append(original, fmt.Sprint(account, ",", was, ",", amount)), append(copied, fmt.Sprint(account, ",", now, ",", amount))
		}
		if err := fileOf(t, original...).asDeposits(nil); err != nil {
			t.Fatalf("seed %d: the original %q gets %v", seed, original, err)
		}
		joined := slices.Concat(original, copied)
		for _, lines := range [][]string{joined, slices.Concat(copied, original), slices.Sorted(slices.Values(joined)), joined[:len(original)+1]} {
			if isPaidUnderTheTotalOf(original, lines) {
				t.Fatalf("seed %d: %q is paid", seed, lines)
			}
		}
		// A copy that has taken the place of its original leaves the total as it was.
		mixed := slices.Concat(copied[:1], original[1:])
		if f := fileOf(t, mixed...); f.asDeposits(ledger) == nil || f.asPayouts(ledger) == nil {
			t.Fatalf("seed %d: %q is paid after %v", seed, mixed, ledger)
		}
	}
}

func TestAJoinedCopyOfAPaidTimeIsRefusedAlthoughItKeepsItsDate(t *testing.T) {
	const was = "2027-03-12T22:05:40"
	for _, now := range []string{"2027-03-12T10:05:40PM", "2027-03-12-2205", "2027-03-12T220540", "2027-03-12-22:06"} {
		if isPaidUnderTheTotalOf(toAna(500, was), toAna(500, was, now)) {
			t.Errorf("it is paid again as %s", now)
		}
	}
}

func TestAYearOfDaysIsNotPaidAgainWithDayAndMonthSwapped(t *testing.T) {
	var days, swapped []string
	ledger := paid{}
	for day := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC); day.Year() == 2027; day = day.AddDate(0, 0, 1) {
		days, swapped = append(days, day.Format("02.01.2006")), append(swapped, day.Format("1.2.06"))
		ledger[key{"north.ana", days[len(days)-1]}] = 500
	}
	if isPaidUnderTheTotalOf(toAna(500, days...), toAna(500, slices.Concat(days, swapped)...)) || refusal(t, ledger, 500, swapped...) == nil {
		t.Error("it is paid again")
	}
}

func TestANumberedBatchIsPaidInAnyOrderAndAfterAnyInterruption(t *testing.T) {
	for seed := range uint64(100) {
		dice := rand.New(rand.NewPCG(seed, 2))
		format := oneOf(dice, "7.%d", "2027.%d", "1000000000%02d", "2027010900%02d", "2027-01-09-%d", "2027-01-09T10:15:20.%03dZ")
		var ids []string
		ledger := paid{}
		for _, n := range dice.Perm(2 + dice.IntN(40)) {
			if ids = append(ids, fmt.Sprintf(format, n+1)); dice.IntN(3) == 0 {
				ledger[key{"north.ana", ids[len(ids)-1]}] = 500
			}
		}
		if err := refusal(t, ledger, 500, ids...); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestAnUntouchedFileCanBeFinishedAfterAnyInterruption(t *testing.T) {
	for _, ids := range [][]string{
		{"01.01.2027", "02.01.2027", "01.02.2027", "02.02.2027"},
		{"1", "1.1", "1.2", "2", "2.1", "2.2", "2.3"},
		{"7.1", "7.10", "7.12"},
		{"202701090010", "202701090011"},
		{"1799494000100000000", "1799494000137000001"},
		{"2027-1", "2027-1901"},
		{"2027-01-09", "2027-01-09-2", "2027-01-09_2"},
		{"2027-01-09T10:15:20Z", "2027-01-09T10:20:15.345Z", "2027-01-09T10:20:58.250Z", "2027-01-09T10:20:59Z"},
	} {
		f := fileOf(t, toAna(500, ids...)...)
		for subset := range 1 << len(ids) {
			ledger := paid{}
			for i, id := range ids {
				if subset>>i&1 == 1 {
					ledger[key{"north.ana", id}] = 500
				}
			}
			if err := cmp.Or(f.asDeposits(ledger), f.asPayouts(ledger), f.asResent(ledger)); err != nil {
				t.Errorf("%v after %v: %v", ids, ledger, err)
			}
		}
	}
}
