package load

import "golang.org/x/sys/unix"

// preferHugePages spares a heap of gigabytes most of its TLB misses. A kernel that declines is only slower.
func preferHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }
