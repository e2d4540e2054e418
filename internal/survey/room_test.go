package survey

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/kestrel-odds/homeward/internal/survey/surveytest"
)

func TestAllIsNotWellBesideADiskThatIsNearlyFull(t *testing.T) {
	statuses := surveytest.New().Statuses()
	statuses[0].Disk.FreeBytes, statuses[0].Disk.ReserveBytes = 150, 100
	if d := Of(statuses...).Diagnose(false); d.Level != Warning || d.Do.Short != "Make room on north-1" {
		t.Errorf("%s: %v", d.Level, d.Do)
	}
}

func TestAClusterThatIsWellSpeaksOfADiskThatWillNotLastTheDay(t *testing.T) {
	for left, want := range map[time.Duration]bool{21 * time.Minute: true, 25 * time.Hour: false} {
		statuses := surveytest.New().Statuses()
		statuses[0].Disk.FullIn = durationpb.New(left)
		if d := Of(statuses...).Diagnose(false); d.Level != Well || strings.Contains(d.Happened.Detail, "north-1 will be full") != want {
			t.Errorf("with %v left, %s: %v", left, d.Level, d.Happened)
		}
	}
}
