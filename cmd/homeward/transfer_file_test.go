package main

import (
	"fmt"
	"strings"
	"testing"
)

func TestAFileWithAnyMistakeGivesNoDeposits(t *testing.T) {
	const good = transferHeader + "\nnorth.ana,d1,100\n"
	for text, want := range map[string]string{
		"":                                         "its first line must be",
		"north.ana,d1,100\n":                       "its first line must be",
		good + "north.bo,100\n":                    "line 3: wrong number of fields",
		good + "north.bo,,100\n":                   "line 3: requestId",
		good + "bo,d1,100\n":                       "line 3: funded account",
		good + "north.bo,d1,0\n":                   "line 3: the amount",
		good + "north.bo,d1,12.50\n":               "line 3: the amount",
		good + "\nnorth.ana,d1,100\n":              "line 4 has the account and request id of line 2",
		good + "north.bo,d1,9223372036854775807\n": "line 3: amount",
		"\uFEFF" + transferHeader + "\r\n\"north.ana\",d1,1\r\nsouth.bo,d1,2": "[{north.ana d1 1} {south.bo d1 2}] <nil>",
	} {
		deposits, err := readTransfers(strings.NewReader(text), transfer.deposit)
		if got := fmt.Sprint(deposits, err); !strings.Contains(got, want) || err != nil && deposits != nil {
			t.Errorf("%q gave %s, want %s", text, got, want)
		}
	}
}
