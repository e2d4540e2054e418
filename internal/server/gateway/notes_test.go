package gateway

import (
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/storage/store"
)

func TestARecoverIsRecordedThoughItsNodeRestartsFirst(t *testing.T) {
	file := store.ActionsIn(t.TempDir(), store.Options{})
	before := start(t, accept)
	before.server.resumeNotes(file)
	before.Behind.Store(true)
	before.post("ClusterService/Recover", `{"without":["south-1"]}`)
	holds := func(want bool) func() bool {
		return func() bool {
			line, err := file.Load()
			return err == nil && strings.Contains(string(line), "recover") == want
		}
	}
	eventually(t, "the note is saved", holds(true))
	before.server.endStop()

	after := start(t, accept)
	after.server.resumeNotes(file)
	eventually(t, "the note has left the file", holds(false))
	if actions := after.manage("ListActions", "{}").body; !strings.Contains(actions, "recover without [south-1]") || !strings.Contains(actions, initName) {
		t.Errorf("the record is %s", actions)
	}
}
