package payments

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func TestAFileIsReadAsSpreadsheetsSaveIt(t *testing.T) {
	unicodeText, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(
		"account\tnote\trequest_id\tamount\r\nana\t\tw1\t250\r\nbo\tx\tw:2\t7\r\n")
	for _, text := range []string{
		"account,request_id,amount\nana,w1,250\nbo,w:2,7",
		"\ufeffAccount,Request ID,Amount,,\r\nana,w1,250,,\r\n,,,,\r\n\"bo\", \"w:2\",\"7\"\r\n",
		"sep=;\r\nCup \"final\";;\r\namount;requestId;account\r\n250;w1;ana\r\n7;w:2;bo\r\n",
		"account,request_id,amount,note\rana,w1,250,\"two\rlines\"\rbo,w:2,7,\r",
		unicodeText,
	} {
		f, err := ReadPayouts(strings.NewReader(text), "north.final", Options{Total: 257})
		if err != nil {
			t.Errorf("%q: %v", text, err)
			continue
		}
		var got string
		for _, r := range f.rows {
			got += fmt.Sprint(r.key, r.amount)
		}
		if got != "{ana w1} 250{bo w:2} 7" {
			t.Errorf("%q was read as %s", text, got)
		}
	}
}

func TestAFileThatMissesItsTotalIsRefusedWithoutItsOwnSum(t *testing.T) {
	const whole = Header + "\nana,win-1,2500\n"
	for text, ownSum := range map[string]string{whole[:len(whole)-2]: "250 ", whole[:len(whole)-3]: "25 ", whole + "ana,01-win,2500\n": "5000"} {
		_, err := ReadPayouts(strings.NewReader(text), "north.final", Options{Total: 2500})
		if said := fmt.Sprint(err); !strings.Contains(said, "--total 2500") || strings.Contains(strings.ReplaceAll(said, ",", " "), ownSum) {
			t.Errorf("%q: got %v", text, err)
		}
		if _, err := ReadPayouts(strings.NewReader(text), "north.final", Options{}); err == nil {
			t.Errorf("%q is read without a total", text)
		}
	}
}

func TestAMistakeNamesItsLine(t *testing.T) {
	const start = "Winners\n" + Header + "\nana,w1,250\n"
	for text, want := range map[string]string{
		start + "bo,w2,12.00":               "line 4: amount",
		start + `bo,w2,"1,250"`:             "line 4: amount",
		start + "bo,w2,1,250":               "line 4: it has 4 fields",
		start + "bo,w2":                     "line 4: it has 2 fields",
		start + "bo,w2,-5":                  "line 4: amount",
		start + "bo,w2,0":                   "line 4: amount is 0",
		start + "1.23457E+11,w2,5":          "line 4: account",
		start + "Total,,250":                "line 4: requestId",
		start + "ana,w1,250":                "line 4: it has the account and request id of line 3",
		start + "bo,w2,9223372036854775807": "line 4: the amounts",
		start + `"bo,w2,5`:                  "line 4",
		"ana,w1,250\n":                      "line 1: it has no header",
		"0ana,w1,250\n" + Header:            "line 1: it looks like a row",
		Header + ",amount\nana,w1,2,3":      "line 1: the header has two columns",
		Header:                              "no payout",
	} {
		if _, err := ReadPayouts(strings.NewReader(text), "north.final", Options{Total: 255}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}
