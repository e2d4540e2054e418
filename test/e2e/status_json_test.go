package e2e

import (
	"encoding/json"
	"os/exec"
	"testing"

	"github.com/kestrel-odds/homeward/internal/survey"
	"github.com/kestrel-odds/homeward/test/harness"
)

func TestStatusPrintsJSONWhenNoNodeAnswers(t *testing.T) {
	t.Parallel()
	cmd := exec.Command(harness.Binary(t), "status", "--json", "--url", "http://"+harness.FreeAddress(t))
	cmd.Env = append(cmd.Environ(), "HOMEWARD_TOKEN=secret")
	said, err := cmd.Output()
	var status struct{ Diagnosis survey.Diagnosis }
	harness.Must(t, json.Unmarshal(said, &status))
	if d := status.Diagnosis; err == nil || d.Safe != survey.CannotTell || d.Level != survey.Alarm {
		t.Errorf("it ended with %v, and said %s", err, said)
	}
}
