package payments

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
)

// paid is the payments that a ledger has accepted.
type paid map[key]int64

func paid500(id string) paid { return paid{{"north.ana", id}: 500} }

func (f *file) markPaid(ledger paid) {
	for i, r := range f.rows {
		_, f.rows[i].paid = ledger[r.key]
	}
}

// asDeposits, asPayouts and asResent return why each command refuses the file.
func (f *file) asDeposits(ledger paid) error {
	f.markPaid(ledger)
	search := f.newSearch(new(Batch))
	for k, amount := range ledger {
		search.compare(payment{k, amount})
	}
	return search.err()
}

func (f *file) asPayouts(ledger paid) error {
	payouts := Payouts{file: *f, market: "north.final"}
	payouts.markPaid(nil)
	var doubts Doubts
	for k, amount := range ledger {
		if place, listed := f.byKey[k]; listed {
			amount = f.rows[place].amount // Another would be refused for that alone.
		}
		if err := payouts.notePayout(&doubts, payment{k, amount}, &pb.Record{Outcome: client.Accepted}); err != nil {
			return err
		}
	}
	return payouts.checkDoubts(&doubts, nil)
}

func (f *file) asResent(ledger paid) error {
	f.markPaid(ledger)
	var lines, unlisted []Line
	for _, r := range f.savedRows() {
		lines = append(lines, Line{Number: r.line, Account: r.account, RequestID: r.requestID, Amount: r.amount, Made: r.paid})
	}
	for k, amount := range ledger {
		if _, listed := f.byKey[k]; !listed {
			unlisted = append(unlisted, Line{Account: k.account, RequestID: k.requestID, Amount: amount})
		}
	}
	var doubts Doubts
	doubts.Compare(lines, unlisted, nil)
	return doubts.Err(f.Others)
}

// fileOf reads lines under their own total.
func fileOf(t *testing.T, lines ...string) *file {
	t.Helper()
	f, err := readEither(textOf(lines), false, Options{Total: totalOf(lines)})
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func textOf(lines []string) string { return Header + "\n" + strings.Join(lines, "\n") }

func totalOf(lines []string) (total int64) {
	for _, line := range lines {
		amount, _ := strconv.ParseInt(line[strings.LastIndex(line, ",")+1:], 10, 64)
		total += amount
	}
	return total
}

// toAna returns the lines that pay north.ana one amount under each of some ids.
func toAna(amount int, ids ...string) (lines []string) {
	for _, id := range ids {
		lines = append(lines, fmt.Sprintf("north.ana,%s,%d", id, amount))
	}
	return lines
}

// refusal returns what a ledger says to a file of such deposits.
func refusal(t *testing.T, ledger paid, amount int, ids ...string) error {
	t.Helper()
	return fileOf(t, toAna(amount, ids...)...).asDeposits(ledger)
}

func TestAPaidLineIsRefusedUnderAnyValue(t *testing.T) {
	forms := map[string][]string{
		"03-04-27": {"04-03-27"}, "3-1-2027": {"03-01-27"}, "2027-03-12": {"20270312"}, "7.12": {"7.1"}, "7.1": {"7.12", "7.10"},
		"123456789012345000":      {"123456789012345678"}, // The saved copy was paid first.
		"2027-03-12T22:05:40":     {"2027-03-12T10:05:40PM", "2027-03-12-2205", "2027-03-12T220540", "2027-03-12-22:06"},
		"2027-01-09T10:20:59.678": {"2027-01-09T10:20:59", "2027-01-09T10:21:00", "2027-01-09T10:20:59.7", "2027-01-09", "20:59.7"},
	}
	maps.Copy(forms, savedAs)
	for was, all := range forms {
		for _, now := range validIDs(all) {
			for _, amount := range []int{500, 550} { // The file may have been opened to correct the amount.
				f := fileOf(t, toAna(amount, "new", now)...)
				for _, err := range []error{f.asDeposits(paid500(was)), f.asResent(paid500(was))} {
					if said := fmt.Sprint(err); !strings.Contains(said, "line 3:") || !strings.Contains(said, "under "+was+",") {
						t.Errorf("%s, as %d under %s, gets %v", was, amount, now, err)
					}
				}
			}
		}
	}
}

func TestAPaidLineIsRefusedAlthoughOnlyAnotherLanguageReadsItsIdAsADate(t *testing.T) {
	for was, now := range map[string]string{"okt-1": "01-okt", "mrt3": "46449", "dez-12": "2027-12-12"} {
		if refusal(t, paid500(was), 500, now) == nil {
			t.Errorf("%s is paid again as %s", was, now)
		}
		if fileOf(t, now+",win,500").asResent(paid{{was, "win"}: 500}) == nil {
			t.Errorf("what %s won is paid again to %s", was, now)
		}
	}
}

// A month with its year is saved as okt-27, and where points group thousands, 1.234 is saved as 1234.
func TestAPaidLineIsRefusedAsAnotherLanguageSavesIt(t *testing.T) {
	for was, now := range map[string]string{
		"mei-2027": "mei-27", "okt27": "okt-27", "Mrt-27": "mrt-27", "maart.2027": "mrt-27", "janvier-2027": "janv.-27", "2027-okt": "okt-27",
		"1.234": "1234", "2027.001": "2027001",
	} {
		for _, amount := range []int{500, 550} {
			f := fileOf(t, toAna(amount, now)...)
			if f.asDeposits(paid500(was)) == nil || f.asResent(paid500(was)) == nil {
				t.Errorf("%s is paid again, as %d under %s", was, amount, now)
			}
		}
	}
	for was, now := range map[string]string{"fee-27": "win-27", "win-127": "win-27", "win-26": "win-27", "cash-27": "card-27", "mei-2026": "mei-27", "1.23": "123"} {
		if err := refusal(t, paid500(was), 500, now); err != nil {
			t.Error(err)
		}
	}
}

func TestAMarketsUnlistedPayoutsMustBeVouchedForWhateverTheirNames(t *testing.T) {
	ledger := paid{{"ana", "okt-1"}: 500, {"bo", "win-1"}: 70}
	f := fileOf(t, "ana,okt-27,550", "bo,win-1,70")
	for others, refused := range map[int64]bool{0: true, 499: true, 500: false, 570: true} {
		f.Others = others
		err := f.asPayouts(ledger)
		if said := fmt.Sprint(err); (err != nil) != refused || refused && !(strings.Contains(said, "line 2") && strings.Contains(said, "500 to ana under okt-1")) {
			t.Errorf("--others %d gets %v", others, err)
		}
	}
	for saved, first := range map[string]paid{"42,fee,131": {{"0042", "fee"}: 131}, "7,win,2500": {{"007", "win"}: 2500}} {
		if fileOf(t, saved).asPayouts(first) == nil {
			t.Errorf("%s is paid again", saved)
		}
	}
	if err := fileOf(t, "bo,win-1,70").asPayouts(ledger); err != nil {
		t.Errorf("a file with nothing left to pay gets %v", err)
	}
}

var advisedOthers = regexp.MustCompile(`give --others (\d+)$`)

func TestOneOthersHoldsThroughAnInterruptionAndForNoOtherFile(t *testing.T) {
	for name, judge := range map[string]func(*file, paid) error{"deposits": (*file).asDeposits, "payouts": (*file).asPayouts, "resend": (*file).asResent} {
		ledger := paid{{"north.ana", "2027-03-11"}: 30, {"north.bo", "2027-03-11"}: 400}
		f := fileOf(t, "north.ana,2027-03-12,30", "north.bo,2027-03-12,400", "north.cy,2027-03-12,5")
		if advice := advisedOthers.FindStringSubmatch(fmt.Sprint(judge(f, ledger))); advice == nil || advice[1] != "430" {
			t.Fatalf("%s: the refusal advises %q", name, advice)
		}
		f.Others = 430
		if judge(f, nil) == nil {
			t.Errorf("%s: --others passes although there are none", name)
		}
		for _, r := range f.rows {
			if err := judge(f, ledger); err != nil {
				t.Errorf("%s: after %v: %v", name, ledger, err)
			}
			ledger[r.key] = r.amount
		}
		saved := fileOf(t, "north.ana,12-Mar,30", "north.bo,12-Mar,400", "north.cy,12-Mar,5")
		if saved.Others = 430; judge(saved, ledger) == nil {
			t.Errorf("%s: the saved copy is paid under the original's --others", name)
		}
	}
}

func TestARefusalNamesTheNewLinesFirstAndCountsTheRest(t *testing.T) {
	ledger := paid{}
	var lines []string
	for n := range 50 {
		account := fmt.Sprint("north.c", n)
		lines, ledger[key{account, "3-11"}] = append(lines, account+",3-12,5"), 5
		if n < 49 {
			ledger[key{account, "3-12"}] = 5
		}
	}
	said := fmt.Sprint(fileOf(t, lines...).asDeposits(ledger))
	if rows := strings.Split(said, "\n"); len(rows) != maxNamed+3 || !strings.HasPrefix(rows[1], "line 51:") || rows[maxNamed+1] != "and 30 more" || !strings.HasSuffix(said, " 250") {
		t.Error(said)
	}
}

func TestARequestWithNoAmountCountsAsOne(t *testing.T) {
	var doubts Doubts
	doubts.Compare([]Line{{Number: 2, Account: "north.bo", RequestID: "7"}}, []Line{{Account: "north.bo", RequestID: "007"}, {Account: "north.bo", RequestID: "inquiry"}}, nil)
	if doubts.Err(0) == nil || doubts.Err(1) != nil {
		t.Errorf("got %v and %v", doubts.Err(0), doubts.Err(1))
	}
}

func TestAFileWhoseLongIdsAreAllRoundedIsRefused(t *testing.T) {
	const rounded = "123456789012345000"
	f := fileOf(t, toAna(500, "7", rounded, "223456789012346000")...)
	for _, err := range []error{f.asDeposits(nil), f.asPayouts(nil)} {
		if !strings.Contains(fmt.Sprint(err), "\nline 3:") {
			t.Errorf("got %v, want line 3 refused", err)
		}
	}
	f.Others = 1000
	for why, err := range map[string]error{
		"it is vouched for":   cmp.Or(f.asDeposits(nil), f.asPayouts(paid500(rounded))),
		"it is paid":          refusal(t, paid500(rounded), 500, "7", rounded),
		"another id is whole": refusal(t, nil, 500, rounded, "223456789012345678"),
		"no id is long":       refusal(t, nil, 500, "123456789012000", "12345e78"),
	} {
		if err != nil {
			t.Errorf("refused although %s: %v", why, err)
		}
	}
}

func TestAnotherMarketIsRefusedWhateverItsColumnIsCalled(t *testing.T) {
	for columns, cells := range map[string]string{"market_id": "", "Market ID": "", "marketId": "", "market,market_id": "north.final,"} {
		for market, refused := range map[string]bool{"north.final": false, "south.other": true} {
			if _, err := readEither(columns+","+Header+"\n"+cells+market+",ana,w,5\n", false, Options{Total: 5}); (err != nil) != refused {
				t.Errorf("%s under %s: got %v", market, columns, err)
			}
		}
	}
}

func TestASecondPaymentOfTheSameAmountIsMade(t *testing.T) {
	for was, now := range map[string]string{
		"win-11": "win-12", "1001": "1000", "123456789012345678": "123456789012345679", "1799494000101": "1799494000137",
		"884120": "bonus-12", "17": "win-17", "2027-03-12": "day-2027-03-13", "2027-03-17": "win-18", "3-9": "card",
	} {
		if err := refusal(t, paid500(was), 500, now); err != nil {
			t.Error(err)
		}
	}
	if err := refusal(t, paid500("opening"), 550, "1001"); err != nil {
		t.Error(err)
	}
	for was, now := range map[key]string{{"41", "win"}: "42,win,500", {"0042", "fee"}: "42,win,500", {"house", "win"}: "42,win,550"} {
		if err := fileOf(t, now).asResent(paid{was: 500}); err != nil {
			t.Error(err)
		}
	}
}

// validIDs leaves out the forms that are refused as they are read.
func validIDs(forms []string) []string {
	return slices.DeleteFunc(slices.Clone(forms), func(form string) bool { return strings.Contains(form, "+") })
}

func TestAnAccountIsHeldAgainstTheBettors(t *testing.T) {
	refused := func(account string, bettors ...string) bool {
		var doubts Doubts
		all := map[string]bool{}
		for _, bettor := range bettors {
			all[bettor] = true
		}
		doubts.Compare([]Line{{Account: account, RequestID: "win", Amount: 5}}, nil, all)
		return doubts.Err(0) != nil
	}
	if refused("7", "007", "7") || refused("9000", "41", "ana") || refused("house", "3-12") {
		t.Error("an account is taken for another")
	}
	for was, forms := range savedAs {
		for _, now := range validIDs(forms) {
			if !refused(now, was) {
				t.Errorf("%s is paid what %s won", now, was)
			}
		}
	}
}

func TestALastNameWithNoLineEndIsRefused(t *testing.T) {
	const start = "account,amount,request_id\nana,5,win-10\nbo,5,win-11\ncy,5,"
	for last, refused := range map[string]bool{"win-1": true, "wi": true, "win-12": true, "win-1\n": false, `"win-1"`: false} {
		if _, err := readEither(start+last, false, Options{Total: 15}); (err != nil) != refused {
			t.Errorf("%q: got %v", last, err)
		}
	}
}

func TestCheckingAHalfPaidFileTakesWorkInProportionToItsLength(t *testing.T) {
	// Allocations stand for time, since they do not depend on how busy the machine is.
	work := func(half int) float64 {
		var lines []string
		ledger := paid{}
		for n := range int64(half) {
			id, moment := fmt.Sprint(100_000+n), time.Unix(1_800_000_000+97*n, 0).UTC().Format("2006-01-02T15:04:05")
			ledger[key{"north.ana", id}], ledger[key{"north.ana", fmt.Sprint("card-", n)}] = 1+n, 90_000+n
			lines = append(lines, fmt.Sprintf("north.ana,%s,%d", id, 1+n), fmt.Sprintf("north.ana,%s,%d", moment, 50_000+n))
		}
		return testing.AllocsPerRun(1, func() {
			if err := fileOf(t, lines...).asDeposits(ledger); err != nil {
				t.Fatal(err)
			}
		})
	}
	if growth := work(100) / work(25); growth > 6 {
		t.Errorf("four times the lines take %.1f times the work", growth)
	}
}
