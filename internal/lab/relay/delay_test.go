package relay

import (
	"testing"
	"time"
)

func TestWritesThatAreDueTravelTogetherAndNoneTravelsEarly(t *testing.T) {
	now, data := time.Now(), []byte("abcd")
	chunks := make(chan chunk, len(data))
	for i, wait := range []time.Duration{-time.Second, 0, time.Second, time.Second} {
		chunks <- chunk{data: data[i : i+1], due: now.Add(wait)}
	}
	line := delayLine{chunks: chunks}
	for i, want := range []string{"ab", "cd"} {
		c := line.next()
		line.joinDue(&c, now.Add(time.Duration(i)*time.Second))
		if string(c.data) != want {
			t.Errorf("delivered %q, want %q", c.data, want)
		}
	}
}
