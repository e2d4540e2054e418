package archive

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// bothWays returns the keys as they come from a file and from the environment, if the secret is written so.
func bothWays(t *testing.T, secret string) []keys {
	file := filepath.Join(t.TempDir(), "s3.keys")
	text := "# Since May.\rAWS_PAGER=less -R\r\nexport\tAWS_ACCESS_KEY_ID=id # Rotated.\nAWS_SESSION_TOKEN= # None.\naws_secret_access_key =" + secret
	if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("AWS_ACCESS_KEY_ID", "id\r")
	t.Setenv("AWS_SESSION_TOKEN", "")
	t.Setenv("AWS_SECRET_ACCESS_KEY", secret)
	return []keys{{file}, {}}
}

func TestACommentIsNoPartOfAKey(t *testing.T) {
	for written, want := range map[string]string{
		"a/b+=  # rotated in May": "a/b+=", " a\t#x # y": "a", " a ; Ana's": "a", `"a" # the "new" one`: "a", "“a” # x": "a", "a\r\n": "a",
		"a#b;c$d": "a#b;c$d", "#a": "#a", "'a #b;' # x": "a #b;", `"a #b"`: "a #b", "'$HOME'": "$HOME",
	} {
		for _, k := range bothWays(t, written) {
			if v, err := k.Retrieve(); err != nil || v.AccessKeyID != "id" || v.SecretAccessKey != want || v.SessionToken != "" {
				t.Errorf("%q in %q is read as %+v, %v", written, k.file, v, err)
			}
		}
	}
}

func TestAKeyThatCouldBeReadInTwoWaysIsRefusedByItsLine(t *testing.T) {
	for _, written := range []string{"Se7 // rotated", "Se7 (new) # x", `"Se7`, `"Se7"# x`, "Se7;", `"Se7";`, "${Se7}", "$(cat Se7)", "$SECRET", "Se7 REGION=north"} {
		for _, k := range bothWays(t, written) {
			place := "AWS_SECRET_ACCESS_KEY in the environment"
			if k.file != "" {
				place = "s3.keys: line 5: AWS_SECRET_ACCESS_KEY"
			}
			if _, err := k.Retrieve(); !strings.Contains(fmt.Sprint(err), place) || strings.Contains(fmt.Sprint(err), "Se7") {
				t.Errorf("%q: got %v, want an error that names %s and not the key", written, err, place)
			}
		}
	}
}
