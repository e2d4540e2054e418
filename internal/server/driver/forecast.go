package driver

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/storage/space"
)

// FullIn estimates the time until the disk is full, or a witness has spent its budget. It is zero if that is not in sight.
func (d *Driver) FullIn() time.Duration { return time.Duration(d.fullIn.Load()) }

func (d *Driver) forecast() {
	var f space.Forecast
	for rest := 5 * time.Second; pause.For(d.stopping, rest) == nil; rest = space.SampleEvery {
		disk := d.host.Status().Disk
		used, left := disk.SizeBytes-disk.FreeBytes, disk.FreeBytes-disk.ReserveBytes
		if disk.BudgetBytes > 0 {
			used, left = disk.LogBytes, disk.BudgetBytes-disk.LogBytes
			f.KeepLatest() // A witness fills only in an outage, and then within one peak. A quiet hour before that says nothing.
		}
		d.fullIn.Store(int64(f.Add(time.Since(d.started), used, left)))
	}
}
