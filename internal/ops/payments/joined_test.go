package payments

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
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

func judge(t *testing.T, lines []string, ledger map[key]int64, options Options) error {
	t.Helper()
	f, err := readEither(Header+"\n"+strings.Join(lines, "\n")+"\n", true, options)
	if err != nil {
		t.Fatal(err)
	}
	return f.against(ledger)
}

func TestAFileJoinedToItsReformattedCopyPaysNothing(t *testing.T) {
	for seed := range uint64(600) {
		dice := rand.New(rand.NewPCG(seed, 1))
		var original, copied []string
		paid := map[key]int64{}
		for n := range 2 + dice.IntN(5) {
			account, amount := fmt.Sprint("north.c", n), 1+dice.Int64N(3)
			was, now := reformatted(dice, seed)
			paid[key{account, was}] = amount
			original, copied = append(original, fmt.Sprint(account, ",", was, ",", amount)), append(copied, fmt.Sprint(account, ",", now, ",", amount))
		}
		if err := judge(t, original, nil, Options{}); err != nil {
			t.Fatalf("seed %d: the original %q gets %v", seed, original, err)
		}
		joined := slices.Concat(original, copied)
		files := [][]string{joined, slices.Concat(copied, original), slices.Sorted(slices.Values(joined))}
		if isNumber := seed%3 < 2; isNumber {
			files = append(files, joined[:len(original)+1])
		}
		for _, lines := range files {
			for _, ledger := range []map[key]int64{nil, paid} {
				if err := judge(t, lines, ledger, Options{}); !namesALine.MatchString(fmt.Sprint(err)) {
					t.Fatalf("seed %d: %q after %v gets %v", seed, lines, ledger, err)
				}
			}
			if err := judge(t, lines, paid, Options{AllowLookalikes: true}); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
		}
	}
}

func TestOneRoundedLineBesideItsOriginalIsRefused(t *testing.T) {
	for why, err := range map[string]error{
		"it comes second":       refusal(t, nil, Options{}, 500, "7.12", "7.1"),
		"the original is paid":  refusal(t, paid500("7.12"), Options{}, 500, "7.1", "7.12"),
		"it is paid":            refusal(t, paid500("7.1"), Options{}, 500, "7.1", "7.12"),
		"it has the same value": refusal(t, nil, Options{}, 500, "7.1", "7.10"),
	} {
		if err == nil {
			t.Errorf("paid although %s", why)
		}
	}
}

func TestANumberedBatchIsPaidInAnyOrderAndAfterAnyInterruption(t *testing.T) {
	for seed := range uint64(100) {
		dice := rand.New(rand.NewPCG(seed, 2))
		format := oneOf(dice, "7.%d", "2027.%d", "1000000000%02d", "2027010900%02d", "2027-01-09-%d", "2027-01-09T10:15:20.%03dZ")
		var ids []string
		paid := map[key]int64{}
		for _, n := range dice.Perm(2 + dice.IntN(40)) {
			if ids = append(ids, fmt.Sprintf(format, n+1)); dice.IntN(3) == 0 {
				paid[key{"north.ana", ids[len(ids)-1]}] = 500
			}
		}
		if err := refusal(t, paid, Options{}, 500, ids...); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestTimesAreToldApartWithOrWithoutAFractionOfASecond(t *testing.T) {
	times := []string{"2027-01-09T10:15:20Z", "2027-01-09T10:20:15.345Z", "2027-01-09T10:20:15.678Z", "2027-01-09T10:20:16.5Z"}
	for _, was := range times {
		for _, now := range times {
			if err := refusal(t, paid500(was), Options{}, 500, now); err != nil {
				t.Error(err)
			}
		}
	}
	for _, now := range []string{"2027-01-09T10:20:59", "2027-01-09T10:21:00", "2027-01-09T10:20:59.7", "2027-01-09", "20:59.7"} {
		const was = "2027-01-09T10:20:59.678"
		if refusal(t, paid500(was), Options{}, 500, now) == nil || refusal(t, nil, Options{}, 500, was, now) == nil {
			t.Errorf("it is paid again as %s", now)
		}
	}
}

func TestACopyOfAPaidLineIsRefusedWhateverElseTheFileHas(t *testing.T) {
	var others []string
	for n := range 20 {
		others = append(others, fmt.Sprintf("north.new%d,card-%[1]d,7", n), fmt.Sprintf("north.new%d,%[1]d,8", n))
	}
	copies := map[string]string{
		"2027-03-12": "20270312", "2027-03-12T10:00:00": "46458.42", "12001": "12.001", "2027-03-12T10:20:45": "2027-03-12T10:21", "03-04-27": "04-03-27",
	}
	for seed := range uint64(48) {
		was, now := reformatted(rand.New(rand.NewPCG(seed, 3)), seed)
		copies[was] = now
	}
	for was, now := range copies {
		lines := append([]string{"north.ana," + was + ",500", "north.ana," + now + ",500"}, others...)
		if err := judge(t, lines, paid500(was), Options{}); !strings.HasPrefix(fmt.Sprint(err), "line 3:") {
			t.Errorf("%s beside the paid %s gets %v", now, was, err)
		}
	}
	if judge(t, append(others, "north.ana,2027-03-12,500", "north.ana,20270312,500"), nil, Options{}) == nil {
		t.Error("a date is paid with its dashes and without")
	}
}

func TestIdsThatOnlyStandCloseArePaid(t *testing.T) {
	for _, ids := range [][]string{
		{"1", "1.1", "1.2"}, {"1", "1.1", "1.2", "2", "2.1", "2.2", "2.3"}, {"2027-01-09T10:20:58.250Z", "2027-01-09T10:20:59Z"},
	} {
		paid := map[key]int64{}
		for _, id := range ids {
			if err := refusal(t, paid, Options{}, 500, ids...); err != nil {
				t.Errorf("after %v: %v", paid, err)
			}
			paid[key{"north.ana", id}] = 500
		}
	}
	if refusal(t, paid500("1.1"), Options{}, 500, "1", "1.1", "1.2") == nil {
		t.Error("1.1 is paid again as 1")
	}
}
