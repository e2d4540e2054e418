//go:build !previous_protocol

package protocol

// withheld is how many of the newest versions this build leaves out. See previous.go.
const withheld = 0
