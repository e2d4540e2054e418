// Package input reads files, URLs and tokens as people save, type and paste them.
// The server, its commands and the SDK all use it, so they accept the same forms.
package input

import (
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	encoding "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// NewReader yields text as UTF-8 with no byte-order mark. Windows puts a mark before UTF-8, and PowerShell writes UTF-16.
func NewReader(r io.Reader) io.Reader {
	return transform.NewReader(r, encoding.BOMOverride(transform.Nop))
}

// ReadFile is os.ReadFile through [NewReader].
func ReadFile(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(NewReader(f))
}

// Trim drops what a value picks up on its way from a file or a page: a byte-order mark,
// spaces, a line end, and a pair of quotes that no shell has removed.
func Trim(value string) string {
	value = strings.TrimFunc(value, func(r rune) bool { return unicode.IsSpace(r) || r == '\ufeff' || r == '\u200b' })
	for _, quotes := range [][2]string{{`"`, `"`}, {"'", "'"}, {"“", "”"}, {"‘", "’"}} {
		if rest, opens := strings.CutPrefix(value, quotes[0]); opens && strings.HasSuffix(rest, quotes[1]) {
			return Trim(strings.TrimSuffix(rest, quotes[1]))
		}
	}
	return value
}

// Word is [Trim] for a value whose case means nothing, such as a site or a host.
func Word(value string) string { return strings.ToLower(Trim(value)) }

var comment = regexp.MustCompile(`^(#|//)\s|\s(#|//|;)`)

// Token returns a bearer token that can go in a header. Its errors never quote it.
func Token(value string) (string, error) {
	token := strings.TrimPrefix(Trim(value), "Bearer ")
	switch {
	case strings.HasPrefix(token, "\xff\xfe"), strings.HasPrefix(token, "\xfe\xff"):
		return "", errors.New("the token begins with the byte-order mark of UTF-16: save its file as UTF-8")
	case !utf8.ValidString(token) || strings.ContainsFunc(token, unicode.IsControl):
		return "", errors.New("the token has a line break or another control character in it: give the token alone")
	case comment.MatchString(token):
		return "", errors.New("the token has a comment, which would be sent as part of it: give the token alone")
	}
	return token, nil
}

// marksPEM finds a line that begins or ends a block, or that is what a cut has left of one.
var marksPEM = regexp.MustCompile(`(?m)^[ \t]*-----(BEGIN|END) |^-[-A-Z]*\z`)

// PEM returns the blocks of a text, and passes over the comments between them. The standard decoder also passes over
// a block that is damaged, as by a comment on one of its lines, and so would drop a certificate without a word.
func PEM(text string) (blocks []*pem.Block, err error) {
	marks := marksPEM.FindAllStringIndex(text, -1)
	for i := 0; i < len(marks); i += 2 { // Each block has two.
		start, end := marks[i][0], len(text)
		if i+1 < len(marks) { // Stop after the line that should end the block, or the decoder would go on to the next.
			lastLine, _, _ := strings.Cut(text[marks[i+1][0]:], "\n")
			end = marks[i+1][0] + len(lastLine)
		}
		block, _ := pem.Decode([]byte(text[start:end] + "\n"))
		if block == nil {
			return nil, fmt.Errorf("the block on line %d is not valid PEM: look for a cut, an indent, or a comment on one of its lines", 1+strings.Count(text[:start], "\n"))
		}
		blocks = append(blocks, block)
	}
	return blocks, nil
}

// URL returns the one spelling of a node's URL, so that two can be compared: its scheme and host are in lower
// case, and it has no slash at its end. A query or fragment, as in an address copied from the console, is dropped.
func URL(value string) (string, error) {
	u, err := url.Parse(Trim(value))
	if err != nil || u.Hostname() == "" || u.Scheme != "http" && u.Scheme != "https" {
		return "", fmt.Errorf("%q is not a node's URL: use the form http://HOST:PORT or https://HOST:PORT", value)
	}
	base := url.URL{Scheme: u.Scheme, User: u.User, Host: strings.ToLower(u.Host), Path: strings.TrimRight(u.Path, "/")}
	return base.String(), nil
}
