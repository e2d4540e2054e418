package codec

import (
	"bufio"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
)

// parseHead returns what net/http makes of a head, and its size.
func parseHead(text string) (*http.Request, int) {
	rest := strings.NewReader(text)
	in := bufio.NewReader(rest)
	r, _ := http.ReadRequest(in)
	return r, len(text) - rest.Len() - in.Buffered()
}

func TestAHeadMatchesItselfWithAnyLength(t *testing.T) {
	const first = "POST / HTTP/1.1\r\ncontent-length: 7\r\nHost: n\r\n\r\n"
	for _, head := range []Head{HeadOf([]byte(first), 7), AnswerHead} {
		message := head.Append(nil, make([]byte, 123))
		if size, length, ok := head.Match(message); !ok || length != 123 || size+length != len(message) {
			t.Errorf("%q: got %d and %d, %v", message, size, length, ok)
		}
	}
}

// FuzzHead checks that a head which matches is, to net/http, the first with another length.
func FuzzHead(f *testing.F) {
	for _, lines := range []string{
		"Content-Length: #\r\n", "Content-Length: #\r\nContent-Length: 7\r\n", "X: y\r\n Content-Length: #\r\ncontent-length:7\r\n",
		"Content-Length: #\r\n \r\n", "Content-Length: #\r\nTransfer-Encoding: chunked\r\n", "X: İİİİ\r\nContent-Length: #\r\n",
	} {
		text := "POST / HTTP/1.1\r\nHost: n\r\n" + lines + "\r\n"
		for _, length := range []string{"12", "012", "", "1 2", "+1", "99999999999999999999"} {
			f.Add(strings.Replace(text, "#", "7", 1), strings.Replace(text, "#", length, 1))
		}
	}
	f.Fuzz(func(t *testing.T, first, second string) {
		known, size := parseHead(first)
		if known == nil {
			return
		}
		size, length, ok := HeadOf([]byte(first[:size]), known.ContentLength).Match([]byte(second))
		if !ok {
			return
		}
		r, wantSize := parseHead(second)
		if r == nil || size != wantSize || int64(length) != r.ContentLength {
			t.Fatalf("matched %d bytes and a length of %d, but net/http read %d bytes as %+v", size, length, wantSize, r)
		}
		r.Header["Content-Length"] = known.Header["Content-Length"]
		if r.RequestURI != known.RequestURI || !maps.EqualFunc(r.Header, known.Header, slices.Equal) {
			t.Fatalf("%+v matched %+v", r, known)
		}
	})
}
