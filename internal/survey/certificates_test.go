package survey

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/kestrel-odds/homeward/internal/survey/surveytest"
)

func TestAClockThatRefusesCertificatesIsNamedInsteadOfTheLinks(t *testing.T) {
	year := func(y int) *timestamppb.Timestamp { return timestamppb.New(time.Date(y, 1, 1, 0, 0, 0, 0, time.UTC)) }
	w := surveytest.New()
	w.Cut("south", "north")
	w.Cut("south", "witness")
	statuses := w.Statuses()
	for _, s := range statuses {
		s.JudgesCertificatesAt, s.CertificateEnds = year(2030), year(2031)
		if strings.HasPrefix(s.Node, "south") {
			s.JudgesCertificatesAt, s.CertificateEnds = year(2032), year(2033)
		}
	}
	d := Of(statuses...).Diagnose(false)
	if !strings.HasPrefix(d.Do.Short, "Check the time on south-1") || !strings.Contains(d.Happened.Detail, "south-1 says 2032-01-01") {
		t.Errorf("%v: %v", d.Happened, d.Do)
	}
	if all := fmt.Sprint(d.Troubles); strings.Contains(all, "Mend the link") {
		t.Errorf("it blames the links: %s", all)
	}
}
