package upgrade

import (
	"os"
	"path/filepath"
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
	c.operateWith(older, "account freeze north.cy")
	c.install(newer)
	c.Restart()

	lost := filepath.Join(t.TempDir(), "lost.csv")
	harness.Must(t, os.WriteFile(lost, []byte("kind,market,account,request_id,amount\nexclude,,north.cy,self,\n"), 0o600))
	harness.Await(t, "the newest protocol, which a file needs", func() error {
		said, _ := c.run(newer, "books resend --lines 1 "+lost)
		return harness.Mentions(said, "The ledger has the 1 request that you listed.")
	})
	c.operate("account read north.cy", "frozen")
	c.operate("account reopen north.cy --account-version 2", "the account stays excluded")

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
