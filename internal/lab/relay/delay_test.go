package relay

import (
	"testing"
	"time"
)

func TestWritesThatAreDueTravelTogetherAndNoneTravelsEarly(t *testing.T) {
	now := time.Now()
	var line delayLine
	for i, wait := range []time.Duration{-time.Second, 0, time.Second, time.Second} {
		line.add(copy(line.room(), "abcd"[i:i+1]), now.Add(wait))
	}
	for i, want := range []string{"ab", "cd"} {
		at := now.Add(time.Duration(i) * time.Second)
		if got := line.firstDue(at).data; string(got) != want {
			t.Errorf("delivered %q, want %q", got, want)
		}
		if line.drop(len(want)); line.firstDue(at) != nil {
			t.Errorf("more than %q is due", want)
		}
	}
}
