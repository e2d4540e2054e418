package backup

import "testing"

func TestABackupAndItsCheckReportEveryEntry(t *testing.T) {
	f, log := on(newDisk()), upgradedLog(batchesOf(t, 9))
	var copied, read, readings int64
	_, _, err := f.Take(t.Context(), WatchCluster(log, func(entries int64) { copied = entries }), nil)
	must(t, err)
	_, err = Prove(t.Context(), Watch(f, func(reading, entries int64) { readings, read = reading, entries }), nil)
	must(t, err)
	if all := int64(len(log)); copied != all || read != all || readings != 1 {
		t.Errorf("of %d entries, %d were copied, and %d read in reading %d", all, copied, read, readings)
	}
}
