package upgrade

import (
	"testing"

	"github.com/kestrel-odds/homeward/test/harness"
)

func TestStopsOfProtocol12OutlastLaterOnes(t *testing.T) {
	older, newer := buildRelease(t, beforeStops), harness.Binary(t)
	c := start(t, older)
	c.operateWith(older, "market create north.cup.winner north.cup.goals")
	c.operateWith(older, "market suspend --prefix north.cup.")
	c.operateWith(older, "account exclude north.ana")
	c.operateWith(older, "account exclude north.bo")
	c.operateWith(older, "account freeze north.bo")
	c.install(newer)
	c.Restart()

	c.operate("account freeze north.ana")
	c.operate("account reopen north.ana --account-version 3", "the account stays excluded")
	c.operate("account reopen north.bo --account-version 3", "the account stays excluded")
	c.operate("account reopen north.bo --account-version 4")
	c.operate("account read north.bo", "open")
	c.operate("market suspend north.cup.goals")
	c.operate("market reopen north.cup.goals --market-version 3", "another keeps the market suspended")

	t.Log("The old suspension has no id, so each market is reopened by its version.")
	commands := []string{"market reopen north.cup.winner --market-version 2", "market reopen north.cup.goals --market-version 2"}
	c.refuse(newer, "market reopen --prefix north.cup.", commands...)
	for _, command := range commands {
		c.operate(command)
	}
	c.operate("market list --prefix north.cup.", "2 open, 0 suspended")
}
