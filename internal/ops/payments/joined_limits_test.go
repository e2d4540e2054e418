package payments

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

func TestAJoinedCopyOfAPaidTimeIsRefusedAlthoughItKeepsItsDate(t *testing.T) {
	if knownissue.StillFails(t, "a-joined-copy-keeps-its-iso-date", "it is paid again as") {
		return
	}
	const was = "2027-03-12T22:05:40"
	for _, now := range []string{"2027-03-12T10:05:40PM", "2027-03-12-2205", "2027-03-12T220540", "2027-03-12-22:06"} {
		if refusal(t, paid500(was), Options{}, 500, was, now) == nil {
			t.Errorf("it is paid again as %s", now)
		}
	}
}

func TestAFileOfDailyPaymentsCanBeFinishedAfterAnInterruption(t *testing.T) {
	if knownissue.StillFails(t, "a-file-of-dates-cannot-be-finished", "once its first half is paid: .*01.02.2027") {
		return
	}
	ids := []string{"01.01.2027", "02.01.2027", "01.02.2027", "02.02.2027"}
	if err := refusal(t, nil, Options{}, 500, ids...); err != nil {
		t.Fatalf("on its first run: %v", err)
	}
	paid := map[key]int64{{"north.ana", ids[0]}: 500, {"north.ana", ids[1]}: 500}
	if err := refusal(t, paid, Options{}, 500, ids...); err != nil {
		t.Errorf("once its first half is paid: %v", err)
	}
}

func TestCheckingAHalfPaidFileTakesWorkInProportionToItsLength(t *testing.T) {
	if knownissue.StillFails(t, "a-half-paid-file-is-checked-pair-by-pair", "four times the lines take") {
		return
	}
	// Allocations stand for time, since they do not depend on how busy the machine is.
	work := func(half int) float64 {
		var lines []string
		paid := map[key]int64{}
		for n := range int64(half) {
			id, moment := fmt.Sprint(100_000+n), time.Unix(1_800_000_000+97*n, 0).UTC().Format("2006-01-02T15:04:05")
			paid[key{"north.ana", id}] = 1 + n
			lines = append(lines, fmt.Sprintf("north.ana,%s,%d", id, 1+n), fmt.Sprintf("north.ana,%s,%d", moment, 50_000+n))
		}
		return testing.AllocsPerRun(1, func() {
			if err := judge(t, lines, paid, Options{}); err != nil {
				t.Fatal(err)
			}
		})
	}
	if growth := work(100) / work(25); growth > 6 {
		t.Errorf("four times the lines take %.1f times the work", growth)
	}
}
