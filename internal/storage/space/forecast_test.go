package space

import (
	"testing"
	"time"
)

func TestAForecastGoesByTheLastDay(t *testing.T) {
	var f Forecast
	var at time.Duration
	var used int64
	for _, day := range []struct {
		perSample int64
		want      time.Duration
	}{{0, 0}, {100, 10 * SampleEvery}, {1, 1000 * SampleEvery}, {-1, 0}} {
		var got time.Duration
		for range 24 * time.Hour / SampleEvery {
			at, used = at+SampleEvery, used+day.perSample
			got = f.Add(at, used, 1000)
		}
		if got != day.want {
			t.Errorf("at %d bytes a sample, 1000 last %v", day.perSample, got)
		}
	}
}

func TestAQuietTimeNeedNotHideAPeak(t *testing.T) {
	var f Forecast
	for minute := range int64(600) {
		f.Add(time.Duration(minute)*SampleEvery, minute, 1000)
	}
	f.KeepLatest()
	if got := f.Add(600*SampleEvery, 599+100, 1000); got != 10*SampleEvery {
		t.Errorf("at 100 bytes a sample, 1000 last %v", got)
	}
}
