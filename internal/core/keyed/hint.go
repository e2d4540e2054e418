//go:build amd64 || arm64

package keyed

// hint asks the processor for some cache lines, and does not wait for them.
//
//go:noescape
func hint(lines []*byte)
