package upgrade

import (
	"fmt"
	"testing"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/test/harness"
)

// That release lacks CheckMarkets. It tells an admin so, and denies the call to a trader.
func TestTheLastReleaseCreatesAListThatItCannotCheck(t *testing.T) {
	older := buildRelease(t, lastRelease)
	c := start(t, older)
	trader := c.clientWith(c.operateWith(older, "token create desk --role trading"))
	for prefix, sdk := range map[string]*client.Client{"north.admin.": c.sdk, "north.desk.": trader} {
		var markets []*client.Market
		for n := range 10_005 {
			markets = append(markets, &client.Market{Id: fmt.Sprint(prefix, n), Selections: 2})
		}
		harness.Must(t, sdk.CreateMarkets(t.Context(), markets...))
		c.operate("market list --prefix "+prefix, "10005 open")
	}
}
