//go:build !amd64 && !arm64

package keyed

func hint([]*byte) {}
