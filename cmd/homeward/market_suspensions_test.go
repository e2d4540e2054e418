package main

import (
	"encoding/hex"
	"regexp"
	"testing"
)

var offeredReopen = regexp.MustCompile(`market reopen --prefix \S+ --suspension \S+`)

func TestAReopenByPrefixThatNamesNoSuspensionOnlyListsThem(t *testing.T) {
	c := newTabletop(t)
	c.expect("market create north.cup.winner north.cup.goals north.plate", "")
	c.expect("market reopen --prefix north.cup.", "", "error: nothing was reopened: no market that starts with north.cup. has a suspension")
	goal := offeredReopen.FindString(c.run("market suspend --prefix north.cup.", ""))
	wider := offeredReopen.FindString(c.run("market suspend --prefix north.", ""))
	c.expect("market suspend north.cup.goals", "")

	c.expect("market reopen --prefix north.cup.", "",
		"market reopen north.cup.goals --market-version 4", "2 homeward "+goal, "2 homeward "+wider, "error: nothing was reopened")
	c.expect("market reopen --prefix north.cup. --json", "", `"suspensions"`, "error: nothing was reopened")
	c.expect("market list", "", "0 open, 3 suspended")
	c.expect(wider, "", "reopened north.plate")
	c.expect(goal, "", "reopened north.cup.winner", "left north.cup.goals")
}

// An operator who did not see a command's answer runs it again, perhaps after somebody has made a new stop.
func TestNoRepeatedReopenEndsALaterStop(t *testing.T) {
	for stop, reopen := range map[string]string{
		"market suspend north.cup.winner":    "market reopen north.cup.winner --market-version 2",
		"market suspend --prefix north.cup.": offeredReopen.String(),
		"market suspend --prefix north.":     "market reopen --prefix north.",
		"market suspend --all":               `market reopen --all --halt \S+`,
	} {
		c := newTabletop(t)
		c.expect("market create north.cup.winner", "")
		if offered := regexp.MustCompile(reopen).FindString(c.run(stop, "")); offered != "" {
			reopen = offered
		}
		c.run(reopen, "")
		c.expect(stop, "")
		c.run(reopen, "")
		c.expect("market list", "", "0 open, 1 suspended")
	}
}

// A cluster may have been upgraded between a suspension and its reopen.
func TestABlanketSuspensionOfProtocol12IsEndedByItsVersion(t *testing.T) {
	const recorded = "038080e2c4f2a299031d106e6f7274682e6375702e77696e6e65720003616c6c01020002020001"
	c := newTabletop(t)
	c.expect("market create north.cup.winner", "")
	batch, _ := hex.DecodeString(recorded)
	c.mu.Lock()
	c.ledger.DropDraft()
	c.apply(batch)
	c.draft = c.ledger.BeginDraft(2)
	c.mu.Unlock()
	c.expect("market list", "", "north.cup.winner suspended (blanket) 2")
	c.expect("market reopen --all", "", "error: no halt is in force", "market reopen --prefix north.")
	c.expect("market reopen --prefix north.", "", "market reopen north.cup.winner --market-version 2", "error: nothing was reopened")
	c.expect("market reopen north.cup.winner --market-version 2", "")
	c.expect("market list", "", "1 open, 0 suspended")
}
