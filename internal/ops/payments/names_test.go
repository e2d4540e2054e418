package payments

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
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
	all, _ := f.linesInDoubt()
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
	for _, format := range []string{"%d", "win-%d", "fee-%d", "bet%d", "%d-win", "market-%d", "pi_3N%dxQ", "INV-2027-%06d", "2027-%06d", "day-2027-03-12-%d", "w:%d", "r%d"} {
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
