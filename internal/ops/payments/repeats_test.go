package payments

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
)

// refusal returns what a ledger says to a file that pays north.ana one amount under each of some ids.
func refusal(t *testing.T, ledger map[key]int64, options Options, amount int, ids ...string) error {
	t.Helper()
	text := Header
	for _, id := range ids {
		text += fmt.Sprintf("\nnorth.ana,%s,%d", id, amount)
	}
	f, err := readEither(text, true, options)
	if err != nil {
		t.Fatal(err)
	}
	return f.against(ledger)
}

func paid500(id string) map[key]int64 { return map[key]int64{{"north.ana", id}: 500} }

func TestAFileWhoseLongIdsAreAllRoundedIsRefused(t *testing.T) {
	const rounded = "123456789012345000"
	if err := refusal(t, nil, Options{}, 500, "7", rounded, "223456789012346000"); !strings.HasPrefix(fmt.Sprint(err), "line 3:") {
		t.Errorf("got %v, want line 3 refused", err)
	}
	for why, err := range map[string]error{
		"it is allowed":       refusal(t, nil, Options{AllowLookalikes: true}, 500, rounded),
		"it is paid":          refusal(t, paid500(rounded), Options{}, 500, rounded),
		"another id is whole": refusal(t, nil, Options{}, 500, rounded, "223456789012345678"),
		"no id is long":       refusal(t, nil, Options{}, 500, "123456789012000", "12345e78"),
	} {
		if err != nil {
			t.Errorf("refused although %s: %v", why, err)
		}
	}
}

func TestAnotherMarketIsRefusedWhateverItsColumnIsCalled(t *testing.T) {
	for columns, cells := range map[string]string{"market_id": "", "Market ID": "", "marketId": "", "market,market_id": "north.final,"} {
		for market, refused := range map[string]bool{"north.final": false, "south.other": true} {
			if _, err := readEither(columns+","+Header+"\n"+cells+market+",ana,w,5\n", false, Options{}); (err != nil) != refused {
				t.Errorf("%s under %s: got %v", market, columns, err)
			}
		}
	}
}

func TestOrdinaryIdsAreNotTakenForRepeats(t *testing.T) {
	for was, now := range map[string]string{
		"2027-03-31": "2027-04-01", "2027-03-04": "2027-04-03", "31.03.2027": "01.04.2027", "1234-5678": "2345-6789",
		"884120": "bonus-12", "17": "win-17", "2027-01-09T10:15:00Z": "2027-01-10T11:20:00Z",
	} {
		if err := refusal(t, paid500(was), Options{}, 500, now); err != nil {
			t.Error(err)
		}
	}
	for was, now := range map[string]string{"03-04-27": "04-03-27", "3-1-2027": "03-01-27", "2027-10-12": "okt-27"} {
		if refusal(t, paid500(was), Options{}, 500, now) == nil {
			t.Errorf("%s is paid again as %s", was, now)
		}
	}
}

func TestACorrectedAmountUnderARespeltDateIsRefused(t *testing.T) {
	for was, forms := range map[string][]string{
		"3-12": {"12-Mar", "12-mrt", "2027-03-12", "03.12.2027", "46458"}, "sept2": {"02-Sep"}, "10-2027": {"okt-27"}, "9:5": {"09:05:00"},
	} {
		for _, now := range forms {
			if refusal(t, paid500(was), Options{}, 550, now) == nil {
				t.Errorf("%s is paid again as %s", was, now)
			}
		}
	}
	for was, now := range map[string]string{
		"3-12": "13-Mar", "12": "2027-03-12", "2027-03-17": "win-17", "2027-03-12": "884120", "03.04.2027": "04.03.2027", "9-win": "10-win",
	} {
		if err := refusal(t, paid500(was), Options{}, 550, now); err != nil {
			t.Error(err)
		}
	}
}

func TestASeriesMayGrowADigitOrChangeItsMonth(t *testing.T) {
	for was, now := range map[string]string{"3-9": "3-10", "3-99": "3-100", "9-win": "10-win", "31-Mar": "1-Apr", "9:55": "10:05", "2027-1-10": "2027-10-1"} {
		if err := cmp.Or(refusal(t, paid500(was), Options{}, 500, now), refusal(t, nil, Options{}, 500, was, now)); err != nil {
			t.Error(err)
		}
	}
}

// validIDs leaves out the forms that are refused as they are read.
func validIDs(forms []string) []string {
	return slices.DeleteFunc(slices.Clone(forms), func(form string) bool { return strings.Contains(form, "+") })
}

func TestAFileThatHasALineInTwoSpellingsIsRefused(t *testing.T) {
	for was, forms := range savedAs {
		for _, now := range validIDs(forms) {
			for _, ledger := range []map[key]int64{nil, paid500(was)} {
				if err := refusal(t, ledger, Options{}, 500, was, now); !strings.Contains(fmt.Sprint(err), "line 3:") {
					t.Errorf("%s beside %s, after %v: got %v", now, was, ledger, err)
				}
			}
			if err := refusal(t, nil, Options{AllowLookalikes: true}, 500, was, now); err != nil {
				t.Error(err)
			}
		}
	}
}

func TestAnAccountIsHeldAgainstTheBettors(t *testing.T) {
	win := func(account string) Line { return Line{Account: account, RequestID: "win", Amount: 5} }
	if err := CheckRepeats([]Line{win("007"), win("7")}, nil, map[string]bool{"007": true, "7": true}); err != nil {
		t.Errorf("two bettors are taken for one: %v", err)
	}
	for was, forms := range savedAs {
		for _, now := range validIDs(forms) {
			if CheckRepeats([]Line{win(now)}, nil, map[string]bool{was: true}) == nil {
				t.Errorf("%s is paid what %s won", now, was)
			}
		}
	}
}

func TestACutCopyOfAPaidFilePaysNothingWithoutATotal(t *testing.T) {
	for seed := range uint64(60) {
		s := newSheet(seed, false)
		text := s.text()
		for end := range len(text) {
			f, err := readEither(text[:end], false, Options{})
			if err == nil && f.against(s.want) == nil && !f.last().paid {
				t.Fatalf("seed %d: the last line of %q is paid again", seed, text[:end])
			}
		}
	}
}

func TestALastRequestIdThatStopsShortIsRefused(t *testing.T) {
	const start = "account,amount,request_id\nana,5,win-10\nbo,5,win-11\ncy,5,"
	for last, refused := range map[string]bool{"win-1": true, "wi": true, "win-12": false, "win-1\n": false, `"win-1"`: false, "fee": false} {
		if _, err := readEither(start+last, false, Options{}); (err != nil) != refused {
			t.Errorf("%q: got %v", last, err)
		}
	}
}
