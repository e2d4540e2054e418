package codec

import "strconv"

// Head is the head of an HTTP/1.1 message, all but the digits of its Content-Length.
// The calls on one connection mostly differ in nothing else, and comparing a head
// is far cheaper than parsing it. The zero Head matches nothing.
type Head struct{ before, after string }

// AnswerHead begins a node's answer to a bet in JSON.
var AnswerHead = Head{"HTTP/1.1 200 OK\r\nAccept-Encoding: gzip\r\nContent-Length: ", "\r\nContent-Type: application/json\r\n\r\n"}

// NewHead returns the head that has these lines, each ending in CRLF, and then a length.
func NewHead(lines string) Head { return Head{lines + "Content-Length: ", "\r\n\r\n"} }

// Append appends a whole message.
func (h Head) Append(b, body []byte) []byte {
	b = strconv.AppendInt(append(b, h.before...), int64(len(body)), 10)
	return append(append(b, h.after...), body...)
}

// Match reports whether b begins with this head, and if so its size and its body's.
func (h Head) Match(b []byte) (size, length int, ok bool) {
	const maxDigits = 6
	if h.before == "" || !hasPrefix(b, h.before) {
		return 0, 0, false
	}
	digits := b[len(h.before):]
	n := 0
	for ; n < min(len(digits), maxDigits) && '0' <= digits[n] && digits[n] <= '9'; n++ {
		length = 10*length + int(digits[n]-'0')
	}
	if n == 0 || digits[0] == '0' || !hasPrefix(digits[n:], h.after) {
		return 0, 0, false
	}
	return len(h.before) + n + len(h.after), length, true
}

func hasPrefix(b []byte, prefix string) bool {
	return len(b) >= len(prefix) && string(b[:len(prefix)]) == prefix
}
