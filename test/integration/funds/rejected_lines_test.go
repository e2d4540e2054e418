package funds

import (
	"fmt"
	"strings"
	"testing"
)

func TestAFilePaysEveryLineButThoseThatTheirAccountsReject(t *testing.T) {
	const lines = 3000
	b := open(t, oneOfEach)
	b.command(succeeds, "account exclude north.u1")
	b.command(succeeds, "account limit north.u2 deposit day 5")
	var text strings.Builder
	for i := range lines {
		fmt.Fprintf(&text, "north.u%d;old-balance;10\n", i)
	}
	const pay = "account deposit --batch old --file "
	for range 2 {
		b.command(fails, pay+b.file(text.String()), "rejected 2 lines", fmt.Sprintf("in %d deposits", lines-2),
			"line 3: the deposit old-balance of 10 to north.u1 was rejected with REASON_ACCOUNT_FROZEN",
			"line 4: the deposit old-balance of 10 to north.u2 was rejected with REASON_ACCOUNT_LIMIT")
		if last := b.account(fmt.Sprint("north.u", lines-1)).Balance; last != 10 {
			t.Errorf("the last line has paid %d", last)
		}
	}

	b.command(succeeds, "account reopen north.u1 --account-version 2")
	mended := strings.Replace(text.String(), "north.u1;old-balance", "north.u1;second-try", 1)
	b.command(fails, pay+b.file(mended), "rejected 1 line", "line 4")
	if got := b.account("north.u1").Balance; got != 10 {
		t.Errorf("the mended line has paid %d", got)
	}
}
