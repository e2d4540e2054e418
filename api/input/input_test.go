package input

import (
	"io"
	"strings"
	"testing"
)

func TestTextIsTheSameInEveryEncoding(t *testing.T) {
	for _, saved := range []string{"é\r\n", "\xef\xbb\xbfé\r\n", "\xff\xfe\xe9\x00\r\x00\n\x00", "\xfe\xff\x00\xe9\x00\r\x00\n"} {
		if text, err := io.ReadAll(NewReader(strings.NewReader(saved))); err != nil || string(text) != "é\r\n" {
			t.Errorf("%q is read as %q, %v", saved, text, err)
		}
	}
}

func TestTokens(t *testing.T) {
	for _, typed := range []string{"Se7", "Se7\n", "Se7\r", "\ufeffSe7\r\n", " Se7 ", `"Se7"`, "'Se7'\r", "“Se7”", "Bearer Se7"} {
		if token, err := Token(typed); token != "Se7" || err != nil {
			t.Errorf("%q is read as %q, %v", typed, token, err)
		}
	}
	for typed, cause := range map[string]string{
		"\xff\xfeSe7\r": "UTF-16", "Created.\nSe7": "line break", "Se7  # rotated in May\n": "comment", `"Se7" // Ana's`: "comment", "# Se7": "comment",
	} {
		if _, err := Token(typed); err == nil || !strings.Contains(err.Error(), cause) || strings.Contains(err.Error(), "Se7") {
			t.Errorf("%q: got %v, want an error that names %s and not the token", typed, err, cause)
		}
	}
}

func TestNoBlockOfPEMIsDroppedSilently(t *testing.T) {
	const block = "-----BEGIN CERTIFICATE-----\r\nQUJD\r\n-----END CERTIFICATE-----"
	if blocks, err := PEM("# Old.\n" + block + "\n\n# New.\n" + block + "\n# -----BEGIN CERTIFICATE-----\n"); len(blocks) != 2 || err != nil {
		t.Errorf("got %v, %v", blocks, err)
	}
	for _, damaged := range []string{block + " # Old.", strings.Replace(block, "\r", " # Old.", 1), block[:31], "  " + block, block + block, block[35:]} {
		if _, err := PEM("\n" + damaged + "\n" + block); err == nil || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("%q: got %v", damaged, err)
		}
	}
	for end := 1; end < len(block); end++ {
		if _, err := PEM(block + "\n" + block[:end]); err == nil {
			t.Errorf("a second block that is cut to %q is dropped", block[:end])
		}
	}
}

func TestURLs(t *testing.T) {
	for typed, want := range map[string]string{
		"HTTPS://Bets.Example:7401//":   "https://bets.example:7401",
		" 'http://[::1]:7401/#token'\r": "http://[::1]:7401",
		"https://proxy/Homeward/":       "https://proxy/Homeward",
		"bets.example:7401":             "",
		"https://:7401":                 "",
	} {
		if got, err := URL(typed); got != want || (err != nil) != (want == "") {
			t.Errorf("%q is read as %q, %v", typed, got, err)
		}
	}
}

func TestRowsAsASpreadsheetSavesThem(t *testing.T) {
	var got []string
	add := func(fields []string) error { got = append(got, strings.Join(fields, "/")); return nil }
	if err := EachRow(strings.NewReader("\ufeff,\r\nAT, Op\r\n1 , \"a\"\r\n,\r\n2,b,,"), "at,op", add); err != nil || strings.Join(got, " ") != "1/a 2/b" {
		t.Errorf("got %q, %v", got, err)
	}
	if err := EachRow(strings.NewReader("\n1;a\n"), "at,op", add); err == nil || !strings.Contains(err.Error(), "line 2: its fields are not separated by commas") {
		t.Errorf("with semicolons, got %v", err)
	}
}
