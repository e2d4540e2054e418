package client

import "testing"

func TestARequestEntersWhereItIsFirstDecided(t *testing.T) {
	for request, want := range map[Request]string{
		Bet{Market: "north.final", Account: "south.ana"}:    "south",
		Bet{Market: "south.derby", Account: "north.ana"}:    "north",
		Bet{Market: "south.derby", Account: "northman"}:     "south",
		Payout{Market: "north.final", Account: "south.ana"}: "north",
		Deposit{Account: "south.ana"}:                       "south",
		AccountRead{Account: "south.ana"}:                   "south",
	} {
		if got := request.key().home(); got != want {
			t.Errorf("%T%+v enters %s, want %s", request, request, got, want)
		}
	}
}
