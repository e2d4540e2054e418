package archive

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"

	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/kestrel-odds/homeward/api/input"
)

const (
	accessKeyID     = "AWS_ACCESS_KEY_ID"
	secretAccessKey = "AWS_SECRET_ACCESS_KEY"
	sessionToken    = "AWS_SESSION_TOKEN"

	whereKeysGo = "set " + accessKeyID + " and " + secretAccessKey + " in the environment, or as NAME=VALUE in a file that the URL names with credentials=/PATH"
)

// keys come from a file, or from the environment if none is named, and from nowhere else. The library's
// usual chain would go on to ask a cloud's metadata address. The file is read for each request, so keys can be rotated.
type keys struct{ file string }

func (k keys) IsExpired() bool { return true }

func (k keys) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return k.Retrieve()
}

func (k keys) Retrieve() (credentials.Value, error) {
	settings, err := k.read()
	if err != nil {
		return credentials.Value{}, fmt.Errorf("cannot read the store's keys: %v", err) // A missing file of keys must not pass for a missing object.
	}
	v := credentials.Value{
		AccessKeyID: settings[accessKeyID], SecretAccessKey: settings[secretAccessKey], SessionToken: settings[sessionToken],
		SignerType: credentials.SignatureV4,
	}
	if v.AccessKeyID == "" || v.SecretAccessKey == "" {
		return v, fmt.Errorf("%s has no keys for the store: %s", cmp.Or(k.file, "the environment"), whereKeysGo)
	}
	return v, nil
}

func (k keys) read() (settings map[string]string, err error) {
	if k.file != "" {
		return readSettings(k.file)
	}
	settings = map[string]string{}
	for _, name := range []string{accessKeyID, secretAccessKey, sessionToken} {
		// systemd and Docker fill the environment from a file, and leave its comments in the values.
		if settings[name], err = parseValue(os.Getenv(name)); err != nil {
			return nil, fmt.Errorf("%s in the environment %w", name, err)
		}
	}
	return settings, nil
}

var (
	lineEnd = regexp.MustCompile(`\r\n?|\n`)
	setting = regexp.MustCompile(`(?i)^(?:export\s+)?(` + accessKeyID + `|` + secretAccessKey + `|` + sessionToken + `)\s*=(.*)$`)
	// commented is a value, in quotes or as one word, and then a comment. A shell takes a # inside a word for part of it.
	commented = regexp.MustCompile(`^\s*("[^"]*"|'[^']*'|[^\s"']\S*|)\s+[#;]`)
	// shellCode is what a shell would not take as it stands, and Amazon's tools would: a second word, a variable, or the end of a command.
	shellCode = regexp.MustCompile(`[\s\p{Z}]|^["'“‘]|["'”’;]$|^\$[A-Z_]+$|^\$[({]`)
)

// readSettings takes lines of NAME=VALUE, as a shell, systemd or Amazon's tools would have them.
func readSettings(file string) (map[string]string, error) {
	text, err := input.ReadFile(file)
	if err != nil {
		return nil, err
	}
	settings := map[string]string{}
	for i, line := range lineEnd.Split(string(text), -1) {
		parts := setting.FindStringSubmatch(input.Trim(line))
		if parts == nil {
			continue
		}
		name := strings.ToUpper(parts[1])
		if settings[name] != "" {
			return nil, fmt.Errorf("%s sets %s twice: keep one profile in it", file, name)
		}
		if settings[name], err = parseValue(parts[2]); err != nil {
			return nil, fmt.Errorf("%s: line %d: %s %w", file, i+1, name, err)
		}
	}
	return settings, nil
}

// parseValue refuses what could be read in two ways, since the store would only blame the key. Its error never quotes the value.
func parseValue(text string) (string, error) {
	if parts := commented.FindStringSubmatch(text); parts != nil {
		text = parts[1]
	}
	value := input.Trim(text)
	if isQuoted := strings.ContainsAny(text[:strings.Index(text, value)], `"'“‘`); !isQuoted && shellCode.MatchString(value) {
		return "", errors.New("has a space, a lone quote, a last semicolon or a variable: give the key alone, or put it in single quotes if that is part of it")
	}
	return value, nil
}
