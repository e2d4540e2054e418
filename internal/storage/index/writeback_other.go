//go:build !linux

package index

import "os"

// writeBack leaves it to the system when to send a file's pages to the disk.
func writeBack(*os.File) error { return nil }
