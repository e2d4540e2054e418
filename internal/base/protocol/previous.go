//go:build previous_protocol

package protocol

// withheld makes a build that neither writes nor reads the newest version. It stands for the
// release before, so that every commit can try an upgrade.
const withheld = min(1, next-1-Oldest)
