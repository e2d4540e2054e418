package resend

import (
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
	f, err := Read(strings.NewReader("\ufeff" + strings.ReplaceAll(sound, "\n", "\r\n")))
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
		"close,north.oaks,,,,,,":                   "requestId",
		"release,north.final,north.ana,r2,5,b1,,":  "cause",
	} {
		_, err := Read(strings.NewReader(sound + line + "\n"))
		if err == nil || !strings.Contains(err.Error(), "line 10") || !strings.Contains(err.Error(), want) {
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
			if _, err := Read(strings.NewReader(header + "\n" + line[:kept])); err == nil || !strings.Contains(err.Error(), "line 2") {
				t.Errorf("%s: got %v", line[:kept], err)
			}
		}
		for _, end := range []string{"\n", "\r\n", "\r"} {
			if _, err := Read(strings.NewReader(header + end + line + end)); err != nil {
				t.Errorf("%q: %v", line+end, err)
			}
		}
	}
}
