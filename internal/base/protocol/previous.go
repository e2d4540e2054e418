//go:build previous_protocol

package protocol

// withheld makes a build that neither writes nor reads the newest versions. It stands for the
// release before, so that every commit can try an upgrade. No release has had any of the last three.
const withheld = min(3, next-1-Oldest)
