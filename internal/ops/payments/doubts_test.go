package payments

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
)

// isStopped reports whether a file that pays 500 under each id is refused or doubted, once the ledger has other ids.
func isStopped(ids []string, paid ...string) bool {
	f, err := toAna(ids...)
	return err != nil || twinsOf(f, paid...).count > 0
}

func allMarked(ids []string) (cells []string) {
	for _, id := range ids {
		cells = append(cells, verbatim+id)
	}
	return cells
}

func TestAPaidLineIsRefusedAsAnotherLanguageSavesIt(t *testing.T) {
	for was, now := range map[string]string{
		"okt-1": "01-okt", "mrt3": "46449", "dez-12": "2027-12-12", "mei-2027": "mei-27", "okt27": "okt-27", "Mrt-27": "mrt-27",
		"maart.2027": "mrt-27", "janvier-2027": "janv.-27", "2027-okt": "okt-27", "1.234": "1234", "2027.001": "2027001",
	} {
		if !isStopped([]string{now}, was) || !isStopped([]string{verbatim + now}, was) {
			t.Errorf("%s is paid again as %s", was, now)
		}
	}
}

func TestASecondPaymentOfTheSameAmountIsMade(t *testing.T) {
	for was, now := range map[string]string{
		"win-11": "win-12", "1001": "1000", "123456789012345678": "123456789012345679", "1799494000101": "1799494000137",
		"884120": "bonus-12", "17": "win-17", "2027-03-12": "day-2027-03-13", "2027-03-17": "win-18", "3-9": "card", "opening": "1001",
		"fee-27": "win-27", "win-127": "win-27", "cash-27": "card-27",
	} {
		if isStopped([]string{now}, was) {
			t.Errorf("%s is stopped after %s", now, was)
		}
	}
}

func TestAFileWhoseLongIdsAreAllRoundedIsRefused(t *testing.T) {
	const rounded = "123456789012345000"
	if _, err := toAna("7", rounded, "223456789012346000"); !strings.HasPrefix(fmt.Sprint(err), "line 3:") {
		t.Errorf("got %v, want line 3 refused", err)
	}
	for _, ids := range [][]string{{verbatim + rounded}, {rounded, "223456789012345678"}, {"123456789012000"}} {
		if isStopped(ids) {
			t.Errorf("%v are stopped", ids)
		}
	}
}

func TestAYearOfDaysIsNotPaidAgainWithDayAndMonthSwapped(t *testing.T) {
	var days, swapped []string
	for day := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC); day.Year() == 2027; day = day.AddDate(0, 0, 1) {
		days, swapped = append(days, day.Format("02.01.2006")), append(swapped, day.Format("1.2.06"))
	}
	if isStopped(allMarked(days)) || !isStopped(swapped, days...) || !isStopped(allMarked(swapped), days...) {
		t.Error("the year is not paid once")
	}
}

// Even the mark on every id of the copy, which gets it past the rule for names, does not get it past the total.
func TestAFileJoinedToItsReformattedCopyPaysNothing(t *testing.T) {
	formats := []string{"20060102", "060102", "3:04", "Jan-06", "04:05.0", "2006-01-02T03:04:05PM", "2006-01-02-1504", "2006-01-02T150405"}
	for seed := range uint64(200) {
		dice := rand.New(rand.NewPCG(seed, 1))
		var original, copied []string
		for n := range 2 + dice.IntN(5) {
			moment, line := time.Unix(1_800_000_000+dice.Int64N(1e7), 0).UTC(), fmt.Sprintf("north.c%d,#%%s,5\n", n)
			original = append(original, fmt.Sprintf(line, moment.Format("2006-01-02T15:04:05")))
			copied = append(copied, fmt.Sprintf(line, moment.Format(formats[int(seed)%len(formats)])))
		}
		read := func(lines []string) error {
			_, err := readEither(Header+"\n"+strings.Join(lines, ""), true, Options{Total: 5 * int64(len(original))})
			return err
		}
		if err := read(original); err != nil {
			t.Fatalf("seed %d: the original %q gets %v", seed, original, err)
		}
		joined := slices.Concat(original, copied)
		for _, lines := range [][]string{joined, slices.Concat(copied, original), slices.Sorted(slices.Values(joined)), joined[:len(original)+1]} {
			if !strings.HasPrefix(fmt.Sprint(read(lines)), "line ") {
				t.Fatalf("seed %d: %q gets %v", seed, lines, read(lines))
			}
		}
	}
}

func TestAMarketsUnlistedPayoutsMustBeVouchedForWhateverTheirNames(t *testing.T) {
	check := func(lines string, total, others int64) error {
		f, err := ReadPayouts(strings.NewReader(Header+"\n"+lines), "north.final", Options{Total: total, Others: others})
		if err != nil {
			t.Fatal(err)
		}
		var unlisted doubts
		for k, amount := range map[key]int64{{"ana", "first"}: 500, {"bo", "win-1"}: 70} {
			r := &client.Record{Market: f.market, Kind: client.KindPayout, Outcome: client.Accepted, Account: k.account, RequestId: k.requestID, Amount: amount}
			if err := f.noteRecord(&unlisted, record{Record: r}); err != nil {
				t.Fatal(err)
			}
		}
		return f.checkDoubts(&unlisted, nil)
	}
	for others, refused := range map[int64]bool{0: true, 499: true, 500: false, 570: true} {
		err := check("ana,second,550\nbo,win-1,70\n", 620, others)
		if said := fmt.Sprint(err); (err != nil) != refused || refused && !(strings.Contains(said, "line 2") && strings.Contains(said, "500 to ana under first")) {
			t.Errorf("--others %d gets %v", others, err)
		}
	}
	if err := check("bo,win-1,70\n", 70, 0); err != nil {
		t.Errorf("a file with nothing left to pay gets %v", err)
	}
}

func TestEveryRespeltLineOfAPaidFileIsNamed(t *testing.T) {
	originals := slices.Sorted(maps.Keys(spellings))
	for seed := range uint64(300) {
		dice := rand.New(rand.NewPCG(seed, 3))
		var all []Payment
		respelt := map[int]bool{}
		for line := 2; line < 10; line++ {
			account, was := fmt.Sprint("north.c", line), oneOf(dice, originals...)
			now := oneOf(dice, was, oneOf(dice, spellings[was]...))
			if respelt[line] = now != was && isWholeNumber(now); respelt[line] {
				all = append(all, Payment{Key: key{account, was}.in(""), Amount: 500})
				was = now
			}
			all = append(all, Payment{key{account, was}.in(""), 550, line}) // It may have been opened to correct the amounts.
		}
		var d doubts
		d.noteTwins(all)
		for line, want := range respelt {
			if strings.Contains(d.String(), fmt.Sprintf("line %d:", line)) != want {
				t.Fatalf("seed %d: line %d of %v has the doubts %q", seed, line, all, &d)
			}
		}
	}
}
