package resend

import (
	"slices"
	"strings"
	"testing"
)

const sound = Header + `,bet_request_id,cause,outcome
deposit,,north.ana,card-1,5000,,,accepted
Release,north.final,north.ana,r1,,b1,lapsed,
close,north.final,,full-time,,,,
suspend,north.cup,,rain,,,,
payout,north.final,north.ana,win,1200,,,
withdrawal,,north.ana,bank-1,5600,,,
exclude,,south.bo,self,,,,
freeze,,south.bo,inquiry,,,,
`

func TestAFileHoldsEveryKind(t *testing.T) {
	f, err := Read(strings.NewReader("\ufeff"+strings.ReplaceAll(sound, "\n", "\r\n")), 8)
	if err != nil || f.Lines() != 8 || len(f.byKind) != 8 {
		t.Fatalf("got %v and %v", f.byKind, err)
	}
}

func TestAMistakeNamesItsLine(t *testing.T) {
	for line, want := range map[string]string{
		"bet,north.final,north.ana,b2,5,,,":        "kind",
		"withdrawal,,north.ana,card-1,5,,,":        "the key of line 2",
		"withdrawal,,north.ana,bank-2,,,,":         "amount",
		"withdrawal,,north.ana,bank-2,5.00,,,":     "amount",
		"withdrawal,,north.ana,bank-2,5,,,aborted": "outcome",
		"deposit,,ana,card-2,5,,,":                 "funded account",
		"void,north.oaks,,v1,100,,,":               "a whole market or account",
		"void,north.oaks,,v1,,b1,,":                "a whole market or account",
		"void,north.oaks,,v1,,,void,":              "a whole market or account",
		"freeze,,north.ana,part,100,,,":            "a whole market or account",
		"reversal,north.final,north.ana,u,5,,,":    "the whole payout",
		"reversal,north.final,north.ana,u,,,,":     "payoutRequestId",
		"close,north.oaks,,,,,,":                   "requestId",
		"release,north.final,north.ana,r2,5,b1,,":  "cause",
	} {
		_, err := Read(strings.NewReader(sound+line+"\n"), 9)
		if err == nil || !strings.Contains(err.Error(), "line 10") || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", line, err, want)
		}
	}
}

func TestALimitOrAnEndThatIsInDoubtIsRefused(t *testing.T) {
	const header = Header + ",limit,period,until\n"
	for line, want := range map[string]string{
		"limit,,north.ana,l,0,stake,day,":          "",
		"Limit,,north.ana,l,None,Loss,Month,":      "",
		"exclude,,north.ana,x,,,,2027-09-12":       "",
		"limit,,north.ana,l,,stake,day,":           "none to lift",
		"limit,,north.ana,l,5,stakes,day,":         "deposit, stake or loss",
		"limit,,north.ana,l,5,stake,,":             "day, week or month",
		"deposit,,north.ana,l,5,deposit,day,":      "give the kind limit",
		"freeze,,north.ana,x,,,,2027-09-12":        "only an exclusion",
		"exclude,,north.ana,x,,,,12/09/2027 00:00": "not a time",
	} {
		if _, err := Read(strings.NewReader(header+line+"\n"), 1); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", line, err, want)
		}
	}
}

func TestAFileThatIsCutInsideALineIsRefused(t *testing.T) {
	for header, line := range map[string]string{
		Header:                                  "withdrawal,,north.ana,bank,5000",
		"kind,market,account,amount,request_id": "deposit,,north.ana,5000,card-12",
		"kind,market,account,request_id,bet_request_id,cause,amount": "release,north.final,north.ana,r1,b1,lapsed,30",
	} {
		for kept := 1; kept <= len(line); kept++ {
			if _, err := Read(strings.NewReader(header+"\n"+line[:kept]), 1); err == nil || !strings.Contains(err.Error(), "line 2") {
				t.Errorf("%s: got %v", line[:kept], err)
			}
		}
		for _, end := range []string{"\n", "\r\n", "\r"} {
			if _, err := Read(strings.NewReader(header+end+line+end), 1); err != nil {
				t.Errorf("%q: %v", line+end, err)
			}
		}
	}
}

func TestAFileThatHasLostOrGainedWholeLinesIsRefused(t *testing.T) {
	lines := slices.Collect(strings.Lines(sound))
	for i := 1; i < len(lines); i++ {
		for _, damaged := range [][]string{lines[:i], slices.Concat(lines[:i], lines[i+1:]), slices.Concat(lines, lines[i:i+1])} {
			if _, err := Read(strings.NewReader(strings.Join(damaged, "")), 8); err == nil {
				t.Errorf("this was taken for 8 requests: %q", damaged)
			}
		}
	}
	if _, err := Read(strings.NewReader(sound), 7); err == nil || strings.Contains(err.Error(), "8") {
		t.Errorf("got %v, want a refusal that does not give the count away", err)
	}
}

// Each count is of the lines that are left, so that only the line's own look can give it away.
func TestAStopAboveTheHeaderOrInsideANoteIsRefused(t *testing.T) {
	const header, withdrawal = Header + ",note\n", "withdrawal,,north.cy,bank-208,300,"
	for _, stop := range []string{
		"close,north.early,,full-time,,", "void,north.early,,,,", "Suspend,north.early,,goal,,", "exclude,,north.ana,self-17,,", `"freeze","","north.bo","fraud-4","",""`,
	} {
		for _, separator := range []string{",", ";", "\t"} {
			for _, text := range []string{
				stop + "\n" + header + withdrawal + "\n",
				"Lost since noon\n" + strings.TrimRight(stop, `,"`) + "\n" + header + withdrawal + "\n",
				header + withdrawal + "\"\n" + strings.ReplaceAll(stop, `"`, "") + "\"\n",
			} {
				text = strings.ReplaceAll(text, ",", separator)
				if _, err := Read(strings.NewReader(text), 1); err == nil || !strings.Contains(err.Error(), "like a row") {
					t.Errorf("%q: got %v", text, err)
				}
			}
		}
	}
	for _, text := range []string{"Close of business,,,,,\n" + header + withdrawal + "\n", header + withdrawal + "\"then a\nfreeze\nby phone\"\n"} {
		if _, err := Read(strings.NewReader(text), 1); err != nil {
			t.Errorf("%q: %v", text, err)
		}
	}
}
