package e2e

import (
	"path/filepath"
	"testing"
)

// record-copies.sh made the archive. No earlier release had stores.
func TestTheStoresAndTheBackupOfTheLastReleaseAreRestoredWithEveryRecord(t *testing.T) {
	slow(t)
	t.Parallel()
	old := unpack(t, "2920495c-copies")
	north, south, backup := "file://"+filepath.Join(old.dir, "north"), "file://"+filepath.Join(old.dir, "south"), filepath.Join(old.dir, "backup")
	for name, copies := range map[string][]string{"a store": {south}, "the backup": {backup}, "all": {backup, north, south}} {
		t.Run(name, func(t *testing.T) {
			c := initCluster(t, 2)
			succeeds(t, append([]string{"verify"}, copies...), "is good")
			succeeds(t, append([]string{"restore", "--config", c.configFile()}, copies...), "Restored")
			c.launch()
			t.Cleanup(c.finish)
			old.expectEveryRecordAt(c, "south-1")
		})
	}
}
