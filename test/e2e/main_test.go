// Package e2e holds Homeward's promises against real processes, sockets and disks.
//
// Each test starts a small cluster of its own, steers it into one situation, and
// checks that it got there before it checks what followed. Requests go as plain
// JSON to one chosen node, so that no retry or hedge can hide what that node said.
// Every record that any answer shows is remembered, and an audit finds each of
// them again in the ledger.
package e2e

import (
	"os"
	"testing"

	"github.com/kestrel-odds/homeward/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// slow marks a test for which make test has no time. make test-long runs it, and so does make race.
//
// HOMEWARD_SLOW gains those tests under -short. It is off for the sake of make test, which took 529 s with them and 417 without
// (journal/checks-that-can-fail.md). Set it where there is time, as make race does. What they catch was not measured.
func slow(t *testing.T) {
	if testing.Short() && os.Getenv("HOMEWARD_SLOW") == "" {
		t.Skip("it is one of the slowest")
	}
}

// Short names for what nearly every line of these tests uses.
const patience, pollEvery = harness.Patience, harness.PollEvery

var (
	await    = harness.Await
	expect   = harness.Expect
	must     = harness.Must
	mentions = harness.Mentions
)
