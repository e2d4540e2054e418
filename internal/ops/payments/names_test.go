package payments

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
)

// spellings has names, and what one spreadsheet or another makes of each.
var spellings = map[string][]string{
	"0042":                        {"42", "42.00"},
	"007.10":                      {"7.1", "07.Okt", "7"},
	"4e2":                         {"400", "4.00E+02"},
	"1.234":                       {"1234"},
	"1799459356.123456":           {"1799459356.12346", "1799459356"},
	"1234567890123456":            {"1234567890123450", "1234567890123460", "1234570000000000", "1.23457E+15"},
	"200000123456":                {"200000000000", "2E+11"},
	"999999999999999999":          {"1000000000000000000", "999999999999999000"},
	"000000000000000000000012345": {"12345"},
	"3-12":                        {"12-Mar", "12-mrt", "2027-03-12", "46458", "03.12.2027", "3-12-27"},
	"2027-03-12-fri":              {"2027-03-12", "46458"},
	"fri2027-03-12":               {"46458"},
	"fri2027-03-12-10:30am":       {"46458"},
	"2027-03-12-10:30amfri":       {"46458"},
	"fri12-mar-2027":              {"46458"},
	"do12.03.":                    {"46458"},
	"lipca-12":                    {"46580"},
	"sept2":                       {"02-Sep", "Sep-02"},
	"okt-1":                       {"01-okt", "okt-27", "46661"},
	"mrt3":                        {"46449"},
	"maart.2027":                  {"mrt-27"},
	"janvier-2027":                {"janv.-27"},
	"2027-okt":                    {"okt-27"},
	"10-2027":                     {"okt-27"},
	"2027-01-09T10:30:00":         {"46396.4375", "46396", "09.01.2027", "2027-01-09T10:30:00AM", "30:00.0", "20270109"},
	"2027-10-12":                  {"okt-27", "12-Oct", "12-okt", "12-10-2027"},
	"9:5":                         {"09:05:00", "0.378472222222222"},
	"12001":                       {"12.001"},
	"-A1":                         {"0"},
	"true":                        {"TRUE", "WAAR", "1"},
	"falsch":                      {"FALSCH", "0"},
}

// marked returns a name as a careful maker writes it.
func marked(name string) string {
	if isValue(name) {
		return verbatim + name
	}
	return name
}

// toAna reads a file that pays one account 500 under each of some ids.
func toAna(ids ...string) (*file, error) {
	return readEither(Header+"\nnorth.ana,"+strings.Join(ids, ",500\nnorth.ana,")+",500\n", true, Options{Total: 500 * int64(len(ids))})
}

func TestNoFileIsReadBothAsItWasWrittenAndAsItWasSaved(t *testing.T) {
	for was, forms := range spellings {
		for _, now := range forms {
			_, original := toAna(was)
			_, saved := toAna(now)
			if original == nil && saved == nil {
				t.Errorf("both %s and %s would be paid", was, now)
			}
		}
	}
}

func TestARefusedNameIsGivenItsLineAndACureThatKeepsItsKey(t *testing.T) {
	for line, name := range map[string]string{"ana,%s,5": "3-12", "%s,win,5": "0042", "bo,%s,5": "1234567890123450"} {
		start := Header + "\ncy,win,5\n"
		_, err := readEither(start+fmt.Sprintf(line, name), false, Options{Total: 10})
		if said := fmt.Sprint(err); !strings.HasPrefix(said, "line 3:") || !strings.Contains(said, "put # before") {
			t.Errorf("%s gets %v", name, err)
		}
		f, err := readEither(start+fmt.Sprintf(line, "#"+name), false, Options{Total: 10})
		if err != nil || f.rows[1].account != name && f.rows[1].requestID != name {
			t.Errorf("#%s is read as %v, %v", name, f.rows, err)
		}
	}
	if _, err := toAna("win-7", "#win-7"); !strings.Contains(fmt.Sprint(err), "of line 2") {
		t.Errorf("a name with and without the mark gets %v", err)
	}
}

// twinsOf returns the doubts about a file of deposits, where the ledger has others of 500.
func twinsOf(f *file, unlisted ...string) (d doubts) {
	all := f.linesInDoubt()
	for _, id := range unlisted {
		all = append(all, Payment{Key: key{"north.ana", id}.in(""), Amount: 500})
	}
	d.noteTwins(all)
	return d
}

func TestOrdinaryReferencesArePaid(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	makers := map[string]func(n int) string{
		"random numbers of 16 digits": func(int) string { return fmt.Sprint(1e15 + dice.Int64N(9e15)) },
		"random numbers of 64 bits":   func(int) string { return fmt.Sprint(dice.Uint64()) },
		"16 digits in a run":          func(n int) string { return fmt.Sprint(4_000_000_000_000_000 + n) },
		"12 digits in a run":          func(n int) string { return fmt.Sprint(100_000_000_000 + n) },
		"UUIDs": func(int) string {
			return fmt.Sprintf("%08x-%04x-4%03x-8%03x-%012x", dice.Uint32(), dice.IntN(1<<16), dice.IntN(1<<12), dice.IntN(1<<12), dice.Int64N(1<<48))
		},
	}
	for _, format := range []string{"%d", "win-%d", "fee-%d", "bet%d", "%d-win", "market-%d", "pi_3N%dxQ", "INV-2027-%06d", "2027-%06d", "day-2027-03-12-%d", "w:%d", "sat-%d", "FR-2027-%d", "r%d"} {
		makers[format] = func(n int) string { return fmt.Sprintf(format, n) }
	}
	for name, idOf := range makers {
		var ids []string
		for n := range 200 {
			ids = append(ids, idOf(n))
		}
		if f, err := toAna(ids...); err != nil {
			t.Errorf("%s: %v", name, err)
		} else if d := twinsOf(f, "card", "884120", "1799494000101"); d.count > 0 {
			t.Errorf("%s: %v", name, &d)
		}
	}
}

// Each pair is one customer's deposits on two days.
func TestReferencesWithAStrayLetterOrMonthArePaid(t *testing.T) {
	for _, ids := range [][2]string{
		{"64829a55", "07609a22"}, {"796A5908", "IUN9NLLH"}, {"SET-00012345", "SET-00098765"}, {"2027-001A", "1234-Z-55"}, {"MAR-12X", "mar-2027-fee"},
	} {
		for i, paid := range ids {
			for _, mark := range []string{"", verbatim} {
				if f, err := toAna(mark + ids[1-i]); err != nil || twinsOf(f, paid).count > 0 {
					t.Errorf("%s is doubted after %s, or gets %v", mark+ids[1-i], paid, err)
				}
			}
		}
	}
}

// A spreadsheet does respell those that are only digits, or digits and an e.
func TestRandomReferencesArePaidUnlessTheyAreNumbersOrDates(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	number := regexp.MustCompile(`(?i)^\d+(e\d+)?$`)
	for _, alphabet := range []string{"0123456789abcdef", "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ"} {
		var refused []string
		for range 10_000 {
			id := make([]byte, 8)
			for i := range id {
				id[i] = alphabet[dice.IntN(len(alphabet))]
			}
			if !number.Match(id) && isValue(string(id)) {
				refused = append(refused, string(id))
			}
		}
		if len(refused) > 10 {
			t.Errorf("these pass for dates: %v", refused)
		}
	}
}

// The true name may have the mark, or have been sent by a program. The number may have been paid first, or be in the same file.
func TestANumberIsHeldAgainstTheNamesThatItMayHaveBeen(t *testing.T) {
	const unrounded = "9876543210987654" // It keeps the column from looking rounded.
	for was, forms := range spellings {
		for _, now := range forms {
			if !isWholeNumber(now) {
				continue
			}
			for _, c := range []struct{ lines, ledger []string }{
				{[]string{now}, []string{was}}, {[]string{marked(was)}, []string{now}}, {[]string{marked(was), now}, nil},
			} {
				f, err := toAna(append(c.lines, unrounded, unrounded[:12])...)
				if err != nil {
					t.Fatal(err)
				}
				if d := twinsOf(f, c.ledger...); d.sum != 500 {
					t.Errorf("%v after %v has the doubts %q", c.lines, c.ledger, &d)
				}
			}
		}
	}
}

func TestAPaidNameIsNotPaidAgainByMarkingItsSavedCopy(t *testing.T) {
	for _, ids := range [][2]string{{"okt-1", "01-okt"}, {"3-12", "2027-03-12"}, {"7.10", "7.1"}, {"0042", "42.00"}, {"12001", "12.001"}, {"true", "WAAR"}} {
		for i, paid := range ids {
			if f, err := toAna(marked(ids[1-i])); err != nil || twinsOf(f, paid).sum != 500 {
				t.Errorf("%s is paid after %s, or gets %v", ids[1-i], paid, err)
			}
		}
	}
	if f, err := toAna("#2027-03-12", "#2027-03-13", "#7.1", "#7.2", "#000124"); err != nil || twinsOf(f, "000123", "9.1").count > 0 {
		t.Errorf("a file of dates and fractions is doubted, or gets %v", err)
	}
}

func TestAnAccountIsHeldAgainstTheBettors(t *testing.T) {
	doubted := func(account string, bettors ...string) bool {
		var d doubts
		all := map[string]bool{}
		for _, bettor := range bettors {
			all[bettor] = true
		}
		d.noteStrangers([]Payment{{Key: key{account, "win"}.in("north.final"), Amount: 5, Line: 2}}, all)
		return d.err(0) != nil
	}
	if doubted("7", "007", "7") || doubted("9000", "41", "ana") || doubted("house", "3-12") {
		t.Error("an account is taken for another")
	}
	for was, forms := range spellings {
		for _, now := range forms {
			if isWholeNumber(now) && !doubted(now, was) {
				t.Errorf("%s is paid what %s won", now, was)
			}
		}
	}
}

func TestARefusalNamesSomePaymentsAndCountsAllEvenWithNoAmount(t *testing.T) {
	var d doubts
	for n := range int64(50) {
		d.add(n, "payment %d", n)
	}
	if rows := strings.Split(fmt.Sprint(d.err(0)), "\n"); len(rows) != maxNamed+3 || rows[maxNamed+1] != "and 30 more" || d.err(1226) != nil {
		t.Error(d.err(1226), rows)
	}
}

// LibreOffice Calc made the first three of these. A currency's letters cannot be told from a reference's, so the ledger must show that one.
func TestAPaidLineIsRefusedUnderAnyValue(t *testing.T) {
	for was, forms := range map[string][]string{
		"1234e005": {"123400000"}, "SEP-10234": {"sep-34", "3044169"}, "RM100": {"100", "RM100.00"},
		"03-04-27": {"04-03-27"}, "3-1-2027": {"03-01-27"}, "2027-03-12": {"20270312"}, "7.12": {"7.1"}, "7.1": {"7.12", "7.10"},
		"2027-03-12T22:05:40":     {"2027-03-12T10:05:40PM", "2027-03-12-2205", "2027-03-12T220540", "2027-03-12-22:06", "20270312220540"},
		"2027-01-09T10:20:59.678": {"2027-01-09T10:20:59", "2027-01-09T10:21:00", "2027-01-09T10:20:59.7", "2027-01-09", "20:59.7"},
	} {
		for _, now := range forms {
			if f, err := toAna(now); err == nil && twinsOf(f, was).sum != 500 {
				t.Errorf("%s is paid again as %s", was, now)
			}
			if f, err := toAna(marked(now)); now != "RM100.00" && (err != nil || twinsOf(f, was).sum != 500) {
				t.Errorf("%s is paid again as %s, or gets %v", was, marked(now), err)
			}
		}
	}
}

func TestNoNameThatCalcRespeltPassesForText(t *testing.T) {
	for _, name := range []string{
		"1234e005", "SEP-10234", "007E000123", "-12e-3", "12e-2027", "3e003-", "sep-32027mon", "SEP-1Di",
		"dec-144-di", "1-sep-00di", "07.sep.di", "feb-528637-dinsdag", "set.00-seg", "SEP-012345", "0000000008am", "000001:000am",
	} {
		if _, err := toAna(name); err == nil {
			t.Errorf("%s is paid", name)
		}
	}
}

func TestAPaidTimeIsRefusedInAnyFormat(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		moment := time.Unix(1_800_000_000+dice.Int64N(1e7), 0).UTC()
		for _, format := range []string{"20060102", "060102", "02012006", "3:04", "2006.002", "1504", "Jan-06", "04:05.0", "200601021504", "1.2.06"} {
			was, now := moment.Format("2006-01-02T15:04:05"), moment.Format(format)
			if f, err := toAna(now); err == nil && twinsOf(f, was).sum != 500 {
				t.Fatalf("%s is paid again as %s", was, now)
			}
		}
	}
}

func TestAnUntouchedFileCanBeFinishedAfterAnyInterruption(t *testing.T) {
	files := [][]string{
		{"01.01.2027", "02.01.2027", "01.02.2027", "02.02.2027"},
		{"1", "1.1", "1.2", "2", "2.1", "2.2", "2.3"},
		{"7.1", "7.10", "7.12"},
		{"202701090010", "202701090011"},
		{"1799494000100000000", "1799494000137000001"},
		{"2027-1", "2027-1901"},
		{"2027-01-09", "2027-01-09-2", "2027-01-09_2"},
		{"2027-01-09T10:15:20Z", "2027-01-09T10:20:15.345Z", "2027-01-09T10:20:58.250Z", "2027-01-09T10:20:59Z"},
	}
	for _, format := range []string{"7.%d", "2027.%d", "1000000000%02d", "2027010900%02d", "2027-01-09-%d", "2027-01-09T10:15:20.%03dZ"} {
		var ids []string
		for n := range 40 {
			ids = append(ids, fmt.Sprintf(format, n+1))
		}
		files = append(files, ids)
	}
	for _, ids := range files {
		f, err := toAna(strings.Fields("#" + strings.Join(ids, " #"))...)
		if err != nil {
			t.Fatal(err)
		}
		lines := slices.Collect(f.lines)
		for subset := range 1 << min(len(ids), 7) {
			h := held{new(Batch), map[client.Key]Payment{}, nil}
			for i, l := range lines {
				if l.Line = 0; subset>>(i%7)&1 == 1 {
					h.add(l)
				}
			}
			var d doubts
			if h.compare(lines, &d); d.count > 0 {
				t.Fatalf("%v after the lines %b: %v", ids, subset, &d)
			}
		}
	}
}

func TestCheckingAHalfPaidFileTakesWorkInProportionToItsLength(t *testing.T) {
	// Allocations stand for time, since they do not depend on how busy the machine is.
	work := func(half int) float64 {
		var ids, unlisted []string
		for n := range int64(half) {
			moment := time.Unix(1_800_000_000+97*n, 0).UTC().Format("2006-01-02T15:04:05")
			ids, unlisted = append(ids, fmt.Sprint(100_000+n), "#"+moment), append(unlisted, fmt.Sprint("card-", n), fmt.Sprint("00", n))
		}
		return testing.AllocsPerRun(1, func() {
			f, err := toAna(ids...)
			if err != nil {
				t.Fatal(err)
			}
			twinsOf(f, unlisted...)
		})
	}
	if growth := work(400) / work(100); growth > 6 {
		t.Errorf("four times the lines take %.1f times the work", growth)
	}
}
