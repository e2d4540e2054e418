package main

import (
	"fmt"
	"strings"
	"testing"
)

func TestAnUnsetVariableIsNotTakenForNone(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, line := range []string{
		"bet place --selection 1 --price 250 --stake 100 north.final ana", "bet cancel north.final ana b7 --request-id",
		"market suspend --all --halt", "export --out", "export --postgres", "export --after",
	} {
		root := newRoot()
		root.SetArgs(append(strings.Fields(line), ""))
		if err := root.ExecuteContext(t.Context()); !strings.Contains(fmt.Sprint(err), "is empty") {
			t.Errorf(`homeward %s "" got %v`, line, err)
		}
	}
	says(t, "bet release north.final ana b7 --cause void --amount 5", "--amount needs --request-id")
}

func TestALongListWithABadIdCreatesNoMarket(t *testing.T) {
	c := newTabletop(t)
	c.expect("market create "+strings.Repeat("north.early ", 10_000)+"north.Late", "", "error: nothing was sent", "id 10001 of 10001")
}

func TestTheListShowsThatAMarketIsForFundedAccounts(t *testing.T) {
	c := newTabletop(t)
	c.expect("market create north.final --funded-only", "", "funded accounts only")
	c.expect("market list", "", "funded accounts only")
}
