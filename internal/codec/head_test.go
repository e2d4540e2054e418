package codec

import "testing"

func TestAHeadMatchesItselfWithAnyLength(t *testing.T) {
	for _, head := range []Head{NewHead("POST / HTTP/1.1\r\nHost: n\r\n"), AnswerHead} {
		message := head.Append(nil, make([]byte, 123))
		if size, length, ok := head.Match(message); !ok || length != 123 || size+length != len(message) {
			t.Errorf("%q: got %d and %d, %v", message, size, length, ok)
		}
	}
}
