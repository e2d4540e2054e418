package upgrade

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
	"github.com/kestrel-odds/homeward/test/harness"
)

func TestStopsFromTheLastReleaseOutlastLaterOnes(t *testing.T) {
	older, newer := buildRelease(t, lastRelease), harness.Binary(t)
	c := start(t, older)
	c.operateWith(older, "market create north.cup.winner north.cup.goals")
	c.operateWith(older, "account exclude north.ana")
	c.operateWith(older, "account exclude north.bo")
	c.operateWith(older, "account freeze north.bo")

	t.Log("While the releases run side by side, a market has one suspension, which the older must be able to read.")
	c.install(newer)
	c.operate("node restart north")
	c.operate("market suspend north.cup.winner")
	c.operate("market suspend --prefix north.cup.", "suspended 2 markets")
	c.refuse(newer, "market reopen north.cup.winner --market-version 2", "version changed")

	c.operate("node restart south witness")
	harness.Await(t, "the new protocol", func() error {
		said, _ := c.run(newer, "status --json")
		return harness.Mentions(said, `"protocol": 13`)
	})
	c.operate("node restart north") // By the end of this, every owner has heard.

	lost := filepath.Join(t.TempDir(), "lost.csv")
	harness.Must(t, os.WriteFile(lost, []byte("kind,market,account,request_id,amount\nexclude,,north.bo,self,\n"), 0o600))
	c.refuse(newer, "books resend --lines 1 "+lost, "north.bo is frozen")

	c.operate("account freeze north.ana")
	c.operate("account reopen north.ana --account-version 3", "the account stays excluded")
	c.operate("account reopen north.bo --account-version 3", "the account stays excluded")
	c.operate("account reopen north.bo --account-version 4")
	c.operate("account read north.bo", "open")
	c.operate("market suspend north.cup.goals")
	c.operate("market reopen north.cup.goals --market-version 3", "another keeps the market suspended")

	t.Log("The older commands still work.")
	c.operateWith(older, "market suspend --prefix north.cup.")
	c.operateWith(older, "market reopen --prefix north.cup.", "reopened north.cup.goals", "left north.cup.winner")
	c.operateWith(older, "market reopen north.cup.winner --market-version 3")
	c.operate("market list --prefix north.cup.", "2 open, 0 suspended")
}

func TestTheLastReleasesCommandCallsNoSuspendedMarketReopened(t *testing.T) {
	older := buildRelease(t, lastRelease)
	c := start(t, harness.Binary(t))
	c.operate("market create north.cup.winner")
	c.operate("market suspend north.cup.winner")
	c.operate("market suspend --prefix north.cup.")
	said, _ := c.run(older, "market reopen --prefix north.cup.")
	c.operate("market list --prefix north.cup.", "0 open, 1 suspended")
	if strings.Contains(said, "reopened north.cup.winner") {
		t.Errorf("it is still suspended, but the command said:\n%s", said)
	}
}

func TestTheLastReleasesCommandSuspendsAMarketThatHasTwoSuspensions(t *testing.T) {
	if knownissue.StillFails(t, "an-older-command-skips-a-market", `0 open, 1 suspended`) {
		return
	}
	older := buildRelease(t, lastRelease)
	c := start(t, harness.Binary(t))
	c.operate("market create north.cup.final.winner")
	for range 2 {
		c.operate("market suspend --prefix north.cup.final.")
	}
	c.operateWith(older, "market suspend --prefix north.cup.")
	c.operate("market reopen --prefix north.cup.final.")
	c.operate("market list --prefix north.cup.", "0 open, 1 suspended")
}

func TestANarrowerReopenLeavesAWiderSuspensionOnTheLastReleasesNodes(t *testing.T) {
	newer := harness.Binary(t)
	c := start(t, buildRelease(t, lastRelease))
	c.operateWith(newer, "market create north.cup.final.winner north.cup.semi.winner")
	c.operateWith(newer, "market suspend --prefix north.cup.")
	c.operateWith(newer, "market reopen --prefix north.cup.", "reopened 2 markets")
	c.operateWith(newer, "market suspend --prefix north.cup.")
	c.refuse(newer, "market reopen --prefix north.cup.final.", "no market changed")
	c.operateWith(newer, "market suspend --prefix north.cup.final.")
	c.refuse(newer, "market reopen --prefix north.cup.final.", "another prefix")
	c.operateWith(newer, "market list --prefix north.cup.", "0 open, 2 suspended")
}

func TestDuringTheUpgradeTheEndOfAFreezeLiftsNoExclusion(t *testing.T) {
	older, newer := buildRelease(t, lastRelease), harness.Binary(t)
	c := start(t, older)
	c.install(newer)
	c.operate("node restart north south")

	c.operate("account exclude north.ana")
	c.operate("account freeze north.ana")
	c.refuse(newer, "account reopen north.ana --account-version 2", "version changed")
	c.refuse(newer, "account reopen north.ana --account-version 3 --timeout 5s", "in doubt")
	c.operate("account exclude north.ana --account-version 3")
	c.operate("account read north.ana", "excluded")

	t.Log("An exclusion or a freeze that stands alone can be ended.")
	c.operate("account reopen north.ana --account-version 4")
	c.operate("account freeze north.ana")
	c.operate("account reopen north.ana --account-version 6")
}
